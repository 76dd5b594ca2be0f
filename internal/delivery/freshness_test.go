package delivery

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

var scheduleCount = flag.Int("schedules", 4, "number of seeded schedules for viewers on shaped links")

// The segments of shapedStream are large enough for the response headers to be negligible.
const (
	shapedStream      = "shaped"
	shapedSegmentSize = 100 * segmentSize
	shapedBitrateBps  = 100 * testBitrateBps
)

// clientKind is what a viewer does about a body that misses its deadline.
type clientKind int

const (
	// plainClient repeats its request at another server, as a directory node would make it.
	plainClient clientKind = iota
	// tokenKeepingClient does the same with the token of the broken response.
	tokenKeepingClient
	// measuringClient abandons the body, and reports it to the same server.
	measuringClient
	clientKindCount
)

// shapedViewer checks the promises of order, freshness and overload on its own exchanges.
type shapedViewer struct {
	f         *fixture
	transport *http.Transport
	kind      clientKind
	// isAdequate forbids resets and refusals, and mustNotSkip forbids markers.
	isAdequate, mustNotSkip bool
	trace                   []string
	getRateBps              func() int64
	// faults, unless nil, draws failures of the viewer's server, and the server of each resume.
	faults *rand.Rand
	// recordFailure, unless nil, receives the violations instead of the test.
	recordFailure func(message string)

	lastNumber uint64
	// owedNumber is the next segment that must arrive or be covered, or 0 while the viewer is not served.
	owedNumber    uint64
	hasMarker     bool
	deliveryCount int
	maxLag        time.Duration
	// replayedUntil is when lastNumber arrives in the replay that defines what is owed, or zero after a refusal or a failure.
	replayedUntil, deliveredAt time.Time
}

func (v *shapedViewer) reportFailure(format string, arguments ...any) {
	message := fmt.Sprintf("%s, kind %d: %s:\n%s", v.trace[0], v.kind, fmt.Sprintf(format, arguments...), strings.Join(v.trace[max(len(v.trace)-8, 1):], "\n"))
	if v.recordFailure != nil {
		v.recordFailure(message)
	} else {
		v.f.t.Error(message)
	}
}

func (v *shapedViewer) checkLag() {
	v.f.mu.Lock()
	defer v.f.mu.Unlock()
	if saved := v.f.streams[shapedStream].segments; v.owedNumber > 0 && int(v.owedNumber) <= len(saved) {
		lag := time.Since(saved[v.owedNumber-1].SavedAt)
		if v.maxLag = max(v.maxLag, lag); lag > timeouts.FreshnessBound {
			v.reportFailure("segment %d is settled at age %v, expected at most %v", v.owedNumber, lag, timeouts.FreshnessBound)
		}
	}
}

// checkSkip advances the replay to segment number, and fails if the successor of lastNumber was owed and is skipped.
func (v *shapedViewer) checkSkip(number uint64) {
	v.f.mu.Lock()
	defer v.f.mu.Unlock()
	saved, rateBps, startAt := v.f.streams[shapedStream].segments, min(v.getRateBps(), shapedBitrateBps), time.Now()
	if !v.replayedUntil.IsZero() {
		successor := saved[v.lastNumber]
		if startAt = successor.SavedAt; v.deliveredAt.After(startAt) {
			startAt = timing.GetLater(startAt, v.replayedUntil)
		}
		if age := startAt.Sub(successor.SavedAt) + timing.ComputeTransferTime(successor.Size, rateBps); number != successor.Number && age <= 4*time.Second {
			v.reportFailure("segment %d is skipped at age %v, but arrives at age %v in the replay", successor.Number, time.Since(successor.SavedAt), age)
		}
	}
	v.replayedUntil = timing.GetLater(startAt, saved[number-1].SavedAt).Add(timing.ComputeTransferTime(saved[number-1].Size, rateBps))
}

func drawServer(random *rand.Rand) cluster.NodeID {
	return []cluster.NodeID{"a", "b", "c"}[random.IntN(3)]
}

// injectFault may restart or crash the server of link, or replace the viewer by a new one. It returns the next URL.
func (v *shapedViewer) injectFault(link string) string {
	draw := v.faults.IntN(12)
	if draw > 2 {
		return link
	}
	v.trace = append(v.trace, []string{"the server has restarted", "the server has crashed", "another viewer has joined instead"}[draw])
	v.f.sendRequest(http.MethodDelete, link)
	switch v.replayedUntil = (time.Time{}); draw {
	case 0:
		_, signed, _ := strings.Cut(link, "token=")
		if claims, _ := v.f.servers["a"].options.Signer.VerifyToken(signed, time.Now()); claims.TransferBytes == 0 {
			v.owedNumber = 0 // TestSlowViewerWhoseOnlyMeasurementIsLostIsRefusedInTime has this case.
		}
		return link
	case 1: // Promise 4 bounds the time to resume only for the client package.
		time.Sleep(time.Duration(v.faults.Int64N(int64(12 * time.Second))))
	case 2:
		link, v.lastNumber = shapedJoinURL, 0
	}
	v.owedNumber = 0
	return replaceServer(link, string(drawServer(v.faults)))
}

