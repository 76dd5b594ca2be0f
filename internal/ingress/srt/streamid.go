package srt

import (
	"fmt"
	"net/url"
	"strings"

	"bitlark.example/bitlark/internal/ingress"
)

// parseStreamID returns the STREAM.KEY in a plain stream ID, or in one of SRT's access control syntax.
// That syntax has it in r or u, or has the stream in r and the key in s or u.
func parseStreamID(streamID string) (string, error) {
	if decoded, err := url.PathUnescape(streamID); err == nil { // Some encoders pass the query of their URL undecoded.
		streamID = decoded
	}
	list, hasFields := strings.CutPrefix(strings.TrimSpace(streamID), "#!::")
	if list, _, _ = strings.Cut(list, "#"); !hasFields { // StreamToStudio appends #feedbackplay.
		return removePath(list), nil
	}
	fields := make(map[string]string)
	for field := range strings.SplitSeq(list, ",") {
		name, value, _ := strings.Cut(field, "=")
		fields[name] = value
	}
	if mode := fields["m"]; mode != "" && mode != "publish" {
		return "", fmt.Errorf("%w: SRT stream ID has the mode %.13q, expected publish", errBadMode, mode)
	}
	resource := removePath(fields["r"])
	for _, candidate := range []string{resource, fields["u"], resource + "." + fields["s"], resource + "." + fields["u"]} {
		if strings.Contains(strings.Trim(candidate, "."), ".") {
			return candidate, nil
		}
	}
	return "", fmt.Errorf("%w: SRT stream ID has no STREAM.KEY in its field r or u", ingress.ErrUnauthorized)
}

// removePath accepts live/STREAM.KEY, the end of the RTMP URL.
func removePath(resource string) string { return resource[strings.LastIndexByte(resource, '/')+1:] }
