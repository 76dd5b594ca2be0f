package media_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestRandomBytesAfterValidInputAreAnError(t *testing.T) {
	valid, foreign := encodeMPEGTS(t, 3), make([]byte, 512<<10)
	for seed := range byte(10) {
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(foreign)
		if segments, err := cutSegments(slices.Concat(valid, foreign), 2*time.Second); err == nil || !strings.Contains(err.Error(), "no packet in the") || len(segments) != 2 {
			t.Errorf("seed %d: %d segments, %v; expected 2 and an error about the missing packets", seed, len(segments), err)
		}
	}
}
