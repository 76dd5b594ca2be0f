package hls

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestStartPositionIsBehindTheLeadingAudioOfItsSegment(t *testing.T) {
	for name, testCase := range map[string]struct {
		milliseconds []int
		expected     string
	}{
		"at a boundary":           {[]int{2000, 2000, 2000}, "-3.500"},
		"just behind a boundary":  {[]int{2000, 2100, 2100}, "-3.700"},
		"just before a boundary":  {[]int{2000, 1900, 1900}, "-3.300"},
		"far from a boundary":     {[]int{2000, 1700, 1700}, "-4.000"},
		"before the playlist":     {[]int{2000}, "-1.500"},
		"in a very short segment": {[]int{2000, 400, 1800, 1800}, "-3.800"},
	} {
		listed := mediaPlaylist{targetDuration: 2 * time.Second}
		for index, milliseconds := range testCase.milliseconds {
			listed.infos = append(listed.infos, segment.Info{Number: uint64(index + 1), Duration: time.Duration(milliseconds) * time.Millisecond})
		}
		if playlist := string(formatMediaPlaylist(listed, false)); !strings.Contains(playlist, "#EXT-X-START:TIME-OFFSET="+testCase.expected+"\n") {
			t.Errorf("%s: expected the start offset %s in:\n%s", name, testCase.expected, playlist)
		}
	}
}

// With libx264's default B-frames at 1 frame a second, a segment's audio precedes its video by 2.0 to 2.3 s.
func TestStartHasVideoAtOneFPS(t *testing.T) {
	const segmentDuration, audioLead = 2 * time.Second, 2100 * time.Millisecond
	infos := []segment.Info{{Number: 1, Duration: segmentDuration}, {Number: 2, Duration: segmentDuration}, {Number: 3, Duration: segmentDuration}}
	offsetInSegment := (3*segmentDuration - computeStartOffset(infos, segmentDuration)) % segmentDuration
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if offsetInSegment < audioLead {
			t.Errorf("the start position is %v behind its segment's first audio, expected at least %v, where its video begins", offsetInSegment, audioLead)
		}
	})
}
