package workload

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const defaultBitrateMbps = 6

// Stream is one broadcast. Its segments are uploaded at Phase plus multiples of SegmentDuration,
// within [StartAt, EndAt).
type Stream struct {
	Name string
	// HomeRegion is the broadcaster's index in Scenario.Regions.
	HomeRegion int
	BitrateBps int64
	// Phase is in [0, SegmentDuration).
	Phase time.Duration
	// ViewerCount is the audience at time 0.
	ViewerCount int
	// StartAt is 0 for a stream that is live before the measured period.
	StartAt time.Duration
	// EndAt is when the broadcaster ends the broadcast, or Never. Its viewers then receive 410.
	EndAt time.Duration
	// Selected is true if an event refers to the stream.
	Selected bool

	homeSite int
	// successor is the index of the stream that takes over this stream's rank at EndAt.
	successor int
}

// GetSegmentBytes returns the full size of one segment.
func (s Stream) GetSegmentBytes() int64 { return ComputeSegmentBytes(s.BitrateBps) }

// ComputeSegmentBytes returns the size of a segment at bitrateBps.
func ComputeSegmentBytes(bitrateBps int64) int64 {
	return bitrateBps * int64(SegmentDuration/time.Second) / 8
}

func (s *Scenario) buildStreams(sizes []int) {
	random := s.newRandom(sequenceStreams)
	bitrateShares := s.background.BitrateShares
	if len(bitrateShares) == 0 {
		bitrateShares = map[float64]float64{defaultBitrateMbps: 1}
	}
	bitrates := slices.Sorted(maps.Keys(bitrateShares))
	var bitrateWeights []float64
	for _, bitrate := range bitrates {
		bitrateWeights = append(bitrateWeights, bitrateShares[bitrate])
	}
	bitrateSampler := newSampler(bitrateWeights)
	homeViewers := make([]float64, len(s.viewerShares))
	for index, size := range sizes {
		// Largest stream first, to the site that stays furthest below its share.
		weight := float64(max(size, 1))
		site := findMinimumIndex(len(homeViewers), func(site int) float64 {
			return (homeViewers[site] + weight) / s.viewerShares[site]
		})
		homeViewers[site] += weight
		s.Streams = append(s.Streams, Stream{
			Name: formatStreamName(index), HomeRegion: s.regionBySite[site], homeSite: site,
			BitrateBps:  convertMbps(bitrates[bitrateSampler.drawIndex(random)]),
			Phase:       time.Duration(random.Int64N(int64(SegmentDuration))),
			ViewerCount: size, EndAt: Never,
		})
	}
	s.audienceSamplers = buildAudienceSamplers(s.viewerShares, normalizeWeights(homeViewers, nil), s.background.HomeRegionShare)
}

func formatStreamName(index int) string { return fmt.Sprintf("stream-%d", index+1) }

// buildAudienceSamplers returns the distribution of a viewer's site for each broadcaster's site:
// homeShare at that site and the rest elsewhere. Iterative proportional fitting adjusts the
// weights of the other sites, so that each site's total follows viewerShares.
func buildAudienceSamplers(viewerShares, broadcastShares []float64, homeShare float64) []sampler {
	awayWeights := slices.Clone(viewerShares)
	samplers := make([]sampler, len(viewerShares))
	for range 30 {
		totals := make([]float64, len(viewerShares))
		for home := range samplers {
			shares := slices.Clone(awayWeights)
			shares[home] = 0
			awaySum := sumValues(shares)
			for site := range shares {
				if site == home {
					shares[site] = max(homeShare, 1e-12)
				} else if awaySum > 0 {
					shares[site] *= (1 - homeShare) / awaySum
				}
				totals[site] += broadcastShares[home] * shares[site]
			}
			samplers[home] = newSampler(shares)
		}
		for site, total := range totals {
			if total > 0 {
				awayWeights[site] *= viewerShares[site] / total
			}
		}
	}
	return samplers
}

// addBroadcastChurn ends unselected streams after exponential lifetimes. A new stream takes over
// each one's rank, and gains its audience through viewer churn.
func (s *Scenario) addBroadcastChurn() {
	random := s.newRandom(sequenceBroadcastChurn)
	for index := 0; index < len(s.Streams); index++ {
		successor := s.Streams[index]
		earliestEnd := successor.StartAt
		if earliestEnd > 0 {
			earliestEnd += SegmentDuration
		}
		endAt := drawEndTime(random, earliestEnd, s.background.MeanBroadcastTime, s.Duration)
		if successor.Selected || endAt == Never {
			continue
		}
		s.Streams[index].EndAt, s.Streams[index].successor = endAt, len(s.Streams)
		successor.Name, successor.ViewerCount = formatStreamName(len(s.Streams)), 0
		successor.StartAt, successor.Phase = endAt, endAt%SegmentDuration
		s.Streams = append(s.Streams, successor)
	}
}

// Arrivals avoid the ends of a broadcast, where 404 and 410 are the correct answers to a join.
const (
	joinMarginAfterStart = 2 * SegmentDuration
	joinMarginBeforeEnd  = SegmentDuration
)

// findJoinableStream returns the stream that has the rank of s.Streams[index] at time at, or None.
func (s *Scenario) findJoinableStream(index int, at time.Duration) int {
	for at >= s.Streams[index].EndAt {
		index = s.Streams[index].successor
	}
	stream := &s.Streams[index]
	if (stream.StartAt > 0 && at < stream.StartAt+joinMarginAfterStart) || at > stream.EndAt-joinMarginBeforeEnd {
		return None
	}
	return index
}
