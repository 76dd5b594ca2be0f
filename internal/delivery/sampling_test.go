package delivery

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/segment"
)

// restartServer makes server lose its slots, as a new process would.
func restartServer(server *testServer) {
	server.slots.mu.Lock()
	defer server.slots.mu.Unlock()
	for _, lost := range server.slots.slots {
		server.slots.removeSlot(lost)
	}
}

func TestRestartedServerMeasuresTheLinkByItsOwnToken(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startBroadcast()
		link := f.joinViewers("a", 1)[0]
		time.Sleep(3 * time.Second)
		restartServer(f.servers["a"])
		time.Sleep(4 * time.Second)
		f.expectStatus(link, http.StatusTemporaryRedirect)
	})
}

func TestRestartedServerMeasuresALongTransfer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps/2) // The segment now holds 4 s of the declared bitrate.
		link := f.joinViewers("a", 1)[0]
		restartServer(f.servers["a"])
		time.Sleep(13 * time.Second)
		f.saveSegment(testStream, testBitrateBps/2)
		f.expectStatus(link, http.StatusTemporaryRedirect)
	})
}

func TestExpiredSlotIsMeasuredWithoutTheWallClock(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps/2)
		_, signed, _ := strings.Cut(f.joinViewers("a", 1)[0], "token=")
		signer := f.servers["a"].options.Signer
		claims, err := signer.VerifyToken(signed, time.Now())
		if err != nil {
			t.Fatal(err)
		}
		claims.ExpiresAt = claims.ExpiresAt.Add(7 * time.Minute) // The clock has been stepped back since.
		link := formatJoinURL("a") + "?after=2&token=" + signer.SignToken(claims)
		time.Sleep(13 * time.Second)
		f.expectViewerCounts(0, 0, 0)
		f.saveSegment(testStream, testBitrateBps/2)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestLinkThatIsTooSlowStaysKnownOnAnotherServer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(2600 * time.Millisecond)
		link = f.expectSegment(link, 2, "").next
		time.Sleep(7 * time.Second)
		link = replaceServer(f.expectStatus(link, http.StatusNoContent).next, "b")
		link = f.expectStatus(link, http.StatusNoContent).next
		f.saveSegment(testStream, testBitrateBps)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestAmbiguousLinkOutlastsAnIdleBroadcast(t *testing.T) {
	for _, testCase := range []struct {
		nextServer     string
		transferTime   time.Duration
		expectedStatus int
	}{
		{"a", time.Second, http.StatusOK},
		{"b", time.Second, http.StatusOK},
		{"a", 7 * time.Second, http.StatusTemporaryRedirect},
		{"b", 4 * time.Second, http.StatusTemporaryRedirect},
		{"b", 7 * time.Second, http.StatusTemporaryRedirect},
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := replaceServer(f.joinViewers("a", 1)[0], testCase.nextServer)
			time.Sleep(testCase.transferTime)
			for range 15 {
				link = f.expectStatus(link, http.StatusNoContent).next
			}
			f.saveSegment(testStream, testBitrateBps)
			if result := f.expectStatus(link, testCase.expectedStatus); result.Code == http.StatusTemporaryRedirect {
				f.expectSegment(result.next, 2, "")
			}
		})
	}
}

func TestVerySlowLinkIsRefusedAfterAtMostOneRedirect(t *testing.T) {
	// The slot expires during the second time, and the token during the third. It would not outlast another body of either.
	for _, transferTime := range []time.Duration{7 * time.Second, 20 * time.Second, 40 * time.Second} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.startBroadcast()
			link := f.joinViewers("a", 1)[0]
			time.Sleep(transferTime)
			if transferTime < slotIdleTimeout {
				link = f.expectStatus(link, http.StatusTemporaryRedirect).next
			} else {
				f.expectSlowLink(link)
			}
			for range 3 {
				link = f.expectStatus(link, http.StatusOK).next
				time.Sleep(transferTime)
				f.expectSlowLink(link)
			}
		})
	}
}

func TestViewerKeepsItsRankDuringALongFirstSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegmentOfSize(testStream, testBitrateBps, 2*segmentDuration, 2*segmentSize)
		link := f.joinViewers("a", 1)[0]
		time.Sleep(40 * time.Second) // A tenth of the bitrate.
		f.saveSegment(testStream, testBitrateBps)
		f.joinViewers("a", 88)
		f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable)
		f.expectSlowLink(link)
		f.expectStatus(link, http.StatusOK)
	})
}

func TestBodyThatMissesTheBoundIsNotSentAfterAWait(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := replaceServer(f.joinViewers("a", 1)[0], "b")
		time.Sleep(2 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(2 * time.Second) // On a link of 4 s the segment would end at age 6 s, and no fresher one comes.
		f.expectSlowLink(f.expectStatus(link, http.StatusNoContent).next)
	})
}

func TestPauseAfterAnInsignificantSegmentGoesUnnoticed(t *testing.T) {
	for _, pause := range []time.Duration{7 * time.Second, 20 * time.Second, 40 * time.Second} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, segmentSize/10)
			link := f.joinViewers("a", 1)[0]
			time.Sleep(pause)
			f.saveSegment(testStream, testBitrateBps)
			f.expectSegment(link, 3, "")
		})
	}
}

