package traffic

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net/http"
	"os"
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
	// EntersAtServers makes viewers join from entry lists.
	EntersAtServers bool
	// Adversaries holds names from ListAdversaryNames. They watch the raided stream.
	Adversaries []string
	// HasControlStream replaces the load with two streams that have the same encoder schedule and
	// ViewerCount fast viewers each. The second has no adversaries.
	HasControlStream bool
	// HasParts adds streams that are published and watched in parts.
	HasParts bool
	// HasAccessChanges adds streams that become private and public, lose their keys and are taken down.
	HasAccessChanges bool
	// HasIngress adds streams from ffmpeg: over RTMP, over SRT, and from its HLS muxer with one and two variants.
	HasIngress bool
	// MultitrackEncoder is the path of ffmpeg 8 or later. With HasIngress it adds an RTMP stream with two video tracks.
	MultitrackEncoder string
	// Links is nil if no viewer's link can be limited.
	Links *deployment.Links
}

// Load is one run of all clients against a cluster.
type Load struct {
	recorder
	options Options
	streams []*stream
	// partStreams have their own clients, whose outcomes are in parts.
	partStreams []*stream
	parts       eventRecorder[history.PartEvent]
	// ingressStreams are published from video.
	ingressStreams []*stream
	video          *sourceVideo
	ingressEvents  eventRecorder[history.IngressEvent]
	accessEvents   eventRecorder[history.AccessEvent]
	// feedEvents belongs to the goroutine of followFeed.
	feedEvents []history.FeedEvent
	nodeURLs   []string // Servers and directories.
	// transport is shared by broadcasters and fetches; each viewer has its own.
	transport *http.Transport
	// clients joins the goroutines that end with the run, and requests those that complete one request.
	clients, requests sync.WaitGroup
	entryLists        sync.Map // By region.
	loadEnded         <-chan struct{}
}

// NewLoad creates the streams' keys. Stream names are unique, so a cluster can be used for several runs.
func NewLoad(ctx context.Context, cluster *deployment.Cluster, options Options) (*Load, error) {
	load := &Load{recorder: recorder{cluster: cluster}, options: options, transport: cluster.NewTransport()}
	for _, node := range cluster.FilterNodes(func(node deployment.Node) bool { return node.Role != deployment.RoleMetadata }) {
		load.nodeURLs = append(load.nodeURLs, node.URL)
	}
	load.streams = []*stream{
		{profile: "raid", segmentDuration: 2 * time.Second, stallIndex: 19},
		{profile: "steady", segmentDuration: 2 * time.Second, retriesForever: true},
		{profile: "short", segmentDuration: time.Second},
		{profile: "long", segmentDuration: 4 * time.Second},
		{profile: "restarting", segmentDuration: 2 * time.Second, broadcastLength: 12, idleTime: time.Second},
		{profile: "ended", segmentDuration: 2 * time.Second, broadcastLength: 12, idleTime: 330 * time.Second},
		{profile: "abandoned", segmentDuration: 2 * time.Second, broadcastLength: 15, idleTime: 100 * time.Second, omitsDelete: true},
	}
	if options.HasControlStream {
		load.streams = []*stream{
			{profile: "disturbed", segmentDuration: 2 * time.Second, stallIndex: 4},
			{profile: "control", segmentDuration: 2 * time.Second, stallIndex: 4},
		}
	}
	if options.HasParts {
		load.partStreams = []*stream{
			{profile: "parts", segmentDuration: 2 * time.Second, renditions: []rendition{{bitrateRatio: 1}}},
			{profile: "long-parts", segmentDuration: 8 * time.Second, renditions: []rendition{{bitrateRatio: 1}}},
			{profile: "renditions", segmentDuration: 2 * time.Second, renditions: []rendition{
				{name: "steady", bitrateRatio: 1}, {name: "lagging", bitrateRatio: 0.5, lag: 3 * time.Second}, {name: "stopping", bitrateRatio: 0.2, stops: true},
			}},
		}
	}
	if options.HasIngress {
		load.ingressStreams = []*stream{{profile: "rtmp"}, {profile: "srt"}, {profile: "hls-muxer"}, {profile: "hls-variants", watchedRendition: "second"}}
		if options.MultitrackEncoder != "" {
			load.ingressStreams = append(load.ingressStreams, &stream{profile: "multitrack", watchedRendition: "64p-2"})
		}
		var err error
		if load.video, err = encodeSourceVideo(ctx, options.Duration+time.Minute); err != nil {
			return nil, err
		}
	}
	if options.EntersAtServers {
		if err := load.refreshEntryLists(ctx); err != nil {
			return nil, err
		}
	}
	suffix := "-" + strconv.FormatInt(time.Now().Unix(), 36)
	for index, stream := range slices.Concat(load.streams, load.partStreams, load.ingressStreams) {
		stream.name, stream.usesGoClient = stream.profile+suffix, (options.Seed+uint64(index))%2 == 1
		stream.interceptions = make(chan *InterceptedUpload)
		var err error
		if stream.key, err = cluster.RotateKey(ctx, stream.name); err != nil {
			return nil, err
		}
	}
	return load, nil
}

