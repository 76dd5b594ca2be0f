package delivery

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segment/segmenttest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestRenditionWithoutASegmentOfTheBroadcastHoldsItsViewers(t *testing.T) {
	for _, hasEarlierBroadcast := range []bool{false, true} {
		runScenario(t, func(t *testing.T, f *fixture) {
			l, number := f.startUnevenLadder("high", "low"), uint64(1)
			if hasEarlierBroadcast {
				l.saveContent("high", "low")
				f.expectSegment(replaceServer(ladderJoinURL, "c"), 1, "")
				l.endLadderBroadcast()
				time.Sleep(time.Second)
				l.beginBroadcast("high", "low")
				number++
			}
			l.saveContent("low")
			var links []string
			for _, server := range []string{"a", "c"} {
				join := replaceServer(ladderJoinURL, server)
				for _, url := range []string{setRendition(f.expectSegment(join+"?rendition=low", number, "").next, "high"), join} {
					if result := f.expectStatus(url, http.StatusNoContent); result.elapsed < timeouts.HoldTime {
						t.Errorf("GET %s took %v, expected a hold of %v", url, result.elapsed, timeouts.HoldTime)
					} else if url == join {
						links = append(links, result.next)
					}
				}
				time.Sleep(time.Millisecond)
			}
			l.saveContent("high")
			f.expectSegment(links[len(links)-1], number, "")
		})
	}
}

func TestUnknownRenditionNeedsAProofFromAfterTheRequest(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		l, join := f.startUnevenLadder("high"), replaceServer(ladderJoinURL, "c")
		l.saveContent("high")
		l.changeState(func() { l.isDirectoryOutdated = true })
		l.beginBroadcast("high", "low")
		l.saveContent("high", "low")
		f.expectSegment(join+"?rendition=low", 2, "")
		f.expectStatus(join+"?rendition=absent", http.StatusNotFound)

		f.servers["a"].isPartitioned.Store(true)
		time.Sleep(time.Millisecond)
		f.expectStatus(formatJoinURL("a")+"?rendition=absent", http.StatusServiceUnavailable)
	})
}

func TestViewerGetsARenditionThatTheDirectoryLacks(t *testing.T) {
	for _, isDirectoryDown := range []bool{false, true} {
		runScenario(t, func(_ *testing.T, f *fixture) {
			l, join := f.startUnevenLadder("high"), replaceServer(ladderJoinURL, "c")
			l.saveContent("high")
			link := f.expectSegment(join, 1, "").next
			l.changeState(func() { l.isDirectoryOutdated = true })
			f.isDirectoryDown.Store(isDirectoryDown)
			l.beginBroadcast("high", "low")
			l.saveContent("high", "low")
			time.Sleep(timeouts.ProofInterval)
			for _, url := range []string{setRendition(link, "low"), join + "?rendition=low"} {
				if actual := f.expectSegment(url, 2, "").Header().Get(api.HeaderRendition); actual != "low" {
					t.Errorf("GET %s has rendition %q, expected low", url, actual)
				}
			}
		})
	}
}

func TestViewerAtANewReplicaGetsTheSegmentsBeforeAGap(t *testing.T) {
	for _, hasEnded := range []bool{true, false} {
		runScenario(t, func(_ *testing.T, f *fixture) {
			l := f.startUnevenLadder("high")
			l.saveContent("high")
			link := replaceServer(f.expectSegment(ladderJoinURL, 1, "").next, "c")
			l.saveContent("high", "high")
			l.closeNumber("high", true)
			l.closeNumber("high", true)
			status := http.StatusNoContent
			if hasEnded {
				l.endLadderBroadcast()
				status = http.StatusGone
			}
			f.expectStatus(f.expectSegment(f.expectSegment(link, 2, "").next, 3, "").next, status)
		})
	}
}

func TestEndAfterAGapIsNotFinalWhileTheLastSegmentCannotBeRead(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		l := f.startUnevenLadder("high")
		l.saveContent("high")
		link := f.expectSegment(ladderJoinURL, 1, "").next
		l.saveContent("high")
		l.closeNumber("high", true)
		l.endLadderBroadcast()
		time.Sleep(8 * time.Second)
		f.isWindowSilent.Store(true)
		f.expectStatus(link, http.StatusServiceUnavailable)
		time.Sleep(4 * time.Second)
		f.isWindowSilent.Store(false)
		f.expectSegment(link, 2, "")
	})
}

func TestViewerAtANewReplicaGetsTheFreshSegmentsAfterAGap(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		l := f.startUnevenLadder("high")
		l.saveContent("high")
		link := replaceServer(f.expectSegment(ladderJoinURL, 1, "").next, "c")
		l.closeNumber("high", true)
		l.closeNumber("high", true)
		l.saveContent("high", "high", "high")
		f.expectSegment(f.expectSegment(f.expectSegment(link, 4, "2-3").next, 5, "").next, 6, "")
	})
}

