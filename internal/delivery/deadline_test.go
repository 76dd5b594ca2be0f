package delivery

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

const testRoundTrip = 40 * time.Millisecond

// testPath connects the Go client to the fixture, and checks promise 4 on what passes. Its
// directory node "d" sends a join to server a and a resume to server b.
type testPath struct {
	f *fixture
	// getTransferTime returns the link's current time for one segment.
	getTransferTime func() time.Duration
	// pausedAt, unless zero, is when server a falls silent.
	pausedAt time.Time

	coveredNumber uint64 // 0 while the viewer is not served.
	// servedAt is the last byte of the first segment after a refusal, on a link that no segment fits.
	servedAt time.Time
}

func (p *testPath) waitOnLink(request *http.Request, delay time.Duration) error {
	timing.SleepFor(request.Context(), delay)
	if request.URL.Host == "a" && !p.pausedAt.IsZero() && time.Now().After(p.pausedAt) {
		<-request.Context().Done()
	}
	return request.Context().Err()
}

// settleUpTo records that the viewer has a last byte or a marker for number, or a refusal if it is 0.
func (p *testPath) settleUpTo(number uint64) {
	p.f.mu.Lock()
	defer p.f.mu.Unlock()
	if saved := p.f.streams[testStream].segments; p.coveredNumber != 0 && int(p.coveredNumber) < len(saved) {
		if age := time.Since(timing.GetLater(saved[p.coveredNumber].SavedAt, p.servedAt)); age > api.FreshnessBound {
			p.f.t.Errorf("segment %d is settled at age %v, expected at most %v", p.coveredNumber+1, age, api.FreshnessBound)
		}
	}
	if p.coveredNumber == 0 && p.getTransferTime() > deliveryBudget {
		p.servedAt = time.Now()
	}
	p.coveredNumber = number
}

func (p *testPath) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.URL.Host == "d" {
		server := map[bool]string{false: "a", true: "b"}[request.URL.Query().Has(api.QueryToken)]
		http.Redirect(recorder, request, "http://"+server+request.URL.RequestURI(), http.StatusTemporaryRedirect)
	} else if p.waitOnLink(request, testRoundTrip/2) == nil {
		p.f.servers[cluster.NodeID(request.URL.Host)].mux.ServeHTTP(recorder, withRemoteAddress(request))
	}
	if err := p.waitOnLink(request, testRoundTrip/2); err != nil {
		return nil, err
	}
	response := recorder.Result()
	number, _ := strconv.ParseUint(response.Header.Get(api.HeaderSegment), 10, 64)
	if response.StatusCode == http.StatusServiceUnavailable {
		p.settleUpTo(0)
	} else if response.Header.Get(api.HeaderGap) != "" && p.coveredNumber != 0 {
		p.settleUpTo(number - 1)
	}
	if response.StatusCode == http.StatusOK {
		response.Body = io.NopCloser(&throttledBody{p, request, response.Body})
	}
	return response, nil
}

func withRemoteAddress(request *http.Request) *http.Request {
	received := request.Clone(request.Context())
	received.RemoteAddr = "192.0.2.1:1"
	return received
}

type throttledBody struct {
	path    *testPath
	request *http.Request
	content io.Reader
}

func (b *throttledBody) Read(buffer []byte) (int, error) {
	const readCount = 15
	if err := b.path.waitOnLink(b.request, b.path.getTransferTime()/readCount); err != nil {
		return 0, err
	}
	return b.content.Read(buffer[:min(len(buffer), segmentSize/readCount)])
}

