package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/batchio"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// Config is the JSON value on a worker's standard input.
type Config struct {
	Spec       plan.Spec
	Index      int
	AdminToken string
	// ResultPath receives a result.Part.
	ResultPath string
	// HistoryPath, if not empty, receives every exchange as JSON lines.
	HistoryPath string
	Profile     *telemetry.Profile
}

type worker struct {
	config                           Config
	plan                             *plan.Plan
	scenario                         *workload.Scenario
	clock                            plan.Clock
	shards                           []plan.Shards
	directories, priorityDirectories plan.DirectoryLists
	// rampConnections carries the lookups of the initial viewers during their ramp, which halves its handshakes.
	rampConnections *wire.SharedConnections
	emulator        *linksim.Emulator
	identity        *labtls.Identity // Nil for plain HTTP.
	entryLists      []entryListCache // Indexed by region.
	recorder        *history.Recorder
	signer          *token.Signer
	meter           *meter
	logger          *slog.Logger
	// clients owns the goroutine of each viewer, broadcaster, lookup and fetch.
	clients sync.WaitGroup
}

// Run reads a Config from input, and writes telemetry samples to output until the load has ended.
func Run(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) (err error) {
	w := &worker{logger: logger}
	if err := json.NewDecoder(input).Decode(&w.config); err != nil {
		return fmt.Errorf("decode worker configuration: %w", err)
	}
	if w.plan, err = plan.New(w.config.Spec); err != nil {
		return err
	}
	poller, err := batchio.StartPoller(w.plan.ReadInterval)
	if err != nil {
		return err
	}
	defer poller.Close()
	if w.emulator, err = linksim.New(linksim.Options{RoundTrips: w.plan.BuildRoundTrips(), BatchInterval: w.plan.ReadInterval, DialSocket: shareRefusals(poller.Dial)}); err != nil {
		return err
	}
	if w.plan.Access.UsesTLS() {
		if w.identity, err = labtls.DeriveIdentity(w.config.AdminToken); err != nil {
			return err
		}
	}
	if w.signer, err = token.NewClusterSigner(credentials.Secrets{[]byte(w.config.AdminToken)}); err != nil {
		return err
	}
	w.scenario, w.clock, w.directories = w.plan.Scenario, w.plan.NewClock(), w.plan.BuildDirectoryLists(plan.PortPublic)
	w.priorityDirectories = w.plan.BuildDirectoryLists(plan.PortPriority)
	w.meter, w.entryLists = newMeter(w.plan, w.plan.GetWorkerHost(w.config.Index), logger), make([]entryListCache, len(w.scenario.Regions))
	recorderOptions := history.Options{Now: w.clock.GetTime}
	if w.config.HistoryPath != "" {
		file, createErr := os.Create(w.config.HistoryPath)
		if createErr != nil {
			return fmt.Errorf("create history log: %w", createErr)
		}
		defer func() { err = errors.Join(err, w.recorder.FlushLog(), file.Close()) }()
		recorderOptions.Log = file
	}
	w.recorder = history.NewRecorder(recorderOptions)

	samplingContext, stopSampling := context.WithCancel(ctx)
	var sampling errgroup.Group
	sampling.Go(func() error { return telemetry.SendSamples(samplingContext, output, w.completeSample) })
	w.runClients(ctx)
	stopSampling()
	if err := cmp.Or(sampling.Wait(), ctx.Err()); err != nil {
		return err
	}
	return w.writeResult()
}

func (w *worker) completeSample(sample *telemetry.Sample) error {
	w.meter.completeSample(sample)
	sample.Counters.SetWriteCounts(w.emulator)
	for clause, count := range w.recorder.TakeSuspectCounts() {
		sample.Symptoms.Suspects.AddCount(string(clause), count)
	}
	return nil
}

