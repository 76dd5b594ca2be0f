// Package traffic runs broadcasters, viewers, HLS players and window fetches, and records their exchanges.
// Half are stock clients, written from the API documentation; the others use the client package.
package traffic

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

// Options sizes the load.
type Options struct {
	Seed            uint64
	Duration        time.Duration
	BitrateBps      int
	ViewerCount     int
	RaidViewerCount int
	// UploadRateRatio is the highest rate of the raided stream, as a share of its declared bitrate.
	UploadRateRatio float64
	// UploadStall delays every 20th upload of the raided stream, after which it sends its backlog at once.
	UploadStall time.Duration
}

// Load is one run of all clients against a cluster.
type Load struct {
	recorder
	options  Options
	streams  []*stream
	nodeURLs []string // Servers and directories.
	// transport is shared by broadcasters and fetches; each viewer has its own.
	transport *http.Transport
	// clients joins the goroutines that end with the run, and requests those that complete one request.
	clients, requests sync.WaitGroup
	loadEnded         <-chan struct{}
}

// NewLoad creates the streams' keys. Stream names are unique, so a cluster can be used for several runs.
func NewLoad(ctx context.Context, cluster *deployment.Cluster, options Options) (*Load, error) {
	load := &Load{recorder: recorder{cluster: cluster}, options: options, transport: &http.Transport{MaxIdleConnsPerHost: 8}}
	for _, node := range cluster.FilterNodes(func(node deployment.Node) bool { return node.Role != deployment.RoleMetadata }) {
		load.nodeURLs = append(load.nodeURLs, node.URL)
	}
	load.streams = []*stream{
		{profile: "raid", segmentDuration: 2 * time.Second},
		{profile: "steady", segmentDuration: 2 * time.Second, retriesForever: true},
		{profile: "short", segmentDuration: time.Second},
		{profile: "long", segmentDuration: 4 * time.Second},
		{profile: "restarting", segmentDuration: 2 * time.Second, broadcastLength: 12, idleTime: time.Second},
		{profile: "ended", segmentDuration: 2 * time.Second, broadcastLength: 12, idleTime: 330 * time.Second},
		{profile: "abandoned", segmentDuration: 2 * time.Second, broadcastLength: 15, idleTime: 100 * time.Second, omitsDelete: true},
	}
	suffix := "-" + strconv.FormatInt(time.Now().Unix(), 36)
	for index, stream := range load.streams {
		stream.name, stream.usesGoClient = stream.profile+suffix, (options.Seed+uint64(index))%2 == 1
		stream.interceptions = make(chan *InterceptedUpload)
		var err error
		if stream.key, err = cluster.RotateKey(ctx, stream.name); err != nil {
			return nil, err
		}
	}
	return load, nil
}

// ListContinuousStreams returns the names of the streams that broadcast for the whole run.
func (l *Load) ListContinuousStreams() []string {
	return l.listStreams(func(stream *stream) bool { return stream.broadcastLength == 0 })
}

func (l *Load) listStreams(isSelected func(*stream) bool) []string {
	var names []string
	for _, stream := range l.streams {
		if isSelected(stream) {
			names = append(names, stream.name)
		}
	}
	return names
}

// GetEndedStream returns the name of the stream whose window expires before its next broadcast.
func (l *Load) GetEndedStream() string {
	return l.streams[slices.IndexFunc(l.streams, func(stream *stream) bool { return stream.idleTime > windowDuration })].name
}

// RunClients generates the load for Options.Duration, then fetches every segment that is still in the window.
func (l *Load) RunClients(ctx context.Context) *history.History {
	l.startTime = time.Now()
	loadContext, cancel := context.WithTimeout(ctx, l.options.Duration)
	defer cancel()
	l.loadEnded = loadContext.Done()
	for index, stream := range l.streams {
		l.clients.Go(func() { l.runBroadcaster(loadContext, stream) })
		l.clients.Go(func() { l.runRandomFetches(loadContext, stream) })
		for _, region := range l.listRegions() {
			l.clients.Go(func() { l.runHLSPlayers(loadContext, fmt.Sprintf("player-%d-%s", index, region), stream, region) })
		}
	}
	for index := range l.options.ViewerCount {
		l.clients.Go(func() { l.runViewerSessions(loadContext, index) })
	}
	for index := range switcherCount {
		l.clients.Go(func() { l.runSwitcherSessions(loadContext, index) })
	}
	l.clients.Go(func() { l.runRaids(loadContext) })
	maxTimerDelay := measureTimerDelay(loadContext)
	l.clients.Wait()
	l.requests.Wait()
	l.fetchWindows(ctx)
	return &history.History{StartTime: l.startTime, MaxTimerDelay: maxTimerDelay, Exchanges: l.listExchanges()}
}

// runViewerSessions runs one background viewer after another. One in three has a limited link.
func (l *Load) runViewerSessions(ctx context.Context, viewerIndex int) {
	name := fmt.Sprintf("viewer-%d", viewerIndex)
	random := l.newRandom(name)
	linkRatios := []float64{0.1, 0.3, 0.5, 0.8, 1.2, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	for sessionIndex := 0; WaitForDuration(ctx, drawDuration(random, 4*time.Second)); sessionIndex++ {
		sessionContext, cancel := context.WithTimeout(ctx, 10*time.Second+drawDuration(random, 200*time.Second))
		l.runViewer(sessionContext, fmt.Sprintf("%s.%d", name, sessionIndex), viewerIndex, drawElement(random, l.streams),
			drawElement(random, l.listRegions()), drawElement(random, linkRatios), nil)
		cancel()
	}
}

// runRaids sends the raid audience to the first stream within 5 s, for about 50 s of every 150 s.
func (l *Load) runRaids(ctx context.Context) {
	random := l.newRandom("raids")
	for raidIndex := 0; WaitForDuration(ctx, 20*time.Second+drawDuration(random, 60*time.Second)); raidIndex++ {
		for index := range l.options.RaidViewerCount {
			delay, region := drawDuration(random, 5*time.Second), drawElement(random, l.listRegions())
			l.clients.Go(func() {
				sessionContext, cancel := context.WithTimeout(ctx, 45*time.Second+2*delay)
				defer cancel()
				if WaitForDuration(ctx, delay) {
					l.runViewer(sessionContext, fmt.Sprintf("raider-%d.%d", index, raidIndex), index, l.streams[0], region, 0, nil)
				}
			})
		}
		WaitForDuration(ctx, 100*time.Second)
	}
}

func (l *Load) listRegions() []string {
	var regions []string
	isListed := map[string]bool{}
	for _, node := range l.cluster.ListNodes(deployment.RoleDirectory) {
		if !isListed[node.Region] {
			regions, isListed[node.Region] = append(regions, node.Region), true
		}
	}
	return regions
}

// newRandom returns a generator that depends only on the seed and the client's name.
func (l *Load) newRandom(clientName string) *rand.Rand {
	hash := fnv.New64()
	hash.Write([]byte(clientName))
	return rand.New(rand.NewPCG(l.options.Seed, hash.Sum64()))
}

func measureTimerDelay(ctx context.Context) time.Duration {
	const interval = 20 * time.Millisecond
	var maxDelay time.Duration
	for previous := time.Now(); WaitForDuration(ctx, interval); previous = time.Now() {
		maxDelay = max(maxDelay, time.Since(previous)-interval)
	}
	return maxDelay
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}
