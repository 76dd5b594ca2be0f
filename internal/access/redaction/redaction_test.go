package redaction

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"strings"
	"testing"
)

func TestLogHasNoKeyInAnyField(t *testing.T) {
	key := rand.Text()
	for _, text := range []string{key, strings.ToLower(key), key + "SIGNED", "show" + key, "show." + key, "/ingest/" + key + "/1/index0.ts"} {
		var output strings.Builder
		logger := slog.New(slog.NewJSONHandler(&output, &slog.HandlerOptions{ReplaceAttr: RedactAttribute}))
		logger.With("stream", text).Warn(text, "error", fmt.Errorf("name %q", text), "names", []string{text}, slog.Group("request", "path", text))
		if strings.Contains(strings.ToUpper(output.String()), key[6:]) {
			t.Errorf("log line = %s, expected it without the key %s", output.String(), key)
		}
	}
}

func TestOrdinaryNamesStayWhole(t *testing.T) {
	for _, text := range []string{"show", "the-longest-channel-name-of-the-whole-site_2027", "abcdefghijklmnopqrstuvwxy"} {
		if actual := RedactKeys(text); actual != text {
			t.Errorf("RedactKeys(%q) = %q, expected no change", text, actual)
		}
	}
}