func (v *shapedViewer) watchStream(ctx context.Context) {
	defer v.transport.CloseIdleConnections()
	var report api.TransferReport
	for url := shapedJoinURL; ctx.Err() == nil && !v.f.t.Failed(); {
		requestContext, cancel := context.WithCancel(v.f.t.Context())
		request, _ := http.NewRequestWithContext(requestContext, http.MethodGet, url, nil)
		if v.kind == measuringClient {
			request.Header.Set(api.HeaderTransfer, api.FormatTransferReport(report))
		}
		response, err := v.transport.RoundTrip(request)
		if err != nil {
			v.reportFailure("request failed: %v", err)
			cancel()
			return
		}
		v.trace = append(v.trace, fmt.Sprintf("%s %.8s %d segment %q, gap %q, timeout %q", time.Now().Format("04:05.000"), url, response.StatusCode,
			response.Header.Get(api.HeaderSegment), response.Header.Get(api.HeaderGap), response.Header.Get(api.HeaderBodyTimeout)))
		v.checkLag()
		link := getLink(response.Header)
		switch {
		case response.StatusCode == http.StatusNoContent || (response.StatusCode == http.StatusOK && v.readBody(response, cancel, &report)):
			if url = link; v.faults != nil {
				url = v.injectFault(link)
			}
		case response.StatusCode == http.StatusTemporaryRedirect:
			if url = response.Header.Get("Location"); url == replaceServer(url, request.Host) {
				v.reportFailure("a redirect to the same server")
			}
			if response.Header.Get(api.HeaderRedirectReason) == api.RedirectReasonMove {
				v.owedNumber = 0
			}
		case v.isAdequate:
			v.reportFailure("an adequate link is reset or refused")
		case response.StatusCode == http.StatusServiceUnavailable:
			problem, _ := io.ReadAll(response.Body) // A test that needs it fails without it.
			v.trace = append(v.trace, string(problem))
			v.owedNumber, v.hasMarker, v.replayedUntil, report = 0, false, time.Time{}, api.TransferReport{}
			if time.Sleep(time.Second); v.faults != nil {
				url = replaceServer(url, string(drawServer(v.faults)))
			}
		default:
			v.replayedUntil = time.Time{}
			if v.kind == tokenKeepingClient || v.kind == measuringClient {
				url = regexp.MustCompile(`after=\d+`).ReplaceAllString(link, fmt.Sprint("after=", v.lastNumber))
			}
			if v.kind == plainClient || v.kind == tokenKeepingClient { // The hops keep a former server from forwarding the viewer.
				url = strings.Replace(replaceServer(url, map[string]string{"a": "b", "b": "c", "c": "a"}[request.Host]), "?", "?hops=3&", 1)
			}
		}
		response.Body.Close()
		cancel()
	}
}

func (v *shapedViewer) readBody(response *http.Response, abandon func(), report *api.TransferReport) (isComplete bool) {
	number, _ := strconv.ParseUint(response.Header.Get(api.HeaderSegment), 10, 64)
	var expectedGap string
	if v.lastNumber > 0 && number > v.lastNumber+1 {
		expectedGap = fmt.Sprintf("%d-%d", v.lastNumber+1, number-1)
	}
	if gap := response.Header.Get(api.HeaderGap); number <= v.lastNumber || gap != expectedGap || (v.mustNotSkip && gap != "") {
		v.reportFailure("segment %d with gap %q follows segment %d", number, gap, v.lastNumber)
	}
	if v.checkSkip(number); v.owedNumber == 0 {
		v.owedNumber, v.hasMarker = number+1, v.lastNumber == 0 || expectedGap != "" // A join counts as a marker.
	} else if !v.hasMarker && number > v.owedNumber { // A marker counts only if its own body, or a refusal, follows.
		v.owedNumber, v.hasMarker = number, true
	}
	if v.kind == measuringClient {
		timeout, _ := time.ParseDuration(response.Header.Get(api.HeaderBodyTimeout) + "ms")
		defer time.AfterFunc(timeout, abandon).Stop()
	}
	startedAt := time.Now()
	size, err := io.Copy(io.Discard, response.Body)
	if *report = (api.TransferReport{Time: time.Since(startedAt), Size: int(size)}); err != nil {
		return false
	}
	v.checkLag()
	v.lastNumber, v.owedNumber, v.hasMarker, v.deliveredAt = number, number+1, false, time.Now()
	v.deliveryCount++
	return true
}

