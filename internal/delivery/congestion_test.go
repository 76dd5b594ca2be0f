package delivery

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// setQueueDelay makes server a measure delay. Its caller must have no request in flight.
func (f *fixture) setQueueDelay(delay time.Duration) {
	synctest.Wait()
	f.servers["a"].queueDelay.Store(&delay)
}

func isGeneralRefusal(result reply) bool {
	var problem api.Problem
	return result.Code == http.StatusServiceUnavailable && json.Unmarshal(result.Body.Bytes(), &problem) == nil && problem.IsGeneral
}

// measureEvacuation partitions the region of server a, and returns when each viewer that obeys the hints is redirected, ascending.
func measureEvacuation(t *testing.T, f *fixture) []time.Duration {
	links := f.joinViewers("a", 80)
	f.startPartition(placement.ContactNoSummaries)
	cutAt, times := time.Now(), make([]time.Duration, len(links))
	var viewers sync.WaitGroup
	for index, link := range links {
		viewers.Go(func() {
			result := f.pollUntilReleased(link)
			for ; isGeneralRefusal(result) && time.Since(cutAt) < time.Minute; result = f.pollUntilReleased(link) {
				seconds, _ := strconv.Atoi(result.Header().Get("Retry-After")) // sendRequest has checked the header.
				time.Sleep(time.Duration(seconds) * time.Second)
			}
			if times[index] = time.Since(cutAt); getRedirectHost(result) != "w" {
				t.Errorf("response = %d %s, expected a redirect to w", result.Code, result.Body)
			}
		})
	}
	viewers.Wait()
	slices.Sort(times)
	return times
}

func TestPartitionedRegionSpreadsTheReleaseOfItsViewers(t *testing.T) {
	for delay, expected := range map[time.Duration]struct{ minSpread, maxTime time.Duration }{
		0:             {time.Second, timeouts.MaxProofAge},
		minQueueDelay: {3 * time.Second, timeouts.MaxProofAge + maxEvacuationHint},
	} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			f.setQueueDelay(delay)
			times := measureEvacuation(t, f)
			if spread, last := times[72]-times[8], times[79]; spread < expected.minSpread || last > expected.maxTime {
				t.Errorf("queue delay %v: 80%% of the viewers left within %v and the last after %v, expected %+v", delay, spread, last, expected)
			}
		})
	}
}

func TestServerThatSharesTheCauseOfItsStaleReplicaKeepsItsViewers(t *testing.T) {
	for name, testCase := range map[string]struct {
		delay                       time.Duration
		isSaturated, isRouterSilent bool
		contact                     placement.Contact
	}{
		"congested network":            {delay: minCongestionDelay},
		"congestion like a partition":  {delay: minCongestionDelay, contact: placement.ContactNoReports},
		"lookup that waits in a queue": {delay: minQueueDelay, isRouterSilent: true},
		"shortage of CPU time":         {isSaturated: true},
	} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			link, server := f.joinViewers("a", 1)[0], f.servers["a"]
			f.setQueueDelay(testCase.delay)
			f.setRouteTarget("b")
			f.takeRoutes()
			f.isRouterSilent.Store(testCase.isRouterSilent)
			f.contact.Store(uint32(testCase.contact))
			server.isSaturated.Store(testCase.isSaturated)
			server.isPartitioned.Store(true)
			if result := f.pollUntilReleased(link); !isGeneralRefusal(result) || len(f.takeRoutes()) > 0 {
				t.Errorf("%s: response = %d %s, expected a general refusal without an answered lookup", name, result.Code, result.Body)
			}
			server.isPartitioned.Store(false)
			f.saveSegment(testStream, testBitrateBps)
			f.expectSegment(link, 2, "")
		})
	}
}

func TestHoldBehindAQueueCountsFromThePreviousResponse(t *testing.T) {
	for _, testCase := range []struct{ delay, roundTrip, expected time.Duration }{
		{0, time.Second, timeouts.HoldTime},
		{minQueueDelay, time.Second, timeouts.HoldTime - time.Second},
		{minQueueDelay, 5 * time.Second, timeouts.ProofInterval},
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.setQueueDelay(testCase.delay)
			link := f.joinViewers("a", 1)[0]
			time.Sleep(testCase.roundTrip)
			if actual := f.expectStatus(link, http.StatusNoContent).elapsed; actual != testCase.expected {
				t.Errorf("%+v: hold = %v", testCase, actual)
			}
		})
	}
}