// watchFor returns the viewer's deliveries and retries. The viewer is idle for idleTime after each delivery.
func (p *testPath) watchFor(duration, idleTime time.Duration) (deliveries []client.Delivery, retries []error) {
	viewer, err := client.NewViewer(client.ViewerOptions{
		DirectoryURLs: []string{"http://d"}, Stream: testStream, Transport: p,
		OnRetry: func(cause error, _ time.Duration) { retries = append(retries, cause) },
	})
	if err != nil {
		p.f.t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(p.f.t.Context(), duration)
	defer cancel()
	for {
		delivery, err := viewer.ReceiveSegment(ctx)
		if err != nil {
			p.settleUpTo(0)
			return deliveries, retries
		}
		p.settleUpTo(delivery.Number)
		if deliveries = append(deliveries, delivery); idleTime > 0 {
			p.coveredNumber = 0
			timing.SleepFor(ctx, idleTime)
		}
	}
}

// runOnPath starts a broadcast, and calls scenario joinDelay later with a link of transferTime.
func runOnPath(t *testing.T, transferTime, joinDelay time.Duration, scenario func(t *testing.T, path *testPath)) {
	t.Run(fmt.Sprintf("transfer %v, join %v", transferTime, joinDelay), func(t *testing.T) {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.startBroadcast()
			time.Sleep(joinDelay)
			scenario(t, &testPath{f: f, getTransferTime: func() time.Duration { return transferTime }})
		})
	})
}

func TestViewerThatIsBehindSurvivesPauseOfItsServer(t *testing.T) {
	for _, transferTime := range []time.Duration{1900 * time.Millisecond, 3 * time.Second, 4 * time.Second} {
		for pauseDelay := 4100 * time.Millisecond; pauseDelay < 14*time.Second; pauseDelay += 450 * time.Millisecond {
			runOnPath(t, transferTime, pauseDelay%segmentDuration, func(t *testing.T, path *testPath) {
				path.pausedAt = time.Now().Add(pauseDelay)
				deliveries, _ := path.watchFor(30*time.Second, 0)
				if len(deliveries) < 5 || deliveries[len(deliveries)-1].Server != "b" {
					t.Errorf("pause after %v: %d deliveries, expected at least 5 and the last from server b", pauseDelay, len(deliveries))
				}
			})
		}
	}
}

// TestViewerSurvivesPauseOfItsServerWithoutANewerSegment has no segment that could carry a marker.
func TestViewerSurvivesPauseOfItsServerWithoutANewerSegment(t *testing.T) {
	for _, transferTime := range []time.Duration{time.Second, 1650 * time.Millisecond, 1900 * time.Millisecond} {
		for pauseDelay := 50 * time.Millisecond; pauseDelay < transferTime; pauseDelay += 390 * time.Millisecond {
			for _, joinDelay := range []time.Duration{50 * time.Millisecond, 1900 * time.Millisecond} {
				runScenario(t, func(t *testing.T, f *fixture) {
					const lastSaveDelay = 2 * segmentDuration
					path := &testPath{f: f, getTransferTime: func() time.Duration { return transferTime }}
					time.AfterFunc(lastSaveDelay+time.Millisecond, f.startBroadcast())
					path.pausedAt = time.Now().Add(lastSaveDelay + pauseDelay + joinDelay)
					time.Sleep(joinDelay)
					deliveries, retries := path.watchFor(15*time.Second, 0)
					// A viewer that has joined late is behind, and may get a refusal instead.
					if isBehind := joinDelay > time.Second; deliveries[len(deliveries)-1].Number != 3 || (!isBehind && len(retries) > 1) {
						t.Errorf("transfer %v, pause after %v: %d deliveries with the retries %v, expected 3 and no refusal", transferTime, pauseDelay, len(deliveries), retries)
					}
				})
			}
		}
	}
}

func TestResumeIsRefusedOnlyIfItsDeadlineEndsDuringTheTransfer(t *testing.T) {
	now, report := time.Now(), api.TransferReport{Time: 1650 * time.Millisecond, Size: segmentSize}
	for age, expected := range map[time.Duration]bool{4300 * time.Millisecond: false, 5100 * time.Millisecond: true, 6100 * time.Millisecond: false} {
		sent := &segment.Segment{SavedAt: now.Add(-age), Body: make([]byte, segmentSize), Info: segment.Info{Number: 2, PreviousNumber: 1, Duration: segmentDuration}}
		choice := selector{
			now: now, after: 1, candidates: []*segment.Segment{sent}, holdUntil: now,
			link: newLinkEstimate(now, report.Time+defaultTransferTime, segmentSize), hints: api.ViewerHints{HasWait: true, Transfer: report},
		}
		if chosen := choice.selectSegment(); chosen.isRefused != expected || (chosen.segment == nil) != expected {
			t.Errorf("selection at age %v = %+v, expected isRefused = %v", age, chosen, expected)
		}
	}
}

