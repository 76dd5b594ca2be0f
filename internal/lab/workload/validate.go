package workload

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"
)

// Limits of a workload, before and after scaling.
const (
	maxDuration    = 10_000 * time.Hour
	maxRunDuration = 24 * time.Hour
	maxServerCount = 20_000
	maxStreamCount = 2_000_000
	maxViewerCount = 50_000_000
	maxRate        = 1e7
)

// validator collects every error of a file.
type validator struct {
	file   *File
	keys   keySet
	errors []error
}

func validateFile(file *File, keys keySet) error {
	v := &validator{file: file, keys: keys}
	v.requireKeys("", "name", "duration", "fleet.regions", "fleet.servers", "fleet.server_capacity_mbps",
		"background.streams", "background.viewers", "background.zipf_exponent")
	if len(v.errors) > 0 {
		return errors.Join(v.errors...)
	}
	if file.Duration < time.Second || file.Duration > maxRunDuration {
		v.addError("duration", "is %v, expected 1s to %v", file.Duration, maxRunDuration)
	}
	v.checkRange("fleet.regions", float64(file.Fleet.RegionCount), 1, float64(len(listSites())))
	v.checkRange("fleet.servers", float64(file.Fleet.ServerCount), float64(max(2, file.Fleet.RegionCount)), maxServerCount)
	v.checkRange("fleet.server_capacity_mbps", file.Fleet.ServerCapacityMbps, 1, maxRate)
	for _, factor := range file.Fleet.CapacityFactors {
		v.checkRange("fleet.capacity_factors", factor, 0.01, 100)
	}
	v.checkRange("fleet.region_link_gbps", file.Fleet.RegionLinkGbps, 0.001, 1e6)
	v.checkWeights("fleet.server_weights", file.Fleet.ServerWeights)
	v.checkBackground(file.Background)
	for index, event := range file.Events {
		v.checkEvent(fmt.Sprintf("events[%d].", index), event)
	}
	return errors.Join(v.errors...)
}

func (v *validator) addError(key, format string, arguments ...any) {
	v.errors = append(v.errors, fmt.Errorf("key %q %s", key, fmt.Sprintf(format, arguments...)))
}

func (v *validator) requireKeys(prefix string, names ...string) {
	for _, name := range names {
		if !v.keys[prefix+name] {
			v.addError(prefix+name, "is required")
		}
	}
}

// checkRange accepts an absent key, and rejects NaN.
func (v *validator) checkRange(key string, value, minimum, maximum float64) {
	if v.keys[key] && !(value >= minimum && value <= maximum) {
		v.addError(key, "is %.10g, expected %.10g to %.10g", value, minimum, maximum)
	}
}

func (v *validator) checkWeights(key string, weights []float64) {
	if !v.keys[key] {
		return
	}
	if len(weights) != v.file.Fleet.RegionCount {
		v.addError(key, "has %d weights, expected one for each of the %d regions", len(weights), v.file.Fleet.RegionCount)
	}
	v.checkShares(key, weights)
}

func (v *validator) checkShares(key string, shares []float64) {
	for _, share := range shares {
		v.checkRange(key, share, 0, 1e12)
	}
	if v.keys[key] && sumValues(shares) == 0 {
		v.addError(key, "has no positive weight")
	}
}

func (v *validator) checkBackground(background Background) {
	v.checkRange("background.streams", float64(background.StreamCount), 1, maxStreamCount)
	v.checkRange("background.viewers", float64(background.ViewerCount), 0, maxViewerCount)
	v.checkRange("background.zipf_exponent", background.ZipfExponent, 0, maxZipfExponent)
	v.checkRange("background.max_stream_viewers", float64(background.MaxStreamViewers),
		max(1, float64(background.ViewerCount)/float64(max(1, background.StreamCount))), maxViewerCount)
	v.checkWeights("background.viewer_weights", background.ViewerWeights)
	v.checkRange("background.home_region_share", background.HomeRegionShare, 0, 1)
	v.checkRange("background.slow_viewer_share", background.SlowViewerShare, 0, 1)
	v.checkRenditions(background)
	for bitrate := range background.BitrateShares {
		v.checkRange("background.bitrates_mbps", bitrate, 0.01, v.file.Fleet.ServerCapacityMbps)
	}
	v.checkShares("background.bitrates_mbps", slices.Collect(maps.Values(background.BitrateShares)))
	if mean := background.MeanWatchTime; mean > 0 && mean < time.Second {
		v.addError("background.mean_watch_time", "is %v, expected 0s (no churn) or at least 1s", mean)
	}
	if mean := background.MeanBroadcastTime; mean > 0 && mean < time.Second {
		v.addError("background.mean_broadcast_time", "is %v, expected 0s (no churn) or at least 1s", mean)
	}
}

