package delivery

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// The viewer has one part of segment 2 from server a, and requests the remainder at server b when the segment is 3.15 s old.
func TestFirstStreamedBodyForADistantViewerHasTimeForSlowStart(t *testing.T) {
	const requestAge = 3150 * time.Millisecond
	coordinates := cluster.Coordinates{Longitude: 180}
	roundTrip := cluster.EstimateRoundTrip(coordinates, cluster.Coordinates{})
	for name, testCase := range map[string]struct {
		region       string
		transferTime time.Duration
		// resetAge is the expected age of the segment at the reset, or 0 for a complete body.
		resetAge time.Duration
	}{
		"distant viewer in slow start":  {"west", 1950 * time.Millisecond, 0},
		"distant viewer on a slow link": {"west", 2600 * time.Millisecond, requestAge + timeouts.ResumeAllowance + 5*roundTrip},
		"viewer of the server's region": {"east", 1950 * time.Millisecond, timeouts.BodyDeadline},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				distant := cluster.Member{
					ID: "d", Role: cluster.RoleServer, Region: "west", PublicURL: "http://d", Live: true, Coordinates: coordinates,
				}
				f := &partsFixture{fixture: newFixtureWithCPUQueues(t, 100*shapedBitrateBps, 0, nil, distant)}
				for _, server := range f.servers {
					server.options.MayContinueResponse = func(string, string) bool { return true }
				}
				f.saveShapedSegment()
				f.network = f.startNetwork()
				link := f.expectStatus(shapedJoinURL+"?parts=1&offset=0&region="+testCase.region, http.StatusOK).next
				f.saveParts(partCount)
				time.Sleep(requestAge)
				link = strings.Replace(replaceServer(link, "b"), "offset=0", fmt.Sprint("offset=", partSize), 1)
				reply := f.sendPartsRequest(link, int64(8*(shapedSegmentSize-partSize)/testCase.transferTime.Seconds()))()
				age := reply.endedAt.Sub(f.whole.SavedAt)
				if isWhole := reply.isWhole(2, partSize); isWhole != (testCase.resetAge == 0) || !isWhole && age != testCase.resetAge {
					t.Errorf("the response ended at age %v with error %v, expected resetAge %v", age, reply.err, testCase.resetAge)
				}
				time.Sleep(time.Second) // The link finishes its last packet.
			})
		})
	}
}
