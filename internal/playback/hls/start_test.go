package hls

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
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