func (w *worker) runClients(ctx context.Context) {
	var viewers []workload.Viewer
	w.shards, viewers = w.plan.AssignViewers(w.config.Index)
	viewerCounts := make(map[workload.Origin]int)
	for _, viewer := range viewers {
		viewerCounts[viewer.Origin]++
	}
	clientCount := viewerCounts[workload.OriginInitial] + viewerCounts[workload.OriginRaid]
	if w.plan.IsArrivalWorker(w.config.Index) {
		clientCount = len(viewers)
	}
	if w.config.Profile != nil {
		w.clients.Go(func() { w.config.Profile.RecordOrLog(ctx, w.logger) })
	}
	w.clients.Go(func() {
		w.plan.FollowRoundTrips(ctx, w.clock, func(roundTrips plan.RoundTrips) { roundTrips.ApplyTo(w.emulator) })
	})
	fetcher := &fetcher{worker: w, ctx: ctx}
	for stream, shard := range w.shards {
		if shard.GetHome() == w.config.Index {
			w.clients.Go(func() { w.runBroadcaster(ctx, stream, fetcher) })
			clientCount++
		}
	}
	w.clients.Go(func() { w.tuneRuntime(ctx, clientCount) })
	if w.plan.Access.EntersAtServers() {
		for region := range w.scenario.Regions {
			w.clients.Go(func() { w.refreshEntryLists(ctx, region) })
		}
	}
	for _, event := range w.scenario.Events {
		if event.Notice > 0 && w.config.Index == 0 {
			w.clients.Go(func() { w.announceRaid(ctx, event) })
		}
		if event.Type == workload.EventLookups && !w.isJoinWorker() {
			w.clients.Go(func() { w.sendLookups(ctx, event) })
		}
	}
	w.openRampConnections(ctx, viewerCounts[workload.OriginInitial])
	w.dispatchViewers(ctx, viewers)
	w.clients.Wait()
}

// dispatchViewers starts each viewer at its scheduled time, whatever has become of earlier ones.
func (w *worker) dispatchViewers(ctx context.Context, viewers []workload.Viewer) {
	timeline := w.plan.Timeline
	for index := range viewers {
		if viewer := &viewers[index]; viewer.Origin == workload.OriginInitial {
			viewer.JoinAt = plan.SpreadEvenly(viewer.Index, timeline.ViewerRampStart, timeline.ViewerRampEnd)
		}
	}
	slices.SortFunc(viewers, func(a, b workload.Viewer) int { return cmp.Compare(a.JoinAt, b.JoinAt) })
	for _, viewer := range viewers {
		if !w.clock.SleepUntil(ctx, viewer.JoinAt) {
			return
		}
		w.clients.Go(func() { w.runViewer(ctx, viewer) })
	}
}

// newDialer returns the dialer of a client in region whose link has rateBps at full size.
func (w *worker) newDialer(region int, rateBps int64) wire.DialFunc {
	endpoint := linksim.Endpoint{Kind: linksim.KindClient, Region: region, RateBps: rateBps}
	return labtls.WrapDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return w.emulator.DialAs(ctx, endpoint, address)
	}, w.identity)
}

// newPooledTransport returns a transport for concurrent requests of a reference client in region.
func (w *worker) newPooledTransport(region int) *http.Transport {
	return wire.NewPooledTransport(w.newDialer(region, linksim.ReferenceRateBps))
}

func (w *worker) writeResult() error {
	localStreams := make(map[string]bool)
	for stream, shard := range w.shards {
		isLocal := shard.IsOnlyWorker(w.config.Index) && !w.scenario.Streams[stream].Selected
		localStreams[w.scenario.Streams[stream].Name] = isLocal
	}
	var summary bytes.Buffer
	if err := w.recorder.WriteSummary(&summary, func(stream string) bool { return localStreams[stream] }); err != nil {
		return fmt.Errorf("summarize history: %w", err)
	}
	part := result.Part{Spec: w.config.Spec, Client: w.meter.figures, History: summary.Bytes()}
	return part.WriteFile(w.config.ResultPath)
}
