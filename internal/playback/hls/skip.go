package hls

import (
	"net/http"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/segment"
)

// chromiumQueueLength is the number of new segments of one reload that Chromium's own player keeps. It skips the older ones,
// and fails at the resulting gap in MPEG-TS timestamps unless the discontinuity sequence number changes there.
const chromiumQueueLength = 3

// isChromiumPlayer reports whether request is from Chromium's own player. hls.js in that browser sends no Range.
func isChromiumPlayer(request *http.Request) bool {
	return request.Header.Get("Range") != "" && strings.Contains(request.UserAgent(), "Chrome/")
}

// removeProgramTimes is for Chromium's own player. After a reload it continues at any segment whose date is within
// 1 s of its position, so it repeats a last segment of under 1 s, and fails.
func removeProgramTimes(infos []segment.Info) {
	for index := range infos {
		infos[index].ProgramTimeNanos = 0
	}
}

// skipTags are the EXT-X-DISCONTINUITY tags of one session at the segments to which its player has skipped.
type skipTags struct {
	// numbers are the tagged segments that the playlist still lists, ascending.
	numbers []uint64
	// removedCount tags have left the playlist.
	removedCount uint64
}

// addTag tags the segment to which Chromium skips if infos follow a playlist that ended with lastNumber, which is 0 if unknown.
func (s *skipTags) addTag(infos []segment.Info, lastNumber uint64) {
	if lastNumber == 0 || len(infos) <= chromiumQueueLength {
		return
	}
	if target := infos[len(infos)-chromiumQueueLength]; target.Number > lastNumber+1 && !target.HasDiscontinuityTag() {
		s.numbers = append(slices.Clip(s.numbers), target.Number)
	}
}

// applyTags adds the tags to infos, which are the segments of the session's next playlist.
func (s *skipTags) applyTags(infos []segment.Info) {
	for len(s.numbers) > 0 && s.numbers[0] < infos[0].Number {
		s.numbers, s.removedCount = s.numbers[1:], s.removedCount+1
	}
	tagCount := s.removedCount
	for index := range infos {
		if slices.Contains(s.numbers, infos[index].Number) {
			infos[index].Discontinuity = true
			tagCount++
		}
		infos[index].DiscontinuityCount += tagCount
	}
}
