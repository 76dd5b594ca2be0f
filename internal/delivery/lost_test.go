package delivery

import (
	"io"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

// receiveOnLink requests url on a link that needs transferTime for a segment of shapedStream. The link has
// the address of sendRequest.
func (f *fixture) receiveOnLink(network shapedNetwork, url string, transferTime time.Duration) (link string, isComplete bool) {
	transport := network.newTransport(1, func() int64 { return int64(8 * shapedSegmentSize / transferTime.Seconds()) })
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport}).Get(url)
	if err != nil || response.StatusCode != http.StatusOK {
		f.t.Fatalf("GET %s = %v, %v, expected 200", url, response, err)
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return getLink(response.Header), err == nil
}

func (f *fixture) saveShapedSegment() {
	f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize)
}

const shapedJoinURL = "http://a/v1/streams/" + shapedStream + "/live"

func TestEveryServerRefusesTheRepetitionOfALostRequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		// prepare returns the request whose body server a resets.
		prepare    func(f *fixture, link string) string
		afterReset func(f *fixture)
	}{
		"at once":         {},
		"without a token": {prepare: func(*fixture, string) string { return shapedJoinURL }},
		"after a timeout": {afterReset: func(*fixture) { time.Sleep(7 * time.Second) }},
		"just started": {afterReset: func(f *fixture) {
			time.Sleep(time.Millisecond)
			f.servers["b"].lostRequests.Clear()
			f.servers["b"].requestLostBodies()
			time.Sleep(time.Millisecond)
		}},
		"lost message": {afterReset: func(f *fixture) {
			time.Sleep(time.Millisecond)
			f.servers["b"].lostRequests.Clear()
			time.Sleep(maintenanceInterval)
		}},
		"reserved slot": {prepare: func(f *fixture, link string) string {
			f.setRouteTarget("b")
			f.servers["a"].options.Hub.SetDraining(shapedStream, true)
			return link
		}},
		"earlier slot": {prepare: func(f *fixture, link string) string {
			f.expectStatus(replaceServer(link, "b"), http.StatusNoContent)
			time.Sleep(time.Millisecond)
			return link + "&hops=3"
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
				f.saveShapedSegment()
				url := f.expectSegment(shapedJoinURL, 1, "").next
				if testCase.prepare != nil {
					url = testCase.prepare(f, url)
				}
				f.saveShapedSegment()
				if _, isComplete := f.receiveOnLink(f.startNetwork(), url, 10*time.Second); isComplete {
					t.Fatal("a body of 10s is complete, expected a reset")
				}
				if testCase.afterReset != nil {
					testCase.afterReset(f)
				}
				f.expectSlowLink(replaceServer(url, "b"))
				time.Sleep(timeouts.SilenceTimeout + time.Millisecond)
				f.expectSegment(replaceServer(url, "c"), 2, "")
			})
		})
	}
}

func TestAnnouncedBodyCausesNoRefusalOnceTheViewerHasIt(t *testing.T) {
	for name, transferTime := range map[string]time.Duration{"in its last second": 4500 * time.Millisecond, "from another server": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
				f.saveShapedSegment()
				url, resumed := f.expectSegment(shapedJoinURL, 1, "").next, make(chan string, 1)
				f.saveShapedSegment()
				if transferTime > timeouts.BodyDeadline {
					time.AfterFunc(time.Second, func() { resumed <- f.sendRequest(http.MethodGet, replaceServer(url, "b")).next })
				}
				link, isComplete := f.receiveOnLink(f.startNetwork(), url, transferTime)
				if !isComplete {
					link = <-resumed
				}
				time.Sleep(time.Second)
				f.expectStatus(replaceServer(link, "b"), http.StatusNoContent)
			})
		})
	}
}

func TestBodyThatCannotBeInTimeEndsEarly(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		startedAt := time.Now()
		if _, isComplete := f.receiveOnLink(f.startNetwork(), shapedJoinURL, 20*time.Second); isComplete || time.Since(startedAt) != timeouts.SegmentDuration {
			t.Errorf("a body of 20s ended after %v, expected a reset after %v", time.Since(startedAt), timeouts.SegmentDuration)
		}
		if hint := f.expectSlowLink(replaceServer(shapedJoinURL, "b")); hint != "4" {
			t.Errorf("Retry-After = %s, expected 4", hint)
		}
		time.Sleep(time.Second) // The link finishes its last packet.
	})
}
