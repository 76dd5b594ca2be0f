package delivery

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

var scheduleCount = flag.Int("schedules", 30, "number of seeded schedules for stock viewers")

// stockViewer sends no deadline headers, ignores the Link of a 503, and reads each body from a
// buffer that hides its link from the server. It checks promise 4 on its own exchanges.
type stockViewer struct {
	f       *fixture
	random  *rand.Rand
	linkBps int64
	// savesTokens is true for a rate limiter that accumulates credit from the arrival of the headers.
	savesTokens bool
	trace       []string

	// coveredNumber is the highest number that the viewer has, or has a marker for.
	coveredNumber uint64
	// servedAt is when the viewer became served, or zero while it is not.
	servedAt time.Time
	// isResuming is true from a crash to the next complete response.
	isResuming bool
	// hasSelfRedirect is true if a server has redirected the viewer to itself since its last lookup.
	hasSelfRedirect bool
}

func (v *stockViewer) checkLag(now time.Time) {
	v.f.mu.Lock()
	defer v.f.mu.Unlock()
	saved := v.f.streams[testStream].segments
	if v.servedAt.IsZero() || v.isResuming || int(v.coveredNumber) >= len(saved) {
		return
	}
	if age := now.Sub(timing.GetLater(saved[v.coveredNumber].SavedAt, v.servedAt)); age > api.FreshnessBound {
		v.reportFailure(fmt.Sprintf("segment %d is settled at age %v, expected at most %v", v.coveredNumber+1, age, api.FreshnessBound))
		v.servedAt = time.Time{}
	}
}

func (v *stockViewer) logEvent(format string, arguments ...any) {
	v.trace = append(v.trace, time.Now().Format("04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func getServerID(url string) cluster.NodeID { return cluster.NodeID(url[len("http://"):][:1]) }

// checkSelfRedirect fails if a redirect to the same server, which ends the viewer's service, replaces every refusal.
func (v *stockViewer) checkSelfRedirect(server cluster.NodeID, location string) {
	if getServerID(location) != server {
		return
	}
	if v.hasSelfRedirect {
		v.reportFailure("a second redirect to the same server, expected at most one after each lookup")
	}
	v.hasSelfRedirect = true
}

func (v *stockViewer) reportFailure(description string) {
	v.f.t.Errorf("at %d bit/s, %s:\n%s", v.linkBps, description, strings.Join(v.trace[max(len(v.trace)-12, 0):], "\n"))
}

func drawServer(random *rand.Rand) string { return []string{"a", "b", "c"}[random.IntN(3)] }

func (v *stockViewer) lookUpServer(link string) string {
	v.hasSelfRedirect = false
	return replaceServer(strings.Replace(link, "&"+api.QueryRemeasure+"=1", "", 1), drawServer(v.random))
}

func (v *stockViewer) watchStream(ctx context.Context) {
	link := formatJoinURL(drawServer(v.random))
	for url := link; ctx.Err() == nil; {
		server, result := getServerID(url), v.f.sendRequest(http.MethodGet, url)
		v.logEvent("%.8s %d segment %d of %d bytes, gap %q", url, result.Code, result.number, result.Body.Len(), result.Header().Get(api.HeaderGap))
		v.checkLag(cmp.Or(result.flushedAt, time.Now())) // A marker counts from its headers.
		switch url = result.next; result.Code {
		case http.StatusOK:
			v.coveredNumber = result.number - 1
			transferTime := timing.ComputeTransferTime(result.Body.Len(), v.linkBps)
			if v.savesTokens && !result.flushedAt.IsZero() {
				v.logEvent("the headers led by %v", time.Since(result.flushedAt))
				transferTime -= time.Since(result.flushedAt)
			}
			time.Sleep(transferTime)
			v.checkLag(time.Now())
			link, v.coveredNumber = url, result.number
		case http.StatusNoContent:
			link = url
		case http.StatusTemporaryRedirect:
			v.checkSelfRedirect(server, url)
			v.servedAt = time.Time{}
			continue
		default:
			time.Sleep(time.Second)
			url, v.servedAt, v.isResuming = v.lookUpServer(link), time.Time{}, false
			continue
		}
		if v.servedAt.IsZero() {
			v.servedAt = time.Now()
		}
		v.isResuming = false
		if url = v.injectFault(link, result.Code == http.StatusOK); v.servedAt.IsZero() {
			link = url
		}
	}
}

// eraseServerState makes the server of link lose what it knows of the viewer.
func (v *stockViewer) eraseServerState(link string) {
	server := v.f.servers[getServerID(link)]
	_, signed, _ := strings.Cut(link, "token=")
	claims, _ := server.options.Signer.VerifyToken(signed, time.Now())
	server.slots.dropSlot(claims.ViewerID)
	server.slots.mu.Lock()
	defer server.slots.mu.Unlock()
	delete(server.slots.records, claims.ViewerID)
}

// injectFault may fail the viewer's server, and returns the URL of the next request. Only a restart
// during a body goes unnoticed.
func (v *stockViewer) injectFault(link string, followsBody bool) string {
	switch draw := v.random.IntN(12); {
	case draw == 0 && followsBody:
		v.logEvent("the server has restarted")
		v.eraseServerState(link)
	case draw == 1: // Promise 4 bounds the time to resume only for the client package.
		v.logEvent("the server has crashed")
		v.eraseServerState(link)
		v.isResuming = true
		time.Sleep(time.Duration(v.random.Int64N(int64(12 * time.Second))))
		return v.lookUpServer(link)
	case draw == 2: // Most rules concern a link that is not measured yet.
		v.logEvent("another viewer has joined instead")
		v.servedAt = time.Time{}
		return v.lookUpServer(formatJoinURL("a"))
	}
	return link
}

// TestStockViewersMeetEveryDeadline varies the links, segment sizes, stalls, egress queues, moves and faults.
func TestStockViewersMeetEveryDeadline(t *testing.T) {
	for seed := range uint64(*scheduleCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				random, duration := rand.New(rand.NewPCG(seed, 0)), time.Second<<(seed%3)
				saveSegment := func() {
					f.saveSegmentOfSize(testStream, testBitrateBps, duration, int(duration.Seconds()*testBitrateBps/8*(0.8+random.Float64()/5)))
				}
				saveSegment()
				hasQueues := seed%2 == 1
				var viewers sync.WaitGroup
				for index, ratio := range []float64{0.02, 0.1, 0.15, 0.19, 0.3, 0.35, 0.4, 0.5, 0.6, 0.7, 0.8, 1.2, 50} {
					viewer := &stockViewer{f: f, random: rand.New(rand.NewPCG(seed, uint64(index+1))), linkBps: int64(ratio * testBitrateBps)}
					viewer.savesTokens = viewer.random.IntN(2) == 0
					viewers.Go(func() { viewer.watchStream(ctx) })
				}
				for timing.SleepFor(ctx, duration) {
					if random.IntN(15) == 0 {
						time.Sleep(time.Duration(random.Int64N(int64(40 * time.Second))))
					}
					if scheduler := f.servers[cluster.NodeID(drawServer(random))].options.Scheduler; hasQueues && scheduler.GetBacklog() < time.Second {
						scheduler.ChargeBytes(random.IntN(6 * testCapacityBps / 8))
					}
					saveSegment()
					f.setRouteTarget(cluster.NodeID(drawServer(random)))
					f.servers[cluster.NodeID(drawServer(random))].options.Hub.SetDraining(testStream, random.IntN(5) == 0)
				}
				viewers.Wait()
			})
		})
	}
}
