package api

// TrafficClass is the purpose of bytes between nodes.
type TrafficClass string

// Traffic classes.
const (
	// TrafficSave goes from an owner to its backup.
	TrafficSave TrafficClass = "save"
	// TrafficCopy goes to replicas.
	TrafficCopy TrafficClass = "copy"
	// TrafficRepair restores the second copy of a window.
	TrafficRepair TrafficClass = "repair"
	// TrafficForward is uploads on their way to an owner, and window fetches.
	TrafficForward TrafficClass = "forward"
	TrafficControl TrafficClass = "control"
)

// SentRates has the bit/s that were recently sent to the nodes of each region, by class.
type SentRates map[string]map[TrafficClass]int64

// AddRate adds rateBps to that of region and class.
func (r SentRates) AddRate(region string, class TrafficClass, rateBps int64) {
	if r[region] == nil {
		r[region] = make(map[TrafficClass]int64)
	}
	r[region][class] += rateBps
}

// LinkStatus is the traffic from the nodes of one region that have answered to those of another.
type LinkStatus struct {
	ToRegion string                 `json:"to_region"`
	SentBps  map[TrafficClass]int64 `json:"sent_bps"`
	// CapacityBps is that of the setting region-links, or 0 for no limit.
	CapacityBps int64 `json:"capacity_bps"`
}

// RegionLoss states whether the other regions could take over from a region now.
type RegionLoss struct {
	// DisplacedBps is reserved in the region, and SpareBps is what the servers of all other regions could add.
	DisplacedBps int64 `json:"displaced_bps"`
	SpareBps     int64 `json:"spare_bps"`
	// IsCovered is true if SpareBps suffices, and two servers remain for the saves, in two failure domains if the cluster has several.
	IsCovered bool `json:"covered"`
}