func TestLinkThatTurnsSlowMeetsEveryDeadline(t *testing.T) {
	for _, slowTime := range []time.Duration{4 * time.Second, 5500 * time.Millisecond, 7 * time.Second, 20 * time.Second} {
		runOnPath(t, slowTime, time.Second, func(t *testing.T, path *testPath) {
			slowAt := time.Now().Add(6 * time.Second)
			path.getTransferTime = func() time.Duration {
				return map[bool]time.Duration{false: 100 * time.Millisecond, true: slowTime}[time.Now().After(slowAt)]
			}
			// The successor of a fresh segment reaches the bound one segment duration later.
			expectsSlowDelivery := slowTime < segmentDuration+api.FreshnessBound
			if deliveries, _ := path.watchFor(time.Minute, 0); len(deliveries) < 4 || (len(deliveries) > 4) != expectsSlowDelivery {
				t.Errorf("%d deliveries, expected 4 on the fast link; any on the slow one: %v", len(deliveries), expectsSlowDelivery)
			}
		})
	}
}

func TestFaultFreeViewerIsNeverInterrupted(t *testing.T) {
	for _, transferTime := range []time.Duration{100 * time.Millisecond, 1900 * time.Millisecond, 4 * time.Second} {
		for joinDelay := 50 * time.Millisecond; joinDelay < segmentDuration; joinDelay += 380 * time.Millisecond {
			runOnPath(t, transferTime, joinDelay, func(t *testing.T, path *testPath) {
				deliveries, retries := path.watchFor(2*time.Minute, 0)
				expectedCount := map[bool]int{false: 59, true: 28}[transferTime > segmentDuration]
				numberCount := int(deliveries[len(deliveries)-1].Number - deliveries[0].Number + 1)
				if len(retries) > 0 || len(deliveries) < expectedCount || (transferTime < segmentDuration && numberCount != len(deliveries)) {
					t.Errorf("%d deliveries of %d numbers with the retries %v, expected %d and no retry", len(deliveries), numberCount, retries, expectedCount)
				}
			})
		}
	}
}

func TestClientThatPausesAfterEverySegmentIsNotRefused(t *testing.T) {
	for _, idleTime := range []time.Duration{3 * time.Second, 7 * time.Second, 9 * time.Second, 15 * time.Second} {
		runOnPath(t, 100*time.Millisecond, time.Second, func(t *testing.T, path *testPath) {
			if deliveries, retries := path.watchFor(time.Minute, idleTime); len(retries) > 0 || len(deliveries) < int(time.Minute/(idleTime+time.Second)) {
				t.Errorf("pauses of %v: %d deliveries with the retries %v, expected one after each pause", idleTime, len(deliveries), retries)
			}
		})
	}
}

func TestAmbiguousFirstPauseEndsServiceOnce(t *testing.T) {
	for pause := 6500 * time.Millisecond; pause < 13*time.Second; pause += time.Second {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.startBroadcast()
			time.Sleep(1900 * time.Millisecond)
			link := f.joinViewers("a", 1)[0]
			time.Sleep(pause)
			if pause < 11*time.Second { // No kernel tells whether the link needed that long.
				link = f.expectStatus(link, http.StatusTemporaryRedirect).next
			} else {
				f.expectSlowLink(link) // The token would not outlast another such transfer.
			}
			if gap := f.expectStatus(link, http.StatusOK).Header().Get(api.HeaderGap); !strings.HasPrefix(gap, "2-") {
				t.Errorf("gap after a pause of %v = %q, expected one that starts at 2", pause, gap)
			}
		})
	}
}

