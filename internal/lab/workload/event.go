package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// Event is a scaled event with its selectors and region indexes resolved. GenerateViewers includes
// the arrivals, switches and departures of raids and leaves.
type Event struct {
	At   time.Duration
	Type EventType
	// Stream is the index of the to or stream key, and FromStream that of the from key, or None.
	Stream     int
	FromStream int
	// ViewerCount is the size of a raid.
	ViewerCount int
	// Over is the duration of a raid, a leave or lookups.
	Over  time.Duration
	Shape Shape
	// Notice is how long before At the site announces a raid, or 0 if it does not. The
	// announcement may precede the measured period.
	Notice time.Duration
	// Share is the part of the audience that leaves, or of their CPU time that a cpu_limit's nodes keep.
	Share    float64
	Graceful bool
	// Rate is lookups per second, all sent to the directory nodes of LookupRegion.
	Rate         float64
	LookupRegion int
	Target       Target
	// RestartAfter is 0 if a killed node stays down.
	RestartAfter time.Duration
	WipeDisk     bool
	For          time.Duration
	Direction    Direction
	// Regions are the ends of a link_delay. They are equal if the scale has merged them.
	Regions   [2]int
	RoundTrip time.Duration
	Gap       time.Duration

	// regionShares is indexed like Scenario.Regions. It is nil if a raid has no viewer_weights.
	regionShares []float64
}

// Target selects the nodes of a fault. Region, Host, Of and Holding are indexes, or None.
type Target struct {
	Role    Role
	Region  int
	Host    int
	Of      int
	Holding int
	// Count is not scaled. It is 0 if the key is absent.
	Count int
}

// IsWholeRegion reports whether t selects every node of t.Region.
func (t Target) IsWholeRegion() bool {
	return t == Target{Region: t.Region, Host: None, Of: None, Holding: None}
}

// IsFault reports whether the event disturbs a node, a link or a broadcaster.
func (e Event) IsFault() bool {
	return e.Type != EventRaid && e.Type != EventLeave && e.Type != EventLookups
}

// FindRaidStream returns the index of the first raid's stream, or None.
func (s *Scenario) FindRaidStream() int {
	for _, event := range s.Events {
		if event.Type == EventRaid {
			return event.Stream
		}
	}
	return None
}

// IsSurgeActive reports whether a raid is arriving or a lookups event is running at time at.
func (s *Scenario) IsSurgeActive(at time.Duration) bool {
	for index := range s.Events {
		event := &s.Events[index]
		if (event.Type == EventRaid || event.Type == EventLookups) && at >= event.At && at <= event.At+max(event.Over, SegmentDuration) {
			return true
		}
	}
	return false
}

func (s *Scenario) resolveEvents(specs []EventSpec) error {
	for index, spec := range specs {
		event := Event{
			At: spec.At, Type: spec.Type, Over: spec.Over, Shape: cmp.Or(spec.Shape, ShapeLinear), Share: spec.Share,
			Stream: s.selectStream(cmp.Or(spec.To, spec.Stream)), FromStream: s.selectStream(spec.From),
			Graceful: spec.Graceful == nil || *spec.Graceful, Rate: spec.Rate, LookupRegion: s.regionBySite[0],
			RestartAfter: spec.RestartAfter, WipeDisk: spec.WipeDisk, For: spec.For, Direction: cmp.Or(spec.Direction, DirectionBoth),
			RoundTrip: spec.RoundTrip, Gap: spec.Gap, Notice: spec.Notice, Target: s.resolveTarget(spec.Target),
		}
		if spec.Type == EventRaid {
			event.ViewerCount = max(1, s.scaleCount(spec.ViewerCount))
			if event.FromStream == event.Stream {
				return fmt.Errorf("keys \"events[%d].from\" and \"to\" select the same stream at scale %v", index, s.Scale)
			}
		}
		if spec.OneWay {
			event.Direction = DirectionOutbound
		}
		if event.Shape == ShapeStep {
			event.Over = 0
		}
		for end, site := range spec.Regions {
			event.Regions[end] = s.regionBySite[site]
		}
		if spec.ViewerWeights != nil {
			event.regionShares = s.mergeSiteWeights(spec.ViewerWeights)
		}
		s.Events = append(s.Events, event)
	}
	slices.SortStableFunc(s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return nil
}

func (s *Scenario) mergeSiteWeights(weights []float64) []float64 {
	merged := make([]float64, len(s.Regions))
	for site, weight := range weights {
		merged[s.regionBySite[site]] += weight
	}
	return merged
}

func (s *Scenario) resolveTarget(spec *TargetSpec) Target {
	if spec == nil {
		spec = &TargetSpec{}
	}
	target := Target{Role: spec.Role, Region: None, Host: None, Of: s.selectStream(spec.Of), Holding: s.selectStream(spec.Holding), Count: spec.Count}
	if spec.Region != nil {
		target.Region = s.regionBySite[*spec.Region]
	}
	if spec.Host != nil {
		target.Host = *spec.Host
	}
	return target
}

// selectStream marks and returns the stream of selector. A rank beyond the scaled stream count
// selects the smallest stream.
func (s *Scenario) selectStream(selector *Selector) int {
	if selector == nil {
		return None
	}
	var index int
	if selector.Rank != nil {
		index = min(*selector.Rank, len(s.Streams)) - 1
	} else {
		expected := float64(*selector.ViewerCount) * s.Scale
		index = findMinimumIndex(len(s.Streams), func(index int) float64 {
			return math.Abs(float64(s.Streams[index].ViewerCount) - expected)
		})
	}
	s.Streams[index].Selected = true
	return index
}
