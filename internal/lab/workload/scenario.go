package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// SegmentDuration is the media duration of every synthetic segment.
const SegmentDuration = 2 * time.Second

// Never is the time of something that does not happen during the run.
const Never = time.Duration(math.MaxInt64)

// None is an absent stream or region index.
const None = -1

// Scenario is a workload at one scale. Times count from the start of the measured period, and
// rates are at full size. It is immutable.
type Scenario struct {
	Name     string
	Seed     uint64
	Scale    float64
	Duration time.Duration
	Regions  []Region
	// Streams starts with the streams that are live at time 0, by rank. The streams that
	// broadcast churn starts later follow.
	Streams []Stream
	// Events are ascending by At.
	Events  []Event
	Scaling Scaling

	fleet      Fleet
	background Background
	// regionBySite maps the file's region indexes to indexes of Regions.
	regionBySite []int
	// viewerShares is indexed by site, and audienceSamplers by the broadcaster's site.
	viewerShares     []float64
	audienceSamplers []sampler
}

// Scaling states what the scale did to a workload.
type Scaling struct {
	ServerCount               int      `json:"server_count"`
	StreamCount               int      `json:"stream_count"`
	ViewerCount               int      `json:"background_viewer_count"`
	LargestStreamViewers      int      `json:"largest_stream_viewer_count"`
	ZipfExponent              float64  `json:"zipf_exponent"`
	FullScaleZipfExponent     float64  `json:"full_scale_zipf_exponent"`
	SmallStreamShare          float64  `json:"share_of_streams_under_ten_viewers"`
	FullScaleSmallStreamShare float64  `json:"full_scale_share_of_streams_under_ten_viewers"`
	Regions                   []Region `json:"regions"`
}

// LoadScenario reads the workload at path and scales it. A non-nil seed replaces the file's.
func LoadScenario(path string, scale float64, seed *uint64) (*Scenario, error) {
	file, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	if seed != nil {
		file.Seed = *seed
	}
	return NewScenario(file, scale)
}

// NewScenario scales a file that ParseFile has returned.
func NewScenario(file *File, scale float64) (*Scenario, error) {
	if err := validateScale(file, scale); err != nil {
		return nil, err
	}
	s := &Scenario{
		Name: file.Name, Seed: file.Seed, Scale: scale, Duration: file.Duration,
		fleet:        file.Fleet,
		background:   file.Background,
		regionBySite: make([]int, file.Fleet.RegionCount),
		viewerShares: normalizeWeights(file.Background.ViewerWeights, slices.Repeat([]float64{1}, file.Fleet.RegionCount)),
	}
	s.Regions = buildRegions(normalizeWeights(file.Fleet.ServerWeights, s.viewerShares), s.viewerShares,
		max(2, s.scaleCount(file.Fleet.ServerCount)), scale < 1)
	s.Scaling.Regions = s.Regions
	for index, region := range s.Regions {
		s.Scaling.ServerCount += region.ServerCount
		for _, site := range region.SiteIndexes {
			s.regionBySite[site] = index
		}
	}
	s.buildStreams(s.computeStreamSizes())
	if err := s.resolveEvents(file.Events); err != nil {
		return nil, err
	}
	s.addBroadcastChurn()
	return s, nil
}

// GetServerCapacityBps returns the payload capacity of the server with serverIndex in any region.
func (s *Scenario) GetServerCapacityBps(serverIndex int) int64 {
	if factors := s.fleet.CapacityFactors; len(factors) > 0 {
		return convertMbps(factors[serverIndex%len(factors)] * s.fleet.ServerCapacityMbps)
	}
	return convertMbps(s.fleet.ServerCapacityMbps)
}

// ComputeCapacityBps returns the payload capacity of all servers of regions.
func (s *Scenario) ComputeCapacityBps(regions ...Region) (capacityBps int64) {
	for _, region := range regions {
		for serverIndex := range region.ServerCount {
			capacityBps += s.GetServerCapacityBps(serverIndex)
		}
	}
	return capacityBps
}

func validateScale(file *File, scale float64) error {
	if !(scale > 0) {
		return fmt.Errorf("scale is %v, expected a positive number", scale)
	}
	background := file.Background
	viewerCount := float64(background.ViewerCount) * (1 + background.computeChurnRate()*file.Duration.Seconds())
	for _, event := range file.Events {
		viewerCount += float64(event.ViewerCount)
	}
	streamCount := float64(background.StreamCount) * (1 + computeRate(background.MeanBroadcastTime)*file.Duration.Seconds())
	if scale*float64(file.Fleet.ServerCount) > maxServerCount || scale*streamCount > maxStreamCount || scale*viewerCount > maxViewerCount {
		return fmt.Errorf("at scale %v, with churn and events, the workload exceeds %d servers, %d streams or %d viewers",
			scale, maxServerCount, maxStreamCount, maxViewerCount)
	}
	return nil
}

func computeRate(meanInterval time.Duration) float64 {
	if meanInterval == 0 {
		return 0
	}
	return 1 / meanInterval.Seconds()
}

// computeChurnRate returns the departures per viewer and second, including those of ended broadcasts.
func (b Background) computeChurnRate() float64 {
	return computeRate(b.MeanWatchTime) + computeRate(b.MeanBroadcastTime)
}

func convertMbps(rate float64) int64 { return int64(math.Round(rate * 1e6)) }

func (s *Scenario) scaleCount(count int) int { return int(math.Round(float64(count) * s.Scale)) }

// Independent random sequences of one seed.
const (
	sequenceStreams = iota
	sequenceBroadcastChurn
	sequenceViewers
	sequenceFirstEvent
)

func (s *Scenario) newRandom(sequence int) *rand.Rand {
	return rand.New(rand.NewPCG(s.Seed, uint64(sequence)))
}

func (s *Scenario) computeStreamSizes() []int {
	background := s.background
	limit := background.MaxStreamViewers
	if limit == 0 {
		limit = background.ViewerCount + 1
	}
	fullShare := computeSmallStreamShare(computeZipfSizes(background.StreamCount, background.ViewerCount, limit, background.ZipfExponent))
	streamCount, viewerCount := max(1, s.scaleCount(background.StreamCount)), s.scaleCount(background.ViewerCount)
	limit = max(1, s.scaleCount(limit), (viewerCount+streamCount-1)/streamCount)
	exponent := refitZipfExponent(streamCount, viewerCount, limit, background.ZipfExponent, fullShare)
	sizes := computeZipfSizes(streamCount, viewerCount, limit, exponent)
	s.Scaling.StreamCount, s.Scaling.ViewerCount, s.Scaling.LargestStreamViewers = streamCount, viewerCount, sizes[0]
	s.Scaling.ZipfExponent, s.Scaling.FullScaleZipfExponent = exponent, background.ZipfExponent
	s.Scaling.SmallStreamShare, s.Scaling.FullScaleSmallStreamShare = computeSmallStreamShare(sizes), fullShare
	return sizes
}
