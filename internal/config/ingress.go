package config

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// maxPassphraseLength is the limit of libsrt.
const maxPassphraseLength = 79

// Ingress holds the settings of an ingress. It has no cluster secret, because it parses untrusted protocols.
type Ingress struct {
	ID            string   `help:"Name of this ingress in logs and in the status."`
	Listen        string   `help:"Address of the HTTP listener for health checks, metrics and the status." default:":8090"`
	DirectoryURLs []string `help:"Base URLs of directory nodes, nearest first." name:"directory-urls"`
	CAFile        string   `help:"PEM authorities of the nodes' HTTPS certificates. Default: those of the system." type:"path" name:"ca-file"`
	PublicTLS     TLSFiles `embed:"" prefix:"tls-"`

	RTMPListen           string `help:"TCP address for RTMP; empty disables it." default:":1935" name:"rtmp-listen"`
	RTMPSListen          string `help:"TCP address for RTMPS, which is served if tls-cert-file is set; empty disables it." default:":1936" name:"rtmps-listen"`
	SRTListen            string `help:"UDP address for SRT; empty disables it." default:":9000" name:"srt-listen"`
	SRTPassphraseFile    string `help:"File with the passphrases that SRT callers may use, one on each line." type:"path" name:"srt-passphrase-file"`
	SRTRequirePassphrase bool   `help:"Refuse SRT callers that do not encrypt." name:"srt-require-passphrase"`

	MaxBroadcasts   int           `help:"Encoders that may publish at once." default:"1000"`
	MaxSegmentBytes int           `help:"Size at which a segment ends without a keyframe. It must not exceed the servers' setting." default:"16777216"`
	SegmentDuration time.Duration `help:"Cut at the first keyframe after this duration (1s to 8s)." default:"2s"`
	// FragmentedMP4 saves the transport packets' overhead, and lets Apple's native player show HEVC. It is off because
	// GStreamer cannot join such a stream. Turn it on if no viewer uses GStreamer. See journal/ingress-container.md.
	FragmentedMP4 bool `help:"Write all codecs as fragmented MP4. By default only AV1 and Opus are, and the others are MPEG-TS." name:"fragmented-mp4"`
}

// CheckSettings reports every invalid setting by its key.
func (i Ingress) CheckSettings() error {
	problems := []error{
		checkName("id", i.ID),
		checkListenAddress("listen", i.Listen),
		checkRequired("directory-urls", strings.Join(i.DirectoryURLs, "")),
		checkBaseURLs("directory-urls", i.DirectoryURLs),
		i.PublicTLS.checkFiles("tls-"),
		checkRange("max-broadcasts", i.MaxBroadcasts, 1, 1<<20),
		checkRange("max-segment-bytes", i.MaxSegmentBytes, 1<<20, 128<<20),
		checkRange("segment-duration", i.SegmentDuration, time.Second, 8*time.Second),
	}
	for _, setting := range [][2]string{{"rtmp-listen", i.RTMPListen}, {"rtmps-listen", i.RTMPSListen}, {"srt-listen", i.SRTListen}} {
		if setting[1] != "" {
			problems = append(problems, checkListenAddress(setting[0], setting[1]))
		}
	}
	if i.RTMPListen == "" && i.SRTListen == "" && (i.RTMPSListen == "" || i.PublicTLS.CertFile == "") {
		problems = append(problems, errors.New("no protocol is enabled: set rtmp-listen, srt-listen, or rtmps-listen with tls-cert-file"))
	}
	if joined := strings.Join(i.DirectoryURLs, " "); strings.Contains(joined, "http://") && strings.Contains(joined, "https://") {
		problems = append(problems, errors.New("directory-urls has both http and https URLs, expected one scheme"))
	}
	if i.SRTRequirePassphrase && i.SRTPassphraseFile == "" {
		problems = append(problems, errors.New("srt-require-passphrase needs srt-passphrase-file"))
	}
	return errors.Join(problems...)
}

// ReadPassphrases returns the lines of SRTPassphraseFile, or none without that setting.
func (i Ingress) ReadPassphrases() ([][]byte, error) {
	if i.SRTPassphraseFile == "" {
		return nil, nil
	}
	passphrases, err := ReadSecretFile("srt-passphrase-file", i.SRTPassphraseFile)
	for _, passphrase := range passphrases {
		if len(passphrase) > maxPassphraseLength {
			return nil, fmt.Errorf("srt-passphrase-file %q has a line of %d characters, expected at most %d", i.SRTPassphraseFile, len(passphrase), maxPassphraseLength)
		}
	}
	return passphrases, err
}
