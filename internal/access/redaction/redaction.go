// Package redaction removes stream keys from text that is logged or reported. A broadcaster can type a key into
// any field, where it passes for a name, so the text's shape decides and not its origin.
package redaction

import (
	"fmt"
	"log/slog"
	"regexp"
)

// keyPattern matches 26 or more base32 letters, the random part of a key. Stream names are folded to lower case, so
// both cases count. The first six letters identify a name, and leave 100 bits of a key unknown.
var keyPattern = regexp.MustCompile(`([A-Za-z2-7]{6})[A-Za-z2-7]{20,}`)

// RedactKeys shortens each part of text that could be a stream key.
func RedactKeys(text string) string { return keyPattern.ReplaceAllString(text, "$1...") }

// RedactAttribute is a slog.HandlerOptions.ReplaceAttr that applies RedactKeys to the message and each value.
func RedactAttribute(_ []string, attribute slog.Attr) slog.Attr {
	if kind := attribute.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		if text := fmt.Sprint(attribute.Value.Any()); keyPattern.MatchString(text) {
			return slog.String(attribute.Key, RedactKeys(text))
		}
	}
	return attribute
}