// runStallingBroadcast saves segments in real time, except for stalls of up to 15 s, whose backlog
// follows at the rate of a fast uplink.
func (f *fixture) runStallingBroadcast(ctx context.Context, random *rand.Rand) {
	for dueAt := time.Now(); ctx.Err() == nil; {
		if random.IntN(10) == 0 && time.Since(dueAt) < segmentDuration {
			timing.SleepFor(ctx, time.Duration(random.Int64N(int64(15*time.Second))))
		}
		dueAt = dueAt.Add(segmentDuration)
		time.Sleep(max(time.Until(dueAt), 130*time.Millisecond))
		f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize*(80+random.IntN(21))/100)
	}
}

func TestViewersOnShapedLinksMeetEveryDeadline(t *testing.T) {
	for seed := range uint64(*scheduleCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runScenarioWithCapacity(t, 1000*shapedBitrateBps, func(t *testing.T, f *fixture) {
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
				defer cancel()
				f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize)
				network, slowsDownAt := f.startNetwork(), time.Now().Add(31*time.Second)
				var viewers sync.WaitGroup
				for index, ratios := range [][2]float64{{.15, .15}, {.3, .3}, {.38, .38}, {.5, .5}, {.7, .7}, {.85, .85}, {.95, .95}, {1.02, 1.02}, {1.2, 1.2}, {16, 16}, {16, .2}, {.1, .1}} {
					for kind := range clientKindCount {
						viewer := &shapedViewer{f: f, kind: kind, isAdequate: ratios[1] > 1, mustNotSkip: ratios[1] > 10, trace: []string{fmt.Sprint("link ", ratios)}}
						viewer.getRateBps = func() int64 {
							if time.Now().Before(slowsDownAt) {
								return int64(ratios[0] * shapedBitrateBps)
							}
							return int64(ratios[1] * shapedBitrateBps)
						}
						viewer.transport = network.newTransport(byte(index*int(clientKindCount)+int(kind)), viewer.getRateBps)
						viewers.Go(func() {
							if viewer.watchStream(ctx); ratios[1] >= .5 && viewer.deliveryCount < 8 && !t.Failed() {
								viewer.reportFailure("%d deliveries, expected at least 8", viewer.deliveryCount)
							}
						})
					}
				}
				f.runStallingBroadcast(ctx, rand.New(rand.NewPCG(seed, 0)))
				viewers.Wait()
				time.Sleep(time.Second) // The links finish their last packets.
			})
		})
	}
}

// TestStockViewersMeetEveryDeadline varies the links, segment sizes, stalls, egress queues, moves and faults.
func TestStockViewersMeetEveryDeadline(t *testing.T) {
	for seed := range uint64(max(*scheduleCount, 30)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const capacityBps = 100 * shapedBitrateBps
			runScenarioWithCapacity(t, capacityBps, func(t *testing.T, f *fixture) {
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
				defer cancel()
				random, duration, hasQueues := rand.New(rand.NewPCG(seed, 0)), time.Second<<(seed%3), seed%2 == 1
				saveSegment := func() {
					f.saveSegmentOfSize(shapedStream, shapedBitrateBps, duration, int(duration.Seconds()*shapedBitrateBps/8*(0.8+random.Float64()/5)))
				}
				saveSegment()
				network := f.startNetwork()
				var viewers sync.WaitGroup
				for index, ratio := range []float64{0.02, 0.1, 0.15, 0.19, 0.3, 0.35, 0.4, 0.5, 0.6, 0.7, 0.8, 1.2, 50} {
					viewer := &shapedViewer{
						f: f, isAdequate: ratio >= max(1, duration.Seconds()/2), trace: []string{fmt.Sprint("link ", ratio)},
						getRateBps: func() int64 { return int64(ratio * shapedBitrateBps) }, faults: rand.New(rand.NewPCG(seed, uint64(index+1))),
					}
					viewer.transport = network.newTransport(byte(index), viewer.getRateBps)
					viewers.Go(func() { viewer.watchStream(ctx) })
				}
				for timing.SleepFor(ctx, duration) {
					if random.IntN(15) == 0 {
						time.Sleep(time.Duration(random.Int64N(int64(40 * time.Second))))
					}
					if scheduler := f.servers[drawServer(random)].options.Scheduler; hasQueues && scheduler.GetBacklog() < time.Second {
						scheduler.ChargeBytes(random.IntN(6 * capacityBps / 8))
					}
					saveSegment()
					f.setRouteTarget(drawServer(random))
					f.servers[drawServer(random)].options.Hub.SetDraining(shapedStream, random.IntN(5) == 0)
				}
				viewers.Wait()
				time.Sleep(time.Second) // The links finish their last packets.
			})
		})
	}
}

