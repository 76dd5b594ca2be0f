package delivery

import (
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestJoinWithMaxStaleWaitsOnlyForAnOlderProof(t *testing.T) {
	for query, expectedNumber := range map[string]uint64{"max_stale=2.5": 1, "max_stale=60": 1, "max_stale=0.5": 2, "max_stale=0": 2} {
		runScenario(t, func(t *testing.T, f *fixture) {
			// Segment 2 is acknowledged 600 ms before the join, and its copy reaches server c 100 ms after the join.
			server := f.servers["c"]
			server.isPartitioned.Store(true)
			f.saveSegment(testStream, testBitrateBps)
			broadcast := f.streams[testStream]
			time.AfterFunc(700*time.Millisecond, func() {
				server.options.Hub.PublishSegment(broadcast.location, broadcast.segments[1])
				server.isPartitioned.Store(false)
			})
			time.Sleep(600 * time.Millisecond)
			startedAt := time.Now()
			joined := f.expectStatus(formatJoinURL("c")+"?"+query, http.StatusOK)
			if delay := time.Since(startedAt); joined.number != expectedNumber || expectedNumber == 1 && delay >= 100*time.Millisecond {
				t.Errorf("the join with %s got segment %d after %v, expected %d", query, joined.number, delay, expectedNumber)
			}
			if hasParameter := strings.Contains(joined.next, api.QueryMaxStale); hasParameter != (query != "max_stale=0") {
				t.Errorf("the join with %s has Link %s", query, joined.next)
			}
			if expectedNumber == 1 {
				f.expectSegment(joined.next, 2, "")
			}
			time.Sleep(time.Second)
		})
	}
}

func FuzzParseMaxStale(f *testing.F) {
	for _, value := range []string{"2.5", "0", "0.0019", "1e300", "-1", "NaN", "Inf", "2s", ""} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		maxStale, err := parseMaxStale(value)
		if maxStale < 0 || maxStale > timeouts.MaxFirstProofAge || err != nil && maxStale != 0 {
			t.Fatalf("%q gives %v, %v", value, maxStale, err)
		}
		link, _ := url.Parse(string(SessionRequest{Stream: testStream, maxStale: maxStale}.appendURL(nil, "")))
		if repeated, _ := parseMaxStale(link.Query().Get(api.QueryMaxStale)); repeated > maxStale || repeated < maxStale-time.Millisecond {
			t.Fatalf("%q gives %v, and its link %s gives %v", value, maxStale, link, repeated)
		}
	})
}