func TestViewersReturnToTheirRegionOnlyWithoutAQueue(t *testing.T) {
	for delay, expected := range map[time.Duration]bool{0: true, minQueueDelay: false} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			f.setQueueDelay(delay)
			link := f.expectStatus(formatJoinURL("a")+"?region=west", http.StatusOK).next
			for startedAt := time.Now(); time.Since(startedAt) <= returnRoundCount*maintenanceInterval; {
				link = f.expectStatus(link, http.StatusNoContent).next
			}
			if actual := slices.ContainsFunc(f.takeRoutes(), func(route placement.RouteRequest) bool { return route.IsReturning }); actual != expected {
				t.Errorf("queue delay %v: lookup for a return = %v, expected %v", delay, actual, expected)
			}
		})
	}
}

func TestCongestedServerAnnouncesNoLostBody(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.setQueueDelay(minCongestionDelay)
		f.saveShapedSegment()
		url := f.expectSegment(shapedJoinURL, 1, "").next
		f.saveShapedSegment()
		if _, isComplete := f.receiveOnLink(f.startNetwork(), url, 10*time.Second); isComplete {
			t.Fatal("a body of 10s is complete, expected a reset")
		}
		f.expectSegment(replaceServer(url, "b"), 2, "")
		time.Sleep(timeouts.SilenceTimeout + maintenanceInterval)
		for key := range f.servers["a"].lostRequests.Range {
			t.Errorf("server a still has request %v, expected its expiry", key)
		}
	})
}

func TestOnlyTheFirstRefusalOnAConnectionCountsAsAHandshake(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.hasWaitingViewers.Store(true)
		transport := f.startNetwork().newTransport(1, func() int64 { return 1e9 })
		defer transport.CloseIdleConnections()
		for range 5 {
			response, err := (&http.Client{Transport: transport}).Get(formatJoinURL("a"))
			if err != nil || response.StatusCode != http.StatusServiceUnavailable {
				t.Fatalf("join = %v, %v, expected 503", response, err)
			}
			_, _ = io.Copy(io.Discard, response.Body) // A failure would open a connection, which the count shows.
			response.Body.Close()
		}
		if actual := f.servers["a"].refusedHandshakeCount.Load(); actual != 1 {
			t.Errorf("refused handshakes = %d, expected 1", actual)
		}
	})
}

func TestTargetThatIsCutOffDuringAMoveSendsTheViewerBack(t *testing.T) {
	for _, contact := range []placement.Contact{placement.ContactIntact, placement.ContactNoSummaries} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			_, location := f.startMoveToB()
			f.setRouteTarget("")
			f.servers["b"].isPartitioned.Store(true)
			f.isServerACutOff.Store(true)
			f.contact.Store(uint32(contact))
			time.Sleep(timeouts.MaxFirstProofAge)
			f.saveSegment(testStream, testBitrateBps)
			returned := f.sendRequest(http.MethodGet, location)
			if getRedirectHost(returned) != "a" {
				t.Fatalf("contact %d: response of the target = %d %s to %q, expected a redirect to a", contact, returned.Code, returned.Body, returned.next)
			}
			f.expectSegment(returned.next, 2, "")
		})
	}
}

func TestTargetThatAnswersFromInsideAPartitionSendsTheViewerBack(t *testing.T) {
	runPartitionScenario(t, func(t *testing.T, f *fixture) {
		_, location := f.startMoveToB()
		f.setRouteTarget("")
		f.servers["b"].isPartitioned.Store(true)
		f.isServerACutOff.Store(true)
		returned := f.pollUntilReleased(f.expectStatus(location, http.StatusNoContent).next)
		if getRedirectHost(returned) != "a" {
			t.Fatalf("response of the target = %d %s to %q, expected a redirect to a", returned.Code, returned.Body, returned.next)
		}
		f.saveSegment(testStream, testBitrateBps)
		f.expectSegment(returned.next, 2, "")
	})
}