// listEventKeys returns the required and the optional keys of each event type.
func listEventKeys() map[EventType][2][]string {
	return map[EventType][2][]string{
		EventRaid:               {{"to", "viewers"}, {"over", "shape", "from", "viewer_weights", "notice"}},
		EventLeave:              {{"stream", "share"}, {"over", "graceful"}},
		EventLookups:            {{"stream", "rate", "over"}},
		EventKill:               {{"target"}, {"restart_after", "wipe_disk"}},
		EventPause:              {{"target", "for"}},
		EventPartition:          {{"target", "for"}, {"one_way", "direction"}},
		EventLinkDelay:          {{"regions", "rtt", "for"}},
		EventBroadcasterRestart: {{"stream", "gap"}},
		EventCPULimit:           {{"share", "for"}, {"target"}},
	}
}

func (v *validator) checkEvent(prefix string, event EventSpec) {
	eventKeys, found := listEventKeys()[event.Type]
	if !found {
		v.addError(prefix+"type", "is %q, expected one of %v", event.Type, slices.Sorted(maps.Keys(listEventKeys())))
		return
	}
	required := append([]string{"at", "type"}, eventKeys[0]...)
	v.requireKeys(prefix, required...)
	for _, field := range reflect.VisibleFields(reflect.TypeFor[EventSpec]()) {
		name := field.Tag.Get("yaml")
		if v.keys[prefix+name] && !slices.Contains(required, name) && !slices.Contains(eventKeys[1], name) {
			v.addError(prefix+name, "does not apply to type %q", event.Type)
		}
	}
	if event.At >= v.file.Duration {
		v.addError(prefix+"at", "is %v, expected less than the duration %v", event.At, v.file.Duration)
	}
	if !slices.Contains([]Shape{"", ShapeLinear, ShapeFrontLoaded, ShapeStep}, event.Shape) {
		v.addError(prefix+"shape", "is %q, expected linear, front_loaded or step", event.Shape)
	}
	if !slices.Contains([]Direction{"", DirectionBoth, DirectionInbound, DirectionOutbound}, event.Direction) {
		v.addError(prefix+"direction", "is %q, expected both, inbound or outbound", event.Direction)
	}
	if v.keys[prefix+"one_way"] && v.keys[prefix+"direction"] {
		v.addError(prefix+"one_way", "conflicts with the key direction")
	}
	if event.Type == EventRaid && event.Shape != ShapeStep {
		v.requireKeys(prefix, "over")
	}
	if v.keys[prefix+"notice"] {
		v.requireKeys(prefix, "from")
	}
	if event.Type == EventCPULimit && v.keys[prefix+"share"] && event.Share == 0 {
		v.addError(prefix+"share", "is 0, expected more than 0; a pause event stops nodes")
	}
	v.checkSelector(prefix+"to", event.To)
	v.checkSelector(prefix+"from", event.From)
	v.checkSelector(prefix+"stream", event.Stream)
	v.checkRange(prefix+"viewers", float64(event.ViewerCount), 1, maxViewerCount)
	v.checkRange(prefix+"share", event.Share, 0, 1)
	v.checkRange(prefix+"rate", event.Rate, 0.001, maxRate)
	v.checkWeights(prefix+"viewer_weights", event.ViewerWeights)
	if v.keys[prefix+"regions"] && len(event.Regions) != 2 {
		v.addError(prefix+"regions", "has %d indexes, expected 2", len(event.Regions))
	}
	for _, region := range event.Regions {
		v.checkRange(prefix+"regions", float64(region), 0, float64(v.file.Fleet.RegionCount-1))
	}
	if event.Target != nil {
		v.checkTarget(prefix+"target", *event.Target)
	}
}

func (v *validator) checkSelector(key string, selector *Selector) {
	switch {
	case selector == nil:
	case (selector.Rank == nil) == (selector.ViewerCount == nil):
		v.addError(key, "must have exactly one of rank and viewers")
	case selector.Rank != nil:
		v.checkRange(key+".rank", float64(*selector.Rank), 1, float64(v.file.Background.StreamCount))
	default:
		v.checkRange(key+".viewers", float64(*selector.ViewerCount), 0, maxViewerCount)
	}
}

func (v *validator) checkTarget(key string, target TargetSpec) {
	switch target.Role {
	case "":
		if target.Region == nil && target.Host == nil {
			v.addError(key, "must have a role, a region or a host")
		}
	case RoleIngestOwner, RoleIngestBackup, RoleReplicaSource:
		if target.Of == nil && target.Holding == nil {
			v.addError(key+".of", "is required for role %q", target.Role)
		}
	case RoleServer, RoleDirectory, RoleMetadata, RoleFullServer, RoleHost:
	default:
		v.addError(key+".role", "is %q, expected server, ingest_owner, ingest_backup, directory, metadata, "+
			"replica_source, full_server or host", target.Role)
	}
	if target.Region != nil {
		v.checkRange(key+".region", float64(*target.Region), 0, float64(v.file.Fleet.RegionCount-1))
	}
	if target.Host != nil {
		v.checkRange(key+".host", float64(*target.Host), 0, maxServerCount)
	}
	v.checkRange(key+".count", float64(target.Count), 1, maxServerCount)
	v.checkSelector(key+".of", target.Of)
	v.checkSelector(key+".holding", target.Holding)
}
