package delivery

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
)

func (f *fixture) reportTransferTime(transferTime time.Duration) {
	f.transferReport.Store(&api.TransferReport{Time: transferTime, Size: segmentSize})
}

func TestTimeBetweenRequestsIsNoMeasurement(t *testing.T) {
	for _, pause := range []time.Duration{5500 * time.Millisecond, 6 * time.Second, 9 * time.Second, 20 * time.Second} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.startBroadcast()
			link := formatJoinURL("a")
			for range 4 {
				link = f.expectStatus(link, http.StatusOK).next
				time.Sleep(pause)
			}
		})
	}
}

func TestBodyTimeoutEndsFiveSecondsAfterTheSave(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		time.Sleep(1200 * time.Millisecond)
		first := f.expectSegment(formatJoinURL("a"), 1, "")
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(1200 * time.Millisecond)
		second := f.expectSegment(first.next, 2, "")
		if actual := first.Header().Get(api.HeaderBodyTimeout) + " " + second.Header().Get(api.HeaderBodyTimeout); actual != "5000 3800" {
			t.Errorf("body timeouts = %s, expected 5000 3800", actual)
		}
	})
}

func TestSlowViewerWaitsForANewerSegmentUntilItsDeadline(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.reportTransferTime(4 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(segmentDuration)
		time.AfterFunc(time.Second, func() { f.saveSegment(testStream, testBitrateBps) })
		link = f.expectSegment(link, 3, "2-2").next

		f.saveSegment(testStream, testBitrateBps)
		f.endBroadcast()
		time.Sleep(segmentDuration)
		link = f.expectStatus(link, http.StatusNoContent).next
		f.expectSlowLink(link)
		f.transferReport.Store(nil)
		f.expectStatus(f.expectSegment(link, 4, "").next, http.StatusGone)
	})
}

func TestEstimateTravelsInTheTokenAndEndsWithItsRefusal(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.reportTransferTime(7 * time.Second)
		f.expectSlowLink(formatJoinURL("a"))
		f.expectViewerCounts(1, 0, 0)
		link = replaceServer(f.expectStatus(link, http.StatusNoContent).next, "b")
		f.transferReport.Store(nil)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSlowLink(link)
		f.expectSegment(link, 2, "")
	})
}

func TestMarkerDoesNotWaitForASilentHolder(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.isWindowSilent.Store(true)
		f.servers["a"].isPartitioned.Store(true)
		f.saveSegment(testStream, testBitrateBps)
		f.servers["a"].isPartitioned.Store(false)
		f.saveSegment(testStream, testBitrateBps)
		if actual := f.expectSegment(link, 3, "2-2").elapsed; actual > time.Second/2 {
			t.Errorf("marker after %v, expected at most 500ms", actual)
		}
	})
}

func TestMarkerDoesNotWaitForSpareCapacityBeyondItsDeadline(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, savedAt := f.joinViewers("a", 1)[0], time.Now()
		f.saveSegmentOfSize(testStream, testBitrateBps, 2*segmentDuration, 2*segmentSize)
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(4 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		link = f.expectSegment(link, 2, "").next
		f.servers["a"].options.Scheduler.ChargeBytes(testCapacityBps)
		transport := f.startNetwork().newTransport(1, func() int64 { return 1e9 })
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get(link)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if age, gap := time.Since(savedAt), response.Header.Get(api.HeaderGap); gap != "3-3" || age > 5100*time.Millisecond {
			t.Errorf("marker %q at age %v, expected 3-3 at 5s", gap, age)
		}
		_, _ = io.Copy(io.Discard, response.Body)
	})
}

func TestSlowEstimateOutlastsTheStartOfAShortage(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.reportTransferTime(7 * time.Second)
		link = f.expectStatus(link, http.StatusNoContent).next
		f.servers["a"].isSaturated.Store(true)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSlowLink(link)
	})
}

func TestSaturatedServerAcceptsAFirstMeasurement(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.servers["a"].isSaturated.Store(true)
		f.reportTransferTime(7 * time.Second)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSlowLink(link)
	})
}

func TestLostLastSegmentIsNotRepeatedOnALinkJustBelowTheBitrate(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.reportTransferTime(segmentDuration * 100 / 95)
		f.saveSegment(testStream, testBitrateBps)
		f.endBroadcast()
		f.expectSegment(link, 2, "")
		time.Sleep(5 * time.Second)
		f.expectSlowLink(link)
		f.expectSlowLink(replaceServer(link, "b"))
	})
}

func TestFastPartOfALostBodyDoesNotHideASlowLink(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.reportTransferTime(2 * segmentDuration)
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(link, 2, "")
		f.transferReport.Store(&api.TransferReport{Size: segmentSize / 2})
		f.expectSlowLink(link)
	})
}

