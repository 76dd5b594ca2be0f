package delivery

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// saveBacklog saves the segments from 2 to last at once.
func (f *fixture) saveBacklog(last uint64, isFlush bool) {
	if isFlush {
		f.servers["a"].options.Hub.WaitForDelivery(f.t.Context(), cluster.StreamLocation{Stream: testStream, Backup: "b"}, last-1, true)
	}
	for range last - 1 {
		f.saveSegment(testStream, testBitrateBps)
	}
}

func TestViewerSkipsAFlushAtOnceUnlessItHasSpareBandwidth(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		viewerCount    int
		transferTime   time.Duration
		isFlush        bool
		expectedNumber uint64
		expectedGap    string
	}{
		{"fast link to an idle server", 1, 0, true, 2, ""},
		{"link of 1.25 times the bitrate", 1, 1600 * time.Millisecond, true, 8, "2-7"},
		{"full server", 88, 0, true, 8, "2-7"},
		{"full server without a flush", 88, 0, false, 2, ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				links := f.joinViewers("a", testCase.viewerCount)
				time.Sleep(testCase.transferTime)
				f.saveBacklog(8, testCase.isFlush)
				f.expectSegment(links[len(links)-1], testCase.expectedNumber, testCase.expectedGap)
			})
		})
	}
}

func TestFlushWaitsOnlyForHLSPlayersAndCPUTime(t *testing.T) {
	const saturationTime = 3 * time.Second
	for _, testCase := range []struct {
		name                     string
		playerCount              int
		saturationTime, expected time.Duration
	}{
		{"viewers", 0, 0, 0},
		{"HLS players", 44, 0, segmentDuration * 44 / 100},
		{"saturated server", 0, saturationTime, saturationTime},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				server := f.servers["a"]
				var viewers sync.WaitGroup
				defer viewers.Wait()
				f.joinViewers("a", testCase.playerCount)
				server.slots.mu.Lock()
				for _, player := range server.slots.slots {
					player.namesSegments = true
				}
				server.slots.mu.Unlock()
				for _, link := range f.joinViewers("a", 88-testCase.playerCount) {
					viewers.Go(func() { f.sendRequest(http.MethodGet, link) })
				}
				time.Sleep(segmentDuration)
				f.saveSegment(testStream, testBitrateBps)
				server.isSaturated.Store(testCase.saturationTime > 0)
				time.AfterFunc(testCase.saturationTime, func() { server.isSaturated.Store(false) })
				startedAt := time.Now()
				server.WaitForViewers(t.Context(), testStream, 2, true)
				if actual := time.Since(startedAt); actual < testCase.expected || actual > testCase.expected+pollInterval {
					t.Errorf("confirmation took %v, expected %v", actual, testCase.expected)
				}
			})
		})
	}
}