func TestHostileViewersDoNotDelayAFastOne(t *testing.T) {
	measureLag := func(hostileCount int) (lag time.Duration) {
		runScenarioWithCapacity(t, 4000*shapedBitrateBps, func(t *testing.T, f *fixture) {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
			defer cancel()
			f.saveSegmentOfSize(shapedStream, shapedBitrateBps, segmentDuration, shapedSegmentSize)
			network := f.startNetwork()
			var viewers sync.WaitGroup
			for index := range hostileCount {
				transport := network.newTransport(byte(index+1), func() int64 { return shapedBitrateBps * 95 / 100 })
				viewers.Go(func() { runHostileViewer(ctx, transport, index%4) })
			}
			fast := &shapedViewer{f: f, isAdequate: true, mustNotSkip: true, trace: []string{"fast link"}}
			fast.getRateBps = func() int64 { return 16 * shapedBitrateBps }
			fast.transport = network.newTransport(0, fast.getRateBps)
			viewers.Go(func() { fast.watchStream(ctx) })
			f.runStallingBroadcast(ctx, rand.New(rand.NewPCG(1, 0)))
			viewers.Wait()
			time.Sleep(timeouts.FreshnessBound) // The links finish their last packets.
			lag = fast.maxLag
		})
		return lag
	}
	if alone, disturbed := measureLag(0), measureLag(20); alone == 0 || disturbed > alone+20*time.Millisecond {
		t.Errorf("longest lag = %v with hostile viewers, expected about the %v without them", disturbed, alone)
	}
}

// runHostileViewer is slow. With behavior 1 it also reads no body, with 2 it claims segments that it
// lacks, and with 3 it reports a false transfer time.
func runHostileViewer(ctx context.Context, transport *http.Transport, behavior int) {
	defer transport.CloseIdleConnections()
	for url := shapedJoinURL; timing.SleepFor(ctx, 10*time.Millisecond); {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if behavior == 3 {
			request.Header.Set(api.HeaderTransfer, api.FormatTransferReport(api.TransferReport{Time: 4900 * time.Millisecond, Size: shapedSegmentSize}))
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			continue
		}
		if response.StatusCode < http.StatusMultipleChoices {
			url = getLink(response.Header)
		}
		if behavior == 2 {
			url = regexp.MustCompile(`after=\d+`).ReplaceAllString(url, "after=999999")
		}
		if behavior != 1 { // The end of ctx closes an unread body.
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
}

func TestSuspensionDropsViewersOnlyIfNoProofFollows(t *testing.T) {
	for isPartitioned, expected := range map[bool]int{false: http.StatusNoContent, true: http.StatusServiceUnavailable} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.servers["a"].isPartitioned.Store(isPartitioned)
			f.servers["a"].resumeMachine(7 * time.Minute)
			if elapsed := f.expectStatus(link, expected).elapsed; isPartitioned && elapsed > time.Second {
				t.Errorf("the refusal took %v, expected at most 1s", elapsed)
			}
		})
	}
}

func TestHoldThatEndsJustAfterASuspensionWaitsForTheProof(t *testing.T) {
	for isPartitioned, expected := range map[bool]int{false: http.StatusNoContent, true: http.StatusServiceUnavailable} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.setRouteTarget("b")
			time.Sleep(timeouts.ProofInterval / 2) // The hold ends 150 ms before a proof.
			time.AfterFunc(timeouts.HoldTime-time.Millisecond, func() {
				f.servers["a"].isPartitioned.Store(isPartitioned)
				f.servers["a"].resumeMachine(7 * time.Minute)
			})
			if elapsed := f.expectStatus(link, expected).elapsed; elapsed > timeouts.HeaderDeadline {
				t.Errorf("status %d after %v, expected at most %v", expected, elapsed, timeouts.HeaderDeadline)
			}
		})
	}
}

func TestSegmentFromJustBeforeASuspensionIsNotSkipped(t *testing.T) {
	for earlierCount, expectedGap := range map[int]string{1: "", 2: "2-3"} {
		runScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			for range earlierCount {
				f.saveSegment(testStream, testBitrateBps)
			}
			f.servers["a"].resumeMachine(7 * time.Minute)
			time.Sleep(time.Second)
			f.saveSegment(testStream, testBitrateBps)
			if actual := f.expectStatus(link, http.StatusOK).Header().Get(api.HeaderGap); actual != expectedGap {
				t.Errorf("gap after %d segments before the suspension = %q, expected %q", earlierCount, actual, expectedGap)
			}
		})
	}
}
