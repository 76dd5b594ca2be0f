package realnet

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/congestion"
)

const (
	segmentBytes = 1_500_000
	// pathDuration has four of BBR's probes of the round trip.
	pathDuration = 44 * time.Second
)

// pathScenario is senderCount connections that each fetch a segment in every interval.
type pathScenario struct {
	name        string
	options     Options
	senderCount int
	interval    time.Duration
	// hasCompetitor adds a CUBIC download without an end to the link.
	hasCompetitor bool
}

func listPathScenarios() (scenarios []pathScenario) {
	const ms, cadence = time.Millisecond, 2 * time.Second
	for _, lossPercent := range []float64{0, 0.1, 1} {
		scenarios = append(scenarios,
			pathScenario{fmt.Sprint("fast/loss=", lossPercent), Options{RoundTrip: 20 * ms, ClientRateBps: 100e6, LossShare: lossPercent / 100}, 12, cadence, false},
			pathScenario{fmt.Sprint("slow/loss=", lossPercent), Options{RoundTrip: 60 * ms, ClientRateBps: 20e6, LossShare: lossPercent / 100}, 12, cadence, false})
	}
	for _, lossPercent := range []float64{0, 0.001, 0.01, 0.1} {
		scenarios = append(scenarios, pathScenario{fmt.Sprint("backbone/loss=", lossPercent),
			Options{RoundTrip: 150 * ms, ClientRateBps: 1e9, LossShare: lossPercent / 100}, 4, cadence / 2, false})
	}
	return append(scenarios,
		pathScenario{"region", Options{RoundTrip: ms, ClientRateBps: 1e9}, 2, cadence / 8, false},
		pathScenario{"shallow/fast", Options{RoundTrip: 20 * ms, ClientRateBps: 100e6, ClientQueue: 5 * ms}, 12, cadence, false},
		pathScenario{"shallow/slow", Options{RoundTrip: 60 * ms, ClientRateBps: 20e6, ClientQueue: 15 * ms}, 12, cadence, false},
		pathScenario{"marginal", Options{RoundTrip: 60 * ms, ClientRateBps: 7.5e6}, 12, cadence, false},
		pathScenario{"shared/queue=20ms", Options{RoundTrip: 20 * ms, ClientRateBps: 20e6, ClientQueue: 20 * ms, SharesClientLink: true}, 1, cadence, true},
		pathScenario{"shared/queue=100ms", Options{RoundTrip: 20 * ms, ClientRateBps: 20e6, SharesClientLink: true}, 1, cadence, true},
		pathScenario{"shared/queue=400ms", Options{RoundTrip: 20 * ms, ClientRateBps: 20e6, ClientQueue: 400 * ms, SharesClientLink: true}, 1, cadence, true})
}

// BenchmarkCongestionControl reports the time from a request to the last byte of a segment, for the first and the later
// ones of a connection. It needs root. Run it with -benchtime 1x.
func BenchmarkCongestionControl(b *testing.B) {
	for _, scenario := range listPathScenarios() {
		for _, algorithm := range []string{"cubic", "bbr"} {
			b.Run(scenario.name+"/"+algorithm, func(b *testing.B) { measurePath(b, scenario, algorithm) })
		}
		for _, tsoRTTLog := range []int{KernelTSORTTLog, DeployedTSORTTLog} {
			scenario.options.TSORTTLog = tsoRTTLog
			b.Run(fmt.Sprint(scenario.name, "/tso-rtt-log=", tsoRTTLog), func(b *testing.B) { measurePath(b, scenario, "bbr") })
		}
	}
}

