package process

import (
	"fmt"
	"testing"
)

func TestLogKeepsItsStartAndEnd(t *testing.T) {
	log := NewLog(8)
	for _, step := range []struct{ written, expected string }{
		{"abcdef", "abcdef"},
		{"gh", "abcdefgh"},
		{"ijk", "abcd\n[3 bytes omitted]\nhijk"},
	} {
		fmt.Fprint(log, step.written)
		if actual := log.String(); actual != step.expected {
			t.Fatalf("log after %q = %q, expected %q", step.written, actual, step.expected)
		}
	}
}
