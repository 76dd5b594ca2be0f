package hlsupload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// drawFaultlessSchedule returns unnamed processes whose requests arrive once and in order, and the files that they send.
// They have any pace, stall, outlast the window, repeat an input, and end with or without EXT-X-ENDLIST.
func drawFaultlessSchedule(random *rand.Rand, encodings []encodedRun) (drawn schedule, expected []string) {
	var sentAt time.Duration
	for range 2 + random.IntN(3) {
		source := process{encodedRun: encodings[random.IntN(len(encodings))], fileCount: 2 + random.IntN(encodedFileCount-1), hasEnd: random.IntN(2) == 0}
		if source.hasEnd && random.IntN(8) == 0 {
			source.fileCount = 1
		}
		source.resendsSection = source.section != "" && random.IntN(4) == 0
		interval := []time.Duration{10 * time.Millisecond, 700 * time.Millisecond, fileDuration, fileDuration, 7 * time.Second, 25 * time.Second}[random.IntN(6)]
		sentAt += 100*time.Millisecond + drawDuration(random, []time.Duration{time.Second, 10 * time.Second, 5 * time.Minute}[random.IntN(3)])
		var previousAt time.Duration
		for _, request := range source.listRequests() {
			if request.sentAt-previousAt > time.Second { // It belongs to the next file.
				sentAt += interval
				if random.IntN(8) == 0 {
					sentAt += drawDuration(random, 30*time.Second)
				}
			}
			previousAt, sentAt = request.sentAt, sentAt+time.Millisecond
			request.sentAt, request.requestID = sentAt, random.Uint64()|1
			drawn.requests = append(drawn.requests, request)
		}
		expected = append(expected, "|")
		for index := range source.fileCount {
			expected = append(expected, fmt.Sprint(source.name, index))
		}
	}
	return drawn, expected
}

func TestFilesThatArriveOnceAndInOrderAreAllSaved(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)}
		for seed := range *scheduleCount {
			t.Run(fmt.Sprintf("%s/seed=%d", encodings[0].extension[1:], seed), func(t *testing.T) {
				drawn, expected := drawFaultlessSchedule(rand.New(rand.NewPCG(uint64(seed), 0)), encodings)
				cluster := &fakeCluster{}
				var responses string
				synctest.Test(t, func(*testing.T) { responses = drawn.sendRequests(cluster) })
				var actual []string
				for position, label := range labelSaved(cluster, encodings) {
					if position == 0 || cluster.records[position].BroadcastID != cluster.records[position-1].BroadcastID {
						actual = append(actual, "|")
					}
					actual = append(actual, label)
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("saved %s, expected %s\n%s", strings.Join(actual, " "), strings.Join(expected, " "), responses)
				}
			})
		}
	}
}