func TestRefusedDisplacedViewerKeepsItsRank(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.startBroadcast()
		original := replaceServer(f.joinViewers("c", 1)[0], "a")
		f.servers["a"].copyBps.Store(100 * testBitrateBps)
		time.Sleep(2 * maintenanceInterval)
		link := original
		for range 90 {
			renewed, err := url.Parse(f.expectStatus(link, http.StatusServiceUnavailable).next)
			if err != nil {
				t.Fatal(err)
			}
			link = "http://a" + renewed.RequestURI()
			time.Sleep(time.Second)
		}
		f.servers["a"].copyBps.Store(0)
		time.Sleep(2 * maintenanceInterval)
		for _, outranked := range []string{formatJoinURL("a"), original, formatJoinURL("a") + "?token=forged"} {
			if next := f.expectStatus(outranked, http.StatusServiceUnavailable).next; next != "" {
				t.Errorf("refusal of %s has the Link %s, expected none without a valid token", outranked, next)
			}
		}
		f.expectSlowLink(link) // It is admitted, but its link is unmeasured.
		f.expectStatus(link, http.StatusOK)
	})
}

func TestTransferThatOutlastsItsSlotIsMeasured(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.saveSegment(testStream, testBitrateBps/2) // The segment now holds 4 s of the declared bitrate.
		link := f.joinViewers("a", 1)[0]
		time.Sleep(13 * time.Second)
		f.saveSegment(testStream, testBitrateBps/2)
		f.expectStatus(link, http.StatusServiceUnavailable)
	})
}

func TestBodyOnFastLinkHasTimeForSlowStart(t *testing.T) {
	now := time.Now()
	link := newLinkEstimate(now, 150*time.Millisecond, segmentSize)
	for age := time.Duration(0); age < api.FreshnessBound; age += 100 * time.Millisecond {
		sent := &segment.Segment{SavedAt: now.Add(-age), Body: make([]byte, segmentSize), Info: segment.Info{Duration: segmentDuration}}
		if deadline, _ := planBody(sent, &link, now); !deadline.Abort.IsZero() && deadline.Abort.Sub(now) < time.Second {
			t.Errorf("abort %v after the start at age %v, expected at least 1s", deadline.Abort.Sub(now), age)
		}
	}
}

func TestUnmeasuredResumeGetsNo204BeforeAnOldSegment(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := replaceServer(f.joinViewers("a", 1)[0], "b")
		f.saveSegment(testStream, testBitrateBps)
		f.streams[testStream].segments[1].Duration = 4 * time.Second
		time.Sleep(1600 * time.Millisecond)
		f.expectSegment(link, 2, "")
	})
}

func TestSlowSampleOutlastsAnIdleBroadcast(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		time.Sleep(4 * time.Second)
		for startedAt := time.Now(); time.Since(startedAt) < 2*estimateLifetime; {
			link = f.expectStatus(link, http.StatusNoContent).next
		}
		f.saveSegment(testStream, testBitrateBps)
		time.Sleep(3 * time.Second) // A transfer of 4 s would now end at age 7 s.
		f.expectStatus(link, http.StatusNoContent)
	})
}

func TestLateResumeGetsMarkerInsteadOfSlowStart(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		link := f.joinViewers("a", 1)[0]
		time.Sleep(100 * time.Millisecond)
		link = f.expectStatus(link, http.StatusNoContent).next
		f.startBroadcast()
		time.Sleep(segmentDuration + 4900*time.Millisecond)
		f.expectSegment(replaceServer(link, "b"), 4, "2-3")
	})
}

func TestSlowViewerGetsTheLastSegmentOfAnEndedBroadcast(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		stopBroadcast := f.startBroadcast()
		time.AfterFunc(3*time.Second, func() {
			stopBroadcast()
			f.endBroadcast()
		})
		path, startedAt := &testPath{f: f, getTransferTime: func() time.Duration { return 7 * time.Second }}, time.Now()
		deliveries, _ := path.watchFor(2*time.Minute, 0)
		if elapsed := time.Since(startedAt); len(deliveries) != 2 || elapsed > time.Minute {
			t.Errorf("%d deliveries and the end after %v, expected 2 and at most 1m", len(deliveries), elapsed)
		}
	})
}