func measurePath(b *testing.B, scenario pathScenario, algorithm string) {
	scenario.options.BurstPackets, scenario.options.InitialWindow = MaxBurstPackets, map[string]int{"cubic": 32, "bbr": 64}[algorithm]
	if scenario.options.ClientRateBps < 100e6 {
		scenario.options.BurstPackets = 2 // A larger burst would take much of a short queue.
	}
	network, err := NewNetwork(scenario.options)
	requireSuccess(b, err)
	defer func() {
		statistics := network.Close()
		b.ReportMetric(statistics.ComputeLatePercent(), "late-%")
		b.ReportMetric(float64(statistics.DroppedPacketCount), "overflows")
	}()
	sender, err := network.AddHost(0)
	requireSuccess(b, err)
	requireSuccess(b, network.Clients.SetParameters(map[string]string{"ipv4/tcp_rmem": "4096 131072 16777216"}))
	ctx, cancel := context.WithTimeout(b.Context(), pathDuration)
	defer cancel()
	var clients sync.WaitGroup
	var competitorBytes atomic.Int64
	if scenario.hasCompetitor {
		socket := connectSender(ctx, b, network, sender, "cubic")
		_, err := socket.Write(make([]byte, 1000)) // More segments than the link can carry.
		requireSuccess(b, err)
		clients.Go(func() {
			byteCount, _ := io.Copy(io.Discard, socket) // It ends with ctx.
			competitorBytes.Store(byteCount)
		})
	}
	durations := make([][]time.Duration, scenario.senderCount)
	for index := range durations {
		socket := connectSender(ctx, b, network, sender, algorithm)
		startAt := time.Now().Add(time.Second + scenario.interval*time.Duration(index)/time.Duration(scenario.senderCount))
		clients.Go(func() { durations[index] = fetchSegments(ctx, socket, startAt, scenario.interval) })
	}
	clients.Wait()
	var first, later []time.Duration
	for _, connectionDurations := range durations {
		if len(connectionDurations) < 2 {
			b.Fatalf("a connection received %d segments, expected at least 2", len(connectionDurations))
		}
		first, later = append(first, connectionDurations[0]), append(later, connectionDurations[1:]...)
	}
	slices.Sort(first)
	slices.Sort(later)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(timing.GetQuantile(first, 0.5).Milliseconds()), "first-p50-ms")
	for _, percent := range []float64{50, 90, 99} {
		b.ReportMetric(float64(timing.GetQuantile(later, percent/100).Milliseconds()), fmt.Sprintf("later-p%v-ms", percent))
	}
	if scenario.hasCompetitor {
		b.ReportMetric(8*float64(competitorBytes.Load())/1e6/pathDuration.Seconds(), "competitor-Mbit/s")
	}
}

// connectSender returns a client's socket, on which sender answers each byte with a segment until ctx ends.
func connectSender(ctx context.Context, b *testing.B, network *Network, sender *Host, algorithm string) net.Conn {
	listener, err := sender.Listen(sender.FormatAddress(0))
	requireSuccess(b, err)
	defer listener.Close()
	requireSuccess(b, congestion.SetAlgorithm(listener.(syscall.Conn), algorithm))
	dialed, err := network.Clients.Dial(ctx, listener.Addr().String())
	requireSuccess(b, err)
	accepted, err := listener.Accept()
	requireSuccess(b, err)
	context.AfterFunc(ctx, func() { dialed.Close(); accepted.Close() })
	go func() {
		body := make([]byte, segmentBytes)
		for err := error(nil); err == nil; {
			if _, err = accepted.Read(body[:1]); err == nil {
				_, err = accepted.Write(body)
			}
		}
	}()
	return dialed
}

// fetchSegments returns the duration of each fetch that has completed. A late fetch postpones the next.
func fetchSegments(ctx context.Context, socket net.Conn, startAt time.Time, interval time.Duration) (durations []time.Duration) {
	body := make([]byte, segmentBytes)
	for ; timing.SleepFor(ctx, time.Until(startAt)); startAt = startAt.Add(interval) {
		requestedAt := time.Now()
		_, _ = socket.Write(body[:1]) // The read reports a failure.
		if _, err := io.ReadFull(socket, body); err != nil {
			break
		}
		durations = append(durations, time.Since(requestedAt))
	}
	return durations
}
