package load

import (
	"context"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/timing"
)

const maxConcurrentDials = 64

// run is the state that the clients of one measurement share.
type run struct {
	spec           *Spec
	buffers        *sync.Pool
	checksums      []uint32      // By stream index.
	firstChecksums sync.Map      // By path, if the server makes the segments.
	signer         *token.Signer // nil without Spec.SecretFile.

	mu        sync.Mutex // Guards the fields below.
	totals    Result
	latencies *hdrhistogram.Histogram
}

// MeasureServer connects every client, applies the load and returns the figures of the period
// after the warm-up. Any failed request or wrong body is an error.
func MeasureServer(ctx context.Context, spec Spec) (Result, error) {
	r := &run{spec: &spec, buffers: newBufferPool(), latencies: hdrhistogram.New(1, time.Minute.Microseconds(), 3)}
	for index := range spec.StreamCount {
		r.checksums = append(r.checksums, updateChecksum(0, NewBody(index, max(spec.SegmentBytes, stampSize))[stampSize:]))
	}
	if spec.SecretFile != "" {
		secrets, err := config.ReadSecretFile("secret-file", spec.SecretFile)
		if err != nil {
			return Result{}, err
		}
		if r.signer, err = token.NewClusterSigner(secrets); err != nil {
			return Result{}, err
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	clients, err := r.connectClients(ctx)
	if err != nil {
		return Result{}, fmt.Errorf("connect to %s: %w", spec.Address, err)
	}
	origin := time.Now()
	for index, c := range clients {
		running.Go(func() {
			if index >= spec.ConnectionCount {
				stop(r.repeatWindowFetches(c))
				return
			}
			stop(r.repeatCycles(ctx, c, origin.Add(spec.Interval*time.Duration(index)/time.Duration(spec.ConnectionCount))))
		})
	}
	if err := sleepUntil(ctx, origin.Add(spec.Warmup)); err != nil {
		return Result{}, err
	}
	return r.measurePeriod(ctx)
}

func (r *run) connectClients(ctx context.Context) ([]*client, error) {
	clients := make([]*client, r.spec.ConnectionCount+r.spec.WindowConnectionCount)
	var dials errgroup.Group
	dials.SetLimit(maxConcurrentDials)
	for index := range clients {
		dials.Go(func() error {
			connected, err := dialServer(ctx, r.spec, r.buffers)
			if err == nil && r.spec.TLS { // The handshakes of all clients can take over 10 s.
				err = connected.sendFirstRequest(r.spec.Address)
			}
			streamIndex := index % r.spec.StreamCount
			if r.spec.StreamIndexes != nil {
				streamIndex = r.spec.StreamIndexes[index]
			}
			target := &url.URL{Host: r.spec.Address}
			target.Path, target.RawQuery, _ = strings.Cut(fmt.Sprintf(r.spec.PathFormat, FormatStreamName(streamIndex)), "?")
			clients[index] = &client{connection: connected, run: r, streamIndex: streamIndex, target: target}
			return err
		})
	}
	return clients, dials.Wait()
}

func (r *run) repeatCycles(ctx context.Context, c *client, scheduledAt time.Time) error {
	runCycle := c.selectCycle()
	for {
		if err := sleepUntil(ctx, scheduledAt); err != nil {
			return err
		}
		done, err := runCycle()
		if err != nil {
			return fmt.Errorf("stream %s: %w", FormatStreamName(c.streamIndex), err)
		}
		now := time.Now()
		if done.startedAt.IsZero() {
			done.startedAt = scheduledAt
		}
		r.recordCycle(done, now.Sub(done.startedAt))
		scheduledAt = scheduledAt.Add(r.spec.Interval)
		if r.spec.Interval == 0 || r.spec.Protocol == ProtocolLive || r.spec.Protocol == ProtocolLowLatencyHLS {
			scheduledAt = now
		}
	}
}

func (r *run) recordCycle(done cycle, latency time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.totals.CycleCount++
	r.totals.BodyBytes += int64(done.bodyBytes)
	if done.isStreamed {
		r.totals.StreamedCount++
	}
	if done.hasGap {
		r.totals.GapCount++
	}
	_ = r.latencies.RecordValue(min(latency, time.Minute).Microseconds()) // The value is in range.
}

func (r *run) repeatWindowFetches(c *client) error {
	for {
		done, err := c.fetchFromWindow()
		if err != nil {
			return fmt.Errorf("window fetch: %w", err)
		}
		r.mu.Lock()
		r.totals.WindowBytes += int64(done.bodyBytes)
		r.mu.Unlock()
	}
}

// takeTotals returns the figures since its last call.
func (r *run) takeTotals() Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	totals := r.totals
	totals.P99Milliseconds = float64(r.latencies.ValueAtQuantile(99)) / 1000
	r.totals = Result{}
	r.latencies.Reset()
	return totals
}

func (r *run) measurePeriod(ctx context.Context) (Result, error) {
	idleBefore, err := readIdleSeconds(r.spec.ServerCores)
	if err != nil {
		return Result{}, err
	}
	startedAt, packetsBefore := time.Now(), countSentPackets()
	r.takeTotals()
	var burst BurstResult
	if r.spec.BurstFactor > 0 {
		err = r.measureBurst(ctx, &burst)
	} else {
		err = sleepUntil(ctx, startedAt.Add(r.spec.Duration))
	}
	if err != nil {
		return Result{}, err
	}
	result := r.takeTotals()
	result.Burst, result.SentPacketCount = burst, countSentPackets()-packetsBefore
	result.Seconds = time.Since(startedAt).Seconds()
	idleAfter, err := readIdleSeconds(r.spec.ServerCores)
	if err != nil {
		return Result{}, err
	}
	result.BusyCores = float64(len(r.spec.ServerCores)) - (idleAfter-idleBefore)/result.Seconds
	result.ResidentBytes, err = readPeakResidentBytes(r.spec.ServerPID)
	return result, err
}

// countSentPackets returns 0 in a network namespace without ClientDevice.
func countSentPackets() int64 {
	self, _ := procfs.Self() // readIdleSeconds reports a missing /proc.
	devices, _ := self.NetDev()
	return int64(devices[ClientDevice].TxPackets)
}

// readPeakResidentBytes adds up the process group of leaderPID.
func readPeakResidentBytes(leaderPID int) (total int64, err error) {
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		// Both reads fail for a process that has just exited.
		if stat, err := process.Stat(); err == nil && stat.PGRP == leaderPID {
			status, _ := process.NewStatus()
			total += int64(status.VmHWM)
		}
	}
	return total, err
}

// readIdleSeconds returns the idle time of cores. The kernel measures it exactly, whereas it
// samples busy time at ticks and charges no process for interrupts.
func readIdleSeconds(cores []int) (seconds float64, err error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fileSystem.Stat()
	for _, core := range cores {
		seconds += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return seconds, err
}

func sleepUntil(ctx context.Context, wakeAt time.Time) error {
	if delay := time.Until(wakeAt); delay > 0 && !timing.SleepFor(ctx, delay) {
		return context.Cause(ctx)
	}
	return nil
}