// ListAllStreams returns the names of the streams.
func (l *Load) ListAllStreams() []string { return l.listStreams(func(*stream) bool { return true }) }

// ListContinuousStreams returns the names of the streams that broadcast for the whole run: only those with parts or an ingress, if there are any.
func (l *Load) ListContinuousStreams() []string {
	return l.listStreams(func(stream *stream) bool {
		return stream.broadcastLength == 0 && (l.options.HasParts || l.options.HasIngress) != slices.Contains(l.streams, stream)
	})
}

func (l *Load) listStreams(isSelected func(*stream) bool) []string {
	var names []string
	for _, stream := range slices.Concat(l.streams, l.partStreams, l.ingressStreams) {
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
	for _, stream := range l.streams {
		l.clients.Go(func() { l.runBroadcaster(loadContext, stream) })
	}
	l.clients.Go(func() {
		for l.options.EntersAtServers && WaitForDuration(loadContext, entryListLifetime) {
			_ = l.refreshEntryLists(loadContext) // A fault can fail it.
		}
	})
	record := &history.History{StartTime: l.startTime}
	if l.options.HasControlStream {
		record.ControlStream = l.streams[1].name
		l.startFastViewers(loadContext)
	} else {
		l.startAudience(loadContext)
	}
	l.startAdversaries(loadContext)
	for _, stream := range l.partStreams {
		l.startPartClients(loadContext, stream)
	}
	for _, stream := range l.ingressStreams {
		l.startIngressClients(loadContext, stream)
	}
	if l.options.HasIngress {
		defer os.Remove(l.video.path)
	}
	for index := 0; l.options.HasAccessChanges && index < restrictedStreamCount; index++ {
		l.clients.Go(func() { l.runRestrictedStreams(loadContext, fmt.Sprint("restricted-", index)) })
	}
	if l.options.HasAccessChanges {
		l.clients.Go(func() { l.followFeed(loadContext) })
	}
	record.MaxTimerDelay = measureTimerDelay(loadContext)
	l.clients.Wait()
	l.requests.Wait()
	l.fetchWindows(ctx)
	l.fetchParts(ctx)
	record.Exchanges, record.PartEvents = l.listExchanges(), l.parts.events
	record.AccessEvents, record.IngressEvents, record.FeedEvents = l.accessEvents.events, l.ingressEvents.events, l.feedEvents
	return record
}

func (l *Load) startFastViewers(ctx context.Context) {
	regions := l.listRegions()
	for index := range len(l.streams) * l.options.ViewerCount {
		l.clients.Go(func() {
			for sessionIndex := 0; WaitForDuration(ctx, time.Second); sessionIndex++ {
				l.runViewer(ctx, viewerSpec{
					name: fmt.Sprintf("viewer-%d.%d", index, sessionIndex), index: index,
					stream: l.streams[index/l.options.ViewerCount], region: regions[index%len(regions)],
				})
			}
		})
	}
}

func (l *Load) startAudience(loadContext context.Context) {
	for index, stream := range l.streams {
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
}

// runViewerSessions runs one background viewer after another. One in three has a limited link.
func (l *Load) runViewerSessions(ctx context.Context, viewerIndex int) {
	name := fmt.Sprintf("viewer-%d", viewerIndex)
	random := l.newRandom(name)
	linkRatios := []float64{0.1, 0.3, 0.5, 0.8, 1.2, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}
	for sessionIndex := 0; WaitForDuration(ctx, drawDuration(random, 4*time.Second)); sessionIndex++ {
		sessionContext, cancel := context.WithTimeout(ctx, 10*time.Second+drawDuration(random, 200*time.Second))
		l.runViewer(sessionContext, viewerSpec{
			name: fmt.Sprintf("%s.%d", name, sessionIndex), index: viewerIndex, stream: drawElement(random, l.streams),
			region: drawElement(random, l.listRegions()), linkRatio: drawElement(random, linkRatios),
		})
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
					l.runViewer(sessionContext, viewerSpec{name: fmt.Sprintf("raider-%d.%d", index, raidIndex), index: index, stream: l.streams[0], region: region})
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
