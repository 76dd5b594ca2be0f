// Package peerraid runs raids on real TCP against Bitlark and against HAProxy over nginx
// caches, on the same kernel-shaped server links.
package peerraid

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/hedgeddial"
)

const (
	segmentDuration = 2 * time.Second
	// Background viewers join during rampDuration, which starts after two segments.
	rampStart    = 2 * segmentDuration
	rampDuration = 8 * time.Second
	raidStart    = rampStart + rampDuration + 2*segmentDuration
	// A raid's viewers stay for stayDuration after its last arrival, and the next raid follows after gapDuration.
	stayDuration = 2 * segmentDuration
	gapDuration  = segmentDuration
	// tailDuration follows the last arrival. A join that outlasts it counts as never served.
	tailDuration = 8 * time.Second
	zipfExponent = 1.1
	stopTimeout  = time.Second
)

// Options describes the fleet and the raid.
type Options struct {
	// Access.Entry and Access.HLSShare apply to Bitlark only.
	workload.Access `embed:""`

	Servers           int           `help:"Servers, or nginx caches." default:"8"`
	ServerMbps        int64         `help:"Payload rate of each server's link." default:"400"`
	ClientMbps        float64       `help:"Payload rate of each viewer's link." default:"100"`
	SegmentBytes      int           `help:"Size of a 2 s segment." default:"1500000"`
	Streams           int           `help:"Background streams." default:"12"`
	Viewers           int           `help:"Background viewers, spread over the streams by a Zipf law." default:"240"`
	RaidViewers       int           `help:"Viewers that join one more stream, which had none." default:"160"`
	RaidDuration      time.Duration `help:"Period over which they arrive." default:"10s"`
	LeaveAfterJoin    bool          `help:"A raid's viewers leave after their first segment, which measures many joins on idle links."`
	Raids             int           `help:"Consecutive raids, each on a new stream." default:"7"`
	CongestionControl string        `help:"Congestion control of all senders of both stacks. Default: Bitlark's servers choose theirs, and all others use CUBIC."`
	TSORTTLog         int           `name:"tso-rtt-log" help:"The net.ipv4.tcp_tso_rtt_log of both stacks, or 0 for bursts of 8 packets. Default: 14 for Bitlark, as deployed, and 0 for the peer." default:"14"`
	LossPercent       float64       `help:"Random loss of the packets to and from each viewer."`
}

func (o Options) validateOptions() error {
	if o.Servers < 2 || o.ServerMbps < 1 || o.SegmentBytes < linksim.MinBodyBytes || o.SegmentBytes > 16<<20 ||
		o.Streams < 2 || o.Viewers < 0 || o.RaidViewers < 1 || o.RaidDuration <= 0 || o.Raids < 1 {
		return fmt.Errorf("options are %+v, expected positive values, at least 2 servers and streams, and segments of 32 bytes to 16 MiB", o)
	}
	if !(o.LossPercent >= 0 && o.LossPercent < 100) {
		return fmt.Errorf("loss-percent is %v, expected at least 0 and less than 100", o.LossPercent)
	}
	return o.ValidateAccess()
}

// Result is the measurement of one run.
type Result struct {
	// RaidJoins is the time from each scheduled arrival to the last byte of the first segment.
	RaidJoins report.Histogram
	// Lags is the time from the end of a segment at the encoder to its last byte at a viewer, for
	// segments that follow the arrival, from the start of the raid.
	Lags report.Histogram
	// Transfers is the time from the headers of those segments to their last byte, plus the round trip of a request.
	Transfers report.Histogram
	// SkippedCount counts the segments that viewers missed between two that they received.
	SkippedCount int
	Forwarder    realnet.ForwarderStatistics

	joins []joinStages
}

