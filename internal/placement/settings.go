package placement

import (
	"fmt"
	"slices"
	"time"
)

// Settings are the parameters of the policy that NewPolicy returns. The package comment explains
// them, and journal/placement-policy.md has the measurements behind the defaults.
type Settings struct {
	// ViewersPerReplica is the audience in one region that justifies one more replica.
	ViewersPerReplica int
	// ForecastHorizon is how far ahead the growth of an audience is extrapolated.
	ForecastHorizon time.Duration
	// RedirectsPerReplica is the number of recent redirects of one directory node that justifies
	// one more replica before any report confirms them. Small servers use a lower number.
	RedirectsPerReplica int
	// MaxSpeculativeReplicas limits the replicas that unconfirmed redirects can add.
	MaxSpeculativeReplicas int
	// HostingRule decides between hosting and redirecting at an entry server.
	HostingRule HostingRule
	// SurgeViewersPerServer is the growth of an audience within about 2 s, for each server of the
	// region and beyond 5 viewers, from which entry servers host the stream.
	SurgeViewersPerServer float64
	// MoveCopyShare is the share by which a region may receive more copies, so that entry servers send
	// the first segments of streams that they will not host. Beyond that, they redirect such joins.
	MoveCopyShare float64
	// SpareReplicasPerViewer is the ratio of a region's replicas to its viewers up to which it may exceed MoveCopyShare.
	SpareReplicasPerViewer float64
	// SmallStreamReserve is the share of each server's capacity that a surging stream leaves to others
	// while another region has capacity. Other streams with several replicas leave half of it.
	SmallStreamReserve float64
	// StandbyFreeShare of its free capacity, and at most StandbyCapacityShare of its capacity, is what a
	// region takes of a failed region's viewers before farther regions do.
	StandbyFreeShare, StandbyCapacityShare float64
	// Prefetch starts a replica while the redirect to it is in flight.
	Prefetch bool
	// MaxFanOut is the number of subscribers from which a replica is a source of last resort.
	MaxFanOut int
	// MaxDepth is the number of hops from the owner or the backup beyond which the planner
	// changes a replica's source.
	MaxDepth int
	// RelayCostShare is the share of the cost of its link to an origin below which a region pulls from another
	// region that has the stream. With 0, only a link without room causes that.
	RelayCostShare float64
	// ShrinkDelay is how long a stream must have surplus replicas before any is drained.
	ShrinkDelay time.Duration

	// SlotCredits divides each server's free slots among the directory nodes, and a node never
	// redirects beyond its share. It saves a redirect from full servers under overload. It is off
	// because lookups that nobody follows spend the credits of real viewers. Turn it on only if all
	// clients are trusted and the fleet is usually full. See journal/routing-credits.md.
	SlotCredits bool
	// NearbyReplicaRoundTrip, if positive, sends the first viewers of a stream without a local
	// replica to a region within this round trip. 30 ms saves about a fifth of the copy traffic. It
	// is off because it adds 70 ms to the background join p99, and the bytes cross regions anyway.
	// Turn it on if server egress is scarcer than that. See journal/small-stream-replicas.md.
	NearbyReplicaRoundTrip time.Duration
}

// DefaultSettings returns the production settings.
func DefaultSettings() Settings {
	return Settings{
		ViewersPerReplica:      100,
		ForecastHorizon:        2 * time.Second,
		RedirectsPerReplica:    10,
		MaxSpeculativeReplicas: 48,
		HostingRule:            HostOnSurge,
		SurgeViewersPerServer:  0.2,
		MoveCopyShare:          0.05,
		SpareReplicasPerViewer: 0.1,
		SmallStreamReserve:     0.015,
		StandbyFreeShare:       0.5,
		StandbyCapacityShare:   0.2,
		Prefetch:               true,
		MaxFanOut:              8,
		MaxDepth:               4,
		RelayCostShare:         0.6,
		ShrinkDelay:            15 * time.Second,
	}
}

const (
	// ReportTimeout is the silence after which a server gets no viewers.
	ReportTimeout = 700 * time.Millisecond
	// SessionTimeout is the silence after which a server's report session ends, and its replicas are forgotten.
	SessionTimeout = 3 * time.Second
	// SummaryTimeout is the silence after which a region gets no spilled viewers.
	SummaryTimeout = 3 * SummaryInterval
	// holdDuration keeps a new replica until the redirected viewer has arrived.
	holdDuration = 3 * time.Second
	// startTimeout is how long a new replica may take to be reported and to become current.
	startTimeout = 2 * time.Second
)

// ValidateValues returns an error that names the first setting outside its range.
func (s Settings) ValidateValues() error {
	for _, setting := range []struct {
		name           string
		value, minimum int64
	}{
		{"ViewersPerReplica", int64(s.ViewersPerReplica), 1},
		{"ForecastHorizon", int64(s.ForecastHorizon), 0},
		{"RedirectsPerReplica", int64(s.RedirectsPerReplica), 1},
		{"MaxSpeculativeReplicas", int64(s.MaxSpeculativeReplicas), 0},
		{"MaxFanOut", int64(s.MaxFanOut), 1},
		{"MaxDepth", int64(s.MaxDepth), 2},
		{"ShrinkDelay", int64(s.ShrinkDelay), 0},
		{"NearbyReplicaRoundTrip", int64(s.NearbyReplicaRoundTrip), 0},
	} {
		if setting.value < setting.minimum {
			return fmt.Errorf("setting %s is %d, expected at least %d", setting.name, setting.value, setting.minimum)
		}
	}
	if s.SmallStreamReserve < 0 || s.SmallStreamReserve > maxReserveShare {
		return fmt.Errorf("setting SmallStreamReserve is %v, expected 0 to %v", s.SmallStreamReserve, maxReserveShare)
	}
	if !(min(s.StandbyFreeShare, s.StandbyCapacityShare) > 0 && max(s.StandbyFreeShare, s.StandbyCapacityShare) <= 1) {
		return fmt.Errorf("settings StandbyFreeShare and StandbyCapacityShare are %v and %v, expected above 0 and at most 1", s.StandbyFreeShare, s.StandbyCapacityShare)
	}
	if rules := []HostingRule{HostOnSurge, HostOnJoinRate, HostBelowTarget}; !slices.Contains(rules, s.HostingRule) {
		return fmt.Errorf("setting HostingRule is %q, expected one of %q", s.HostingRule, rules)
	}
	if !(s.MoveCopyShare >= 0 && s.MoveCopyShare <= 1) {
		return fmt.Errorf("setting MoveCopyShare is %v, expected 0 to 1", s.MoveCopyShare)
	}
	if !(s.SpareReplicasPerViewer >= 0 && s.SpareReplicasPerViewer <= 1) {
		return fmt.Errorf("setting SpareReplicasPerViewer is %v, expected 0 to 1", s.SpareReplicasPerViewer)
	}
	if !(s.RelayCostShare >= 0 && s.RelayCostShare <= 1) {
		return fmt.Errorf("setting RelayCostShare is %v, expected 0 to 1", s.RelayCostShare)
	}
	if !(s.SurgeViewersPerServer >= 0) {
		return fmt.Errorf("setting SurgeViewersPerServer is %v, expected at least 0", s.SurgeViewersPerServer)
	}
	return nil
}