func TestViewerWaitsForTheProofOfAReturningRendition(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		l := f.startUnevenLadder("high", "low")
		l.saveContent("high", "low")
		join := replaceServer(ladderJoinURL, "c") + "?rendition=low"
		f.expectSegment(join, 1, "") // Its idle slot keeps the replica.
		link := f.expectSegment(join, 1, "").next
		l.beginBroadcast("high")
		for number := uint64(2); number <= 4; number++ {
			time.Sleep(segmentDuration)
			l.saveContent("high")
			link = f.expectSegment(link, number, "").next
		}
		l.beginBroadcast("high", "low")
		l.saveContent("high", "low")
		time.Sleep(time.Millisecond)
		f.expectSegment(link, 5, "")
	})
}

func TestOffsetCountsOnlyInTheRenditionOfTheToken(t *testing.T) {
	for rendition, expectedOffset := range map[string]string{"low": "10", "high": ""} {
		runScenario(t, func(t *testing.T, f *fixture) {
			l := f.startUnevenLadder("high", "low")
			l.saveContent("high", "low")
			link := f.expectSegment(ladderJoinURL+"?rendition=low", 1, "").next
			l.saveContent("high", "low")
			broken := strings.Replace(f.expectSegment(link, 2, "").next, "after=2", "after=1", 1)
			result := f.expectStatus(replaceServer(setRendition(broken, rendition), "b")+"&offset=10", http.StatusOK)
			if actual := result.Header().Get(api.HeaderOffset); actual != expectedOffset {
				t.Errorf("offset in %s = %q, expected %q", rendition, actual, expectedOffset)
			}
		})
	}
}

func TestLargestAfterGetsAResponse(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		link := f.expectSegment(formatJoinURL("a")+"?parts=1", 1, "").next
		f.expectStatus(strings.Replace(link, "after=1", fmt.Sprint("after=", uint64(math.MaxUint64)), 1), http.StatusNoContent)
	})
}

func TestStreamedResponseOutlastsALaterNumberThatOvertakesItsSegment(t *testing.T) {
	for _, isLaterWhole := range []bool{false, true} {
		runPartsScenario(t, func(t *testing.T, f *partsFixture) {
			waitForReply := f.requestParts("", fastLinkBps)
			f.saveParts(2)
			server := f.servers["a"]
			server.isPartitioned.Store(true) // It misses the end of segment 2, as a new holder does.
			f.saveParts(2)
			later := &segment.Segment{SavedAt: time.Now(), Body: buildPartedBody(3), Info: segment.Info{Number: 3, PreviousNumber: 2}}
			if location := f.streams[shapedStream].location; isLaterWhole {
				server.options.Hub.PublishSegment(location, later)
			} else {
				server.options.Hub.PublishPart(location, segmenttest.DivideSegment(later, partCount)[0])
			}
			if reply := waitForReply(); !reply.isWhole(2, 0) {
				t.Errorf("the response has %d bytes and the error %v, expected all of segment 2", len(reply.body), reply.err)
			}
		})
	}
}

func TestViewerWaitsForASegmentThatALaterOneHasOvertaken(t *testing.T) {
	runPartsScenario(t, func(_ *testing.T, f *partsFixture) {
		link, server := f.expectSegment(shapedJoinURL, 1, "").next, f.servers["a"]
		server.isPartitioned.Store(true)
		f.saveParts(partCount)
		f.windowDelay.Store(int64(time.Second))
		server.options.Hub.PublishSegment(f.streams[shapedStream].location, &segment.Segment{
			SavedAt: time.Now(), Body: buildPartedBody(3), Info: segment.Info{Number: 3, PreviousNumber: 2, PartCount: partCount},
		})
		f.expectSegment(link, 2, "")
	})
}

func TestViewerOfPartsGetsTheRestOfASegmentThatAWholeUploadHasOvertaken(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		waitForReply, server := f.requestParts("&offset=0", fastLinkBps), f.servers["a"]
		f.saveParts(2)
		server.isPartitioned.Store(true) // It misses the end of segment 2, as a new holder does.
		f.saveParts(2)
		early := waitForReply()
		f.windowDelay.Store(int64(timeouts.PartHoldTime / 2))
		server.options.Hub.PublishSegment(f.streams[shapedStream].location, &segment.Segment{
			SavedAt: time.Now(), Body: buildPartedBody(3), Info: segment.Info{Number: 3, PreviousNumber: 2},
		})
		link := strings.NewReplacer("after=2", "after=1", "offset=0", fmt.Sprint("offset=", 2*partSize)).Replace(getLink(early.Header))
		if reply := f.sendPartsRequest(link, fastLinkBps)(); !reply.isWhole(2, 2*partSize) {
			t.Errorf("the response has segment %s with %d bytes, expected the rest of 2", reply.Header.Get(api.HeaderSegment), len(reply.body))
		}
	})
}