// Stack is a delivery system under test.
type Stack interface {
	// startStack starts the processes, and returns when they accept requests.
	startStack(ctx context.Context, run *run) error
	// refreshEntries updates what new viewers know of the fleet.
	refreshEntries(ctx context.Context, run *run) error
	// publishStream makes each segment available at run.getSegmentTime, until ctx ends.
	publishStream(ctx context.Context, run *run, stream int) error
	// watchStream calls deliver with each segment of one viewer, until ctx ends.
	watchStream(ctx context.Context, run *run, stream int, transport http.RoundTripper, deliver func(body []byte) error) error
}

type run struct {
	Options
	directory string
	network   *realnet.Network
	// front is an unshaped host for everything but the servers.
	front     *realnet.Host
	servers   []*realnet.Host
	processes []*subprocess.Process
	// identity is nil for plain HTTP.
	identity *labtls.Identity

	startedAt time.Time
	phases    []time.Duration // By stream. The streams of the raids come last.

	mu     sync.Mutex // Guards result.
	result *Result
}

// RunRaid measures stack once. The seed determines the arrivals. directory receives the
// configuration, data and logs.
func RunRaid(ctx context.Context, options Options, stack Stack, seed uint64, directory string) (*Result, error) {
	if err := options.validateOptions(); err != nil {
		return nil, err
	}
	network, err := realnet.NewNetwork(realnet.Options{
		RoundTrip: linksim.ClientRoundTrip, ClientRateBps: int64(options.ClientMbps * 1e6),
		CongestionControl: options.CongestionControl, BurstPackets: realnet.MaxBurstPackets, TSORTTLog: options.TSORTTLog,
		InitialWindow: options.InitialWindow, LossShare: options.LossPercent / 100,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &run{Options: options, directory: directory, network: network, result: new(Result)}
	defer func() {
		subprocess.StopProcesses(stopTimeout, r.processes...)
		r.result.Forwarder = network.Close()
	}()
	if options.UsesTLS() {
		if r.identity, err = labtls.DeriveIdentity(directory); err != nil {
			return nil, err
		}
	}
	if r.front, err = r.addHost(0); err != nil {
		return nil, err
	}
	for range options.Servers {
		server, err := r.addHost(options.ServerMbps * 1e6)
		if err != nil {
			return nil, err
		}
		r.servers = append(r.servers, server)
	}
	if err := stack.startStack(ctx, r); err != nil {
		return nil, err
	}
	return r.result, r.driveLoad(ctx, stack, rand.New(rand.NewPCG(seed, 0)))
}

func (r *run) driveLoad(parent context.Context, stack Stack, random *rand.Rand) error {
	for range r.Streams + r.Raids {
		r.phases = append(r.phases, time.Duration(random.Int64N(int64(segmentDuration))))
	}
	r.startedAt = time.Now()
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	errFinished := errors.New("run has finished")
	timer := time.AfterFunc(r.computeRaidStart(len(r.phases)-1)+r.RaidDuration+tailDuration, func() { cancel(errFinished) })
	defer timer.Stop()

	// The first failure ends the run. Errors after its end come from the cancellation.
	var clients sync.WaitGroup
	for stream := range r.phases {
		clients.Go(func() {
			ctx, stop := context.WithDeadline(ctx, r.computeLeaveTime(stream).Add(stayDuration))
			defer stop()
			if err := stack.publishStream(ctx, r, stream); ctx.Err() == nil {
				cancel(err)
			}
		})
	}
	startViewer := func(stream int, start, duration time.Duration) {
		arriveAt := r.startedAt.Add(start + time.Duration(random.Int64N(int64(duration))))
		clients.Go(func() {
			if err := r.runViewer(ctx, stack, stream, arriveAt); err != nil {
				cancel(err)
			}
		})
	}
	popularity := rand.NewZipf(random, zipfExponent, 1, uint64(r.Streams-1))
	for range r.Viewers {
		startViewer(int(popularity.Uint64()), rampStart, rampDuration)
	}
	for index := range r.Raids * r.RaidViewers {
		stream := r.Streams + index/r.RaidViewers
		startViewer(stream, r.computeRaidStart(stream), r.RaidDuration)
	}
	// As after a long steady period, a raid's viewers know of the background load but not of the raid.
	for stream := r.Streams; stream < len(r.phases); stream++ {
		if timing.SleepFor(ctx, time.Until(r.startedAt.Add(r.computeRaidStart(stream)-time.Second))) {
			if err := stack.refreshEntries(ctx, r); err != nil {
				cancel(err)
			}
		}
	}
	<-ctx.Done()
	clients.Wait()
	if cause := context.Cause(ctx); !errors.Is(cause, errFinished) {
		return cause
	}
	return nil
}

func (r *run) runViewer(ctx context.Context, stack Stack, stream int, arriveAt time.Time) error {
	if !timing.SleepFor(ctx, time.Until(arriveAt)) {
		return ctx.Err()
	}
	// The viewers of every stack hedge their dials, as the Go client's default transport does.
	transport := realnet.NewTransport(func(ctx context.Context, address string) (net.Conn, error) {
		return hedgeddial.HedgeDial(ctx, func(ctx context.Context) (net.Conn, error) { return r.network.Clients.Dial(ctx, address) })
	}, r.identity)
	defer transport.CloseIdleConnections()
	isRaid, lastIndex := stream >= r.Streams, -1
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	timed := &timedTransport{Transport: transport}
	err := stack.watchStream(ctx, r, stream, timed, func(body []byte) error {
		now := time.Now()
		spec, isIntact := linksim.ParseBody(body)
		if !isIntact || int(spec.Series) != stream || int(spec.Index) <= lastIndex {
			return fmt.Errorf("viewer of stream %d received %+v after index %d, expected an intact later segment", stream, spec, lastIndex)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if lastIndex < 0 && isRaid {
			r.result.RaidJoins.RecordDuration(now.Sub(arriveAt), 1)
			r.result.joins = append(r.result.joins, timed.latest.Load().divideJoin(arriveAt, now))
			if time.AfterFunc(time.Until(r.computeLeaveTime(stream)), leave); r.LeaveAfterJoin {
				leave()
			}
		} else if encodedAt := r.getSegmentTime(stream, int(spec.Index)); lastIndex >= 0 && encodedAt.After(arriveAt) && now.Sub(r.startedAt) > raidStart {
			r.result.Lags.RecordDuration(now.Sub(encodedAt), 1)
			r.result.Transfers.RecordDuration(now.Sub(timed.latest.Load().respondedAt)+linksim.ClientRoundTrip, 1)
		}
		if lastIndex >= 0 {
			r.result.SkippedCount += int(spec.Index) - lastIndex - 1
		}
		lastIndex = int(spec.Index)
		return nil
	})
	if lastIndex < 0 && isRaid {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.result.RaidJoins.RecordInfinite()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// computeRaidStart returns the time from startedAt to the raid on stream.
func (r *run) computeRaidStart(stream int) time.Duration {
	return raidStart + time.Duration(max(stream-r.Streams, 0))*(r.RaidDuration+stayDuration+gapDuration)
}

// computeLeaveTime returns when the served viewers of stream leave. For a background stream, that is after the run.
func (r *run) computeLeaveTime(stream int) time.Time {
	if stream < r.Streams {
		stream = len(r.phases)
	}
	return r.startedAt.Add(r.computeRaidStart(stream) + r.RaidDuration + stayDuration)
}

// getSegmentTime returns when the encoder finishes a segment. A stream begins raidStart before its raid.
func (r *run) getSegmentTime(stream, index int) time.Time {
	return r.startedAt.Add(r.computeRaidStart(stream) - raidStart + r.phases[stream] + time.Duration(index)*segmentDuration)
}

func (r *run) generateBody(stream, index int) []byte {
	return linksim.GenerateBody(linksim.BodySpec{Series: uint32(stream), Index: uint32(index), Bytes: r.SegmentBytes, FullBytes: r.SegmentBytes})
}