func TestBusyServerExtendsTheDeadlineOfAnOldNewestSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.reportTransferTime(segmentDuration / 16)
		f.saveSegment(testStream, testBitrateBps)
		savedAt := time.Now()
		time.Sleep(time.Second)
		f.servers["a"].options.Scheduler.ChargeBytes(testCapacityBps / 8)
		timeout, _ := time.ParseDuration(f.expectSegment(link, 2, "").Header().Get(api.HeaderBodyTimeout) + "ms")
		if age := time.Since(savedAt) + timeout; age < 5500*time.Millisecond || age > 5700*time.Millisecond {
			t.Errorf("deadline at age %v, expected 5.6s, which leaves time for a marker", age)
		}
	})
}

func TestRefusalAfterALostBodyPrecedesAnyRedirect(t *testing.T) {
	for transferTime, expected := range map[time.Duration]int{time.Second: http.StatusTemporaryRedirect, 3 * time.Second: http.StatusServiceUnavailable} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.saveSegment(testStream, testBitrateBps)
			f.expectSegment(link, 2, "")
			f.setRouteTarget("b")
			f.servers["a"].isPartitioned.Store(true)
			time.Sleep(5 * time.Second)
			f.reportTransferTime(transferTime)
			f.expectStatus(link, expected)
		})
	}
}

func TestHeadersOfAResumeDoNotWaitForTheLink(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		// This also uses up the share of first segments.
		if err := f.servers["b"].options.Scheduler.AcquireGrant(t.Context(), egress.ClassFirst, testCapacityBps/8, time.Now()); err != nil {
			t.Fatal(err)
		}
		f.reportTransferTime(segmentDuration / 4)
		if resumed := f.expectSegment(replaceServer(link, "b"), 2, ""); !resumed.Flushed {
			t.Errorf("the headers waited %v with the body, expected them at once", resumed.elapsed)
		}
	})
}

func TestOnlyALinkWithHeadroomWaitsInTheQueue(t *testing.T) {
	for transferTime, expectsWait := range map[time.Duration]bool{segmentDuration / 4: true, segmentDuration: false} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			time.Sleep(segmentDuration)
			f.saveSegment(testStream, testBitrateBps)
			f.servers["a"].options.Scheduler.ChargeBytes(testCapacityBps / 8)
			f.reportTransferTime(transferTime)
			if actual := f.expectSegment(link, 2, "").elapsed; (actual > time.Nanosecond) != expectsWait {
				t.Errorf("transfer time %v: the body waited %v; expected a wait: %v", transferTime, actual, expectsWait)
			}
		})
	}
}

func TestOnlyALinkThatFitsNoSegmentGetsALongRetryHint(t *testing.T) {
	for transferTime, expected := range map[time.Duration]string{3 * time.Second: "1", 7 * time.Second: "4"} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.saveSegment(testStream, testBitrateBps)
			f.expectSegment(link, 2, "")
			f.reportTransferTime(transferTime)
			if actual := f.expectSlowLink(link); actual != expected {
				t.Errorf("transfer time %v: Retry-After = %s, expected %s", transferTime, actual, expected)
			}
		})
	}
}

func TestSlowViewerGetsNo204AcrossANumberJump(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.mu.Lock()
		broadcast := f.streams[testStream]
		jumped := *broadcast.segments[0]
		jumped.Number, jumped.PreviousNumber, jumped.SavedAt = 2002, 1, time.Now().Add(-time.Second)
		f.servers["a"].options.Hub.PublishSegment(broadcast.location, &jumped)
		f.mu.Unlock()
		f.reportTransferTime(4500 * time.Millisecond)
		f.expectSlowLink(link)
	})
}

func TestFirstBodyOfAResumePrecedesLiveDeliveries(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		f.saveSegment(testStream, testBitrateBps)
		f.servers["b"].options.Scheduler.ChargeBytes(testCapacityBps / 8)
		f.reportTransferTime(segmentDuration / 4)
		if actual := f.expectSegment(replaceServer(link, "b"), 2, "").elapsed; actual > 0 {
			t.Errorf("the body waited %v, expected 0s", actual)
		}
	})
}

func TestBodyThatAnOldProofLeavesNoTimeIsNotBegun(t *testing.T) {
	for _, test := range []struct {
		transferTime, proofAge time.Duration
		expectedStatus         int
	}{
		{time.Second, 4400 * time.Millisecond, http.StatusServiceUnavailable},
		{time.Second, 4 * time.Second, http.StatusOK},
		{100 * time.Millisecond, 4400 * time.Millisecond, http.StatusOK},
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.saveSegment(testStream, testBitrateBps)
			f.servers["b"].isPartitioned.Store(true)
			time.Sleep(test.proofAge)
			f.reportTransferTime(test.transferTime)
			actual := f.expectStatus(replaceServer(link, "b"), test.expectedStatus)
			if actual.Code != http.StatusOK && !strings.Contains(actual.Body.String(), string(api.ProblemStaleReplica)) {
				t.Errorf("refusal = %s, expected stale-replica", actual.Body)
			}
		})
	}
}