func TestLateUnmeasuredResumeIsRefusedOnce(t *testing.T) {
	for delay, isRefused := range map[time.Duration]bool{3500 * time.Millisecond: false, 7 * time.Second: true, 25 * time.Second: true} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := replaceServer(f.joinViewers("a", 1)[0], "b")
			time.Sleep(delay)
			f.saveSegment(testStream, testBitrateBps)
			if isRefused {
				f.expectStatus(link, http.StatusServiceUnavailable)
			}
			f.expectSegment(link, 2, "")
		})
	}
}

func TestSampleUnderAMillisecondTravelsInTheToken(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		time.Sleep(200 * time.Microsecond)
		link = replaceServer(f.expectStatus(link, http.StatusNoContent).next, "b")
		time.Sleep(20 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(link, 2, "")
	})
}

func TestFirstSampleMayIncludeAPauseOfTheServer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegmentOfSize(testStream, testBitrateBps, segmentDuration, 1230)
		link := f.joinViewers("a", 1)[0]
		time.Sleep(5500*time.Millisecond + 2800*time.Millisecond) // The sum implies under a fifth of the bitrate.
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(f.expectStatus(link, http.StatusTemporaryRedirect).next, 3, "")
	})
}

func TestSlowStockViewerHasAWiderMargin(t *testing.T) {
	now := time.Now()
	newest := &segment.Segment{SavedAt: now.Add(-1900 * time.Millisecond), Body: make([]byte, segmentSize), Info: segment.Info{Number: 2, Duration: segmentDuration}}
	choice := selector{now: now, after: 1, candidates: []*segment.Segment{newest}, link: newLinkEstimate(now, 3800*time.Millisecond, segmentSize)}
	if actual := choice.selectSegment(); actual.waitUntil.IsZero() {
		t.Errorf("selection of a body that would end at age 5.7 s = %+v, expected a wait for a fresher one", actual)
	}
}

func TestEarlyHeadersDoNotShortenASlowEstimate(t *testing.T) {
	for headerLead, expected := range map[time.Duration]time.Duration{
		0: 3300 * time.Millisecond, 200 * time.Millisecond: 3500 * time.Millisecond, 2 * time.Second: 4 * time.Second,
	} {
		startedAt := time.Now()
		link := newLinkEstimate(startedAt, 4*time.Second, segmentSize)
		link.pending = egress.Timeline{StartedAt: startedAt, Size: segmentSize, HeaderLead: headerLead}
		if link.observeRequest(startedAt.Add(3300*time.Millisecond), testBitrateBps); link.transferTime != expected {
			t.Errorf("estimate after a body of 3.3 s that followed its headers by %v = %v, expected %v", headerLead, link.transferTime, expected)
		}
	}
}

func TestSlowViewerDoesNotWaitForASilentHolder(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		time.Sleep(4 * time.Second)
		link = f.expectStatus(link, http.StatusNoContent).next
		f.servers["b"].isCutOff.Store(true)
		f.saveSegment(testStream, testBitrateBps)
		f.servers["b"].isCutOff.Store(false)
		f.saveSegment(testStream, testBitrateBps)
		f.isWindowSilent.Store(true)
		if elapsed := f.expectSegment(replaceServer(link, "b"), 3, "2-2").elapsed; elapsed != slowLinkBackfillTimeout {
			t.Errorf("marker after %v, expected %v", elapsed, slowLinkBackfillTimeout)
		}
	})
}

func TestFirstSampleCountsFromEarlyHeaders(t *testing.T) {
	for bodyTime, expected := range map[time.Duration]time.Duration{
		1800 * time.Millisecond: 2800 * time.Millisecond, 4400 * time.Millisecond: 5400 * time.Millisecond,
	} {
		startedAt := time.Now()
		link := linkEstimate{pending: egress.Timeline{StartedAt: startedAt, Size: segmentSize, HeaderLead: time.Second}}
		if link.observeRequest(startedAt.Add(bodyTime), testBitrateBps); link.transferTime != expected {
			t.Errorf("estimate after a first body of %v = %v, expected %v", bodyTime, link.transferTime, expected)
		}
	}
}

func TestUnmeasuredResumeLeavesTheQueueInTimeForItsBound(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		const transferTime = 2 * time.Second
		link := replaceServer(f.joinViewers("a", 1)[0], "b")
		time.Sleep(transferTime / 2)
		f.saveSegment(testStream, testBitrateBps)
		savedAt := time.Now()
		time.Sleep(transferTime / 2)
		for delay := range 5 { // Copies keep the server's link busy for 6 s.
			time.AfterFunc(time.Duration(delay)*time.Second, func() { f.servers["b"].options.Scheduler.ChargeBytes(testCapacityBps) })
		}
		time.Sleep(time.Millisecond)
		f.expectSegment(link, 2, "")
		if age := time.Since(savedAt) + transferTime; age > deliveryBudget {
			t.Errorf("age at the last byte on a link of %v = %v, expected at most %v", transferTime, age, deliveryBudget)
		}
	})
}

func TestBodyThatSavedTokensPassAtOnceKeepsTheEstimate(t *testing.T) {
	startedAt := time.Now()
	link := newLinkEstimate(startedAt, 2300*time.Millisecond, segmentSize)
	link.pending = egress.Timeline{StartedAt: startedAt, Size: segmentSize, HeaderLead: 2 * time.Second}
	if link.observeRequest(startedAt.Add(300*time.Millisecond), testBitrateBps); link.transferTime != 2300*time.Millisecond {
		t.Errorf("estimate after a body of 0.3 s that followed its headers by 2 s = %v, expected the previous 2.3 s", link.transferTime)
	}
}
