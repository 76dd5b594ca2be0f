package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"
)

// Origin tells why a viewer exists.
type Origin uint8

// Viewer origins.
const (
	// OriginInitial joins before the measured period. Its JoinAt is 0 and its join is not measured.
	OriginInitial Origin = iota
	// OriginChurn is a background arrival.
	OriginChurn
	// OriginRaid is a raid arrival.
	OriginRaid
)

// Viewer is the schedule of one viewer.
type Viewer struct {
	// Index is unique in the run.
	Index int
	// Stream and Region are indexes of Scenario.Streams and Scenario.Regions.
	Stream int
	Region int
	JoinAt time.Duration
	// LeaveAt is Never if the viewer stays until the run or the broadcast ends.
	LeaveAt time.Duration
	// Switches are ascending by At, between JoinAt and LeaveAt. Each counts as a raid join.
	Switches []Switch
	Origin   Origin
	// Silent is true if the viewer leaves without a request.
	Silent bool
	// Slow is true if the viewer's link has half the bitrate of its stream.
	Slow bool
}

// Switch is a channel switch.
type Switch struct {
	At     time.Duration
	Stream int
}

// GenerateViewers yields every viewer of the run, not ordered by time. It holds in memory only the
// audiences that a leave or a raid's from key draws on.
func (s *Scenario) GenerateViewers() iter.Seq[Viewer] {
	return func(yield func(Viewer) bool) {
		generator := &viewerGenerator{scenario: s, retainedStreams: make([]bool, len(s.Streams))}
		isStopped := false
		generator.yieldViewer = func(viewer Viewer) {
			isStopped = isStopped || !yield(viewer)
		}
		for _, event := range s.Events {
			if event.Type == EventLeave {
				generator.retainedStreams[event.Stream] = true
			} else if event.FromStream != None {
				generator.retainedStreams[event.FromStream] = true
			}
		}
		generator.addBackground(s.newRandom(sequenceViewers))
		for index, event := range s.Events {
			switch event.Type {
			case EventRaid:
				generator.addRaid(s.newRandom(sequenceFirstEvent+index), event)
			case EventLeave:
				generator.applyLeave(s.newRandom(sequenceFirstEvent+index), event)
			}
		}
		for _, viewer := range generator.retained {
			generator.yieldViewer(viewer)
		}
	}
}

type viewerGenerator struct {
	scenario    *Scenario
	yieldViewer func(Viewer)
	nextIndex   int
	// retained holds the viewers of retainedStreams, whose schedules later events change.
	retainedStreams []bool
	retained        []Viewer
}

func (g *viewerGenerator) addViewer(random *rand.Rand, viewer Viewer) {
	viewer.Index = g.nextIndex
	viewer.Slow = random.Float64() < g.scenario.background.SlowViewerShare
	g.nextIndex++
	if g.retainedStreams[viewer.Stream] {
		g.retained = append(g.retained, viewer)
	} else {
		g.yieldViewer(viewer)
	}
}

// addBackground adds the initial audience, and Poisson arrivals at the rate of its departures.
func (g *viewerGenerator) addBackground(random *rand.Rand) {
	s := g.scenario
	addBackgroundViewer := func(stream int, joinAt time.Duration, origin Origin) {
		site := s.audienceSamplers[s.Streams[stream].homeSite].drawIndex(random)
		g.addViewer(random, Viewer{
			Stream: stream, Region: s.regionBySite[site], Origin: origin,
			JoinAt: joinAt, LeaveAt: drawEndTime(random, joinAt, s.background.MeanWatchTime, s.Duration),
		})
	}
	sizes := make([]float64, s.Scaling.StreamCount)
	for stream := range sizes {
		sizes[stream] = float64(s.Streams[stream].ViewerCount)
		for range s.Streams[stream].ViewerCount {
			addBackgroundViewer(stream, 0, OriginInitial)
		}
	}
	streamSampler, rate := newSampler(sizes), sumValues(sizes)*s.background.computeChurnRate()
	for seconds := random.ExpFloat64() / rate; seconds < s.Duration.Seconds(); seconds += random.ExpFloat64() / rate {
		joinAt := time.Duration(seconds * float64(time.Second))
		if stream := s.findJoinableStream(streamSampler.drawIndex(random), joinAt); stream != None {
			addBackgroundViewer(stream, joinAt, OriginChurn)
		}
	}
}

// addRaid switches viewers of event.FromStream while it has any, and adds new viewers for the
// rest. Raid viewers stay until a later event removes them.
func (g *viewerGenerator) addRaid(random *rand.Rand, event Event) {
	s := g.scenario
	candidates := g.listAudience(random, event.FromStream, event.At)
	regionShares := event.regionShares
	candidateGroups := [][]int{candidates}
	if regionShares == nil {
		regionShares = s.mergeSiteWeights(s.viewerShares)
	} else {
		candidateGroups = make([][]int, len(s.Regions))
		for _, index := range candidates {
			region := g.retained[index].Region
			candidateGroups[region] = append(candidateGroups[region], index)
		}
	}
	regionSampler := newSampler(regionShares)
	for range event.ViewerCount {
		at, region := event.At+drawOffset(random, event.Shape, event.Over), regionSampler.drawIndex(random)
		if at >= s.Duration {
			continue
		}
		group := &candidateGroups[region%len(candidateGroups)]
		for len(*group) > 0 && g.retained[(*group)[0]].LeaveAt <= at {
			*group = (*group)[1:]
		}
		if len(*group) == 0 {
			g.addViewer(random, Viewer{Stream: event.Stream, Region: region, JoinAt: at, LeaveAt: Never, Origin: OriginRaid})
			continue
		}
		viewer := &g.retained[(*group)[0]]
		*group = (*group)[1:]
		viewer.Switches, viewer.LeaveAt, viewer.Silent = append(viewer.Switches, Switch{At: at, Stream: event.Stream}), Never, false
	}
}

func (g *viewerGenerator) applyLeave(random *rand.Rand, event Event) {
	audience := g.listAudience(random, event.Stream, event.At)
	for _, index := range audience[:int(math.Round(event.Share*float64(len(audience))))] {
		viewer := &g.retained[index]
		if at := event.At + drawOffset(random, ShapeLinear, event.Over); at < min(viewer.LeaveAt, g.scenario.Duration) {
			viewer.LeaveAt, viewer.Silent = at, !event.Graceful
		}
	}
}

// listAudience returns, in random order, the indexes in g.retained of the viewers that watch
// stream at time at and have no later switch.
func (g *viewerGenerator) listAudience(random *rand.Rand, stream int, at time.Duration) []int {
	var audience []int
	for index, viewer := range g.retained {
		last := Switch{At: viewer.JoinAt, Stream: viewer.Stream}
		if len(viewer.Switches) > 0 {
			last = viewer.Switches[len(viewer.Switches)-1]
		}
		if last.Stream == stream && last.At <= at && viewer.LeaveAt > at {
			audience = append(audience, index)
		}
	}
	random.Shuffle(len(audience), func(a, b int) { audience[a], audience[b] = audience[b], audience[a] })
	return audience
}