func TestTargetThatFailsAfterAMoveDoesNotSendTheViewerBack(t *testing.T) {
	runPartitionScenario(t, func(t *testing.T, f *fixture) {
		_, location := f.startMoveToB()
		f.setRouteTarget("c")
		link := f.expectStatus(location, http.StatusNoContent).next
		f.servers["b"].isPartitioned.Store(true)
		if actual := getRedirectHost(f.pollUntilReleased(link)); actual != "c" {
			t.Errorf("redirect to %q, expected c", actual)
		}
	})
}

func TestStaleReplicaRedirectsOnlyABudgetOfViewersAtOnce(t *testing.T) {
	const viewerCount = 4 * minReleaseBurst
	runInBubble(t, func(t *testing.T) {
		f := newFixture(t, 10*viewerCount*testBitrateBps, viewerCount)
		links := f.joinViewers("a", viewerCount)
		f.servers["a"].isPartitioned.Store(true)
		f.setRouteTarget("b")
		time.Sleep(timeouts.MaxProofAge)
		releaseViewers := func() (redirectCount int) {
			count := len(links)
			links = slices.DeleteFunc(links, func(link string) bool { return !isGeneralRefusal(f.sendRequest(http.MethodGet, link)) })
			return count - len(links)
		}
		for round := 0; len(links) > 0; round++ {
			if actual := releaseViewers(); actual != minReleaseBurst {
				t.Fatalf("%d viewers left in round %d, expected %d", actual, round, minReleaseBurst)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestResumeAtTheTargetOfAMoveIsNotSentBack(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link, _ := f.startMoveToB()
		f.setRouteTarget("c")
		f.servers["b"].isPartitioned.Store(true)
		time.Sleep(timeouts.MaxProofAge)
		if result := f.sendRequest(http.MethodGet, replaceServer(link, "b")); getRedirectHost(result) != "c" {
			t.Errorf("response = %d to %q, expected a redirect to c", result.Code, result.next)
		}
	})
}

func TestServerWithASlowInboundLinkRedirectsViewersThatBypassTheQueue(t *testing.T) {
	for _, testCase := range []struct {
		delay, roundTrip, laterGap time.Duration
		isRouterSilent, isRedirect bool
	}{
		{delay: minCongestionDelay, roundTrip: minQueueDelay, isRedirect: true},
		{delay: minCongestionDelay, roundTrip: minQueueDelay, laterGap: time.Second, isRedirect: true},
		{delay: minCongestionDelay, roundTrip: minQueueDelay, laterGap: bypassLifetime},
		{delay: minCongestionDelay, roundTrip: 2 * minCongestionDelay},
		{delay: 10 * minCongestionDelay, roundTrip: maxBypassRoundTrip},
		{delay: minQueueDelay, roundTrip: time.Millisecond, isRouterSilent: true, isRedirect: true},
		{delay: minQueueDelay, roundTrip: minQueueDelay, isRouterSilent: true},
	} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			result := reply{next: f.joinViewers("a", 1)[0]}
			f.setQueueDelay(testCase.delay)
			f.setRouteTarget("b")
			f.isRouterSilent.Store(testCase.isRouterSilent)
			f.servers["a"].isPartitioned.Store(true)
			time.Sleep(testCase.roundTrip)
			for result = f.sendRequest(http.MethodGet, result.next); result.Code == http.StatusNoContent; {
				time.Sleep(max(testCase.roundTrip, testCase.laterGap))
				result = f.sendRequest(http.MethodGet, result.next)
			}
			if (result.Code == http.StatusTemporaryRedirect) != testCase.isRedirect || isGeneralRefusal(result) == testCase.isRedirect {
				t.Errorf("%+v: response = %d %s to %q", testCase, result.Code, result.Body, result.next)
			}
		})
	}
}

func TestCongestionAloneRefusesNoHLSPlayer(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.setQueueDelay(minCongestionDelay)
		for _, policy := range []ClientPolicy{playerPolicy, {}} {
			session := &Session{SessionRequest: SessionRequest{Policy: policy}, service: f.servers["a"].Service}
			if err := session.refuseUnderCongestion(); (err == nil) != policy.KeepsToken {
				t.Errorf("policy %+v: refusal = %v, expected one only without KeepsToken", policy, err)
			}
		}
	})
}
