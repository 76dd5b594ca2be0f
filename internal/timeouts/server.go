package timeouts

import "time"

// Derived values of a server.
const (
	// HoldTime is how long a request waits for a segment or a proof. It leaves time for one lookup.
	HoldTime = HeaderDeadline - PathAllowance
	// MaxProofAge is the age of its freshness proof at which a server gives up a viewer.
	MaxProofAge = BodyDeadline - ProofInterval
	// MaxFirstProofAge replaces MaxProofAge for a first body, and leaves it half of BodyDeadline. It also limits api.QueryMaxStale.
	MaxFirstProofAge = BodyDeadline / 2
	// MinEvacuationAge replaces MaxProofAge for the first viewer that an isolated region gives up.
	MinEvacuationAge = MaxFirstProofAge + ProofInterval/2
	// ProofRenewalTime is how long a server keeps its viewers after a clock step has aged all proofs.
	ProofRenewalTime = ProofInterval + PathAllowance
	// SlowLinkRetryDelay is the hint for a link that has carried too little of a body. That is reset after
	// SegmentDuration, so such a link costs one attempt in each FreshnessBound.
	SlowLinkRetryDelay = FreshnessBound - SegmentDuration
	// RestartWait is how long an HLS join waits on an ended broadcast. A directory node sends a viewer
	// there only if it knows of a newer broadcast, whose first segment is then in flight.
	RestartWait = 2 * ProofInterval
	// OwedAge is the age by which a segment must arrive at the declared bitrate to be owed to the viewer.
	OwedAge = FreshnessBound - SegmentDuration
	// MoveLease is how long a server relies on a slot that another server has reserved.
	MoveLease = SlotLease - SegmentDuration
	// RaidLinger is how long a raid stays announced after its switch, for viewers that were resuming then.
	RaidLinger = 3 * SlotLease
	// RateCredit is how far a viewer may run ahead of its reserved rate. It absorbs upload jitter.
	RateCredit = SegmentDuration / 2
	// SourceAnswerMargin is the time that a source has to answer a subscription, besides the network's.
	SourceAnswerMargin = PathAllowance / 8
	// ProbeReplyWindow lets a preferred source answer a probe after another one.
	ProbeReplyWindow = SourceAnswerMargin / 5
)

// ComputeSourceAnswerTimeout returns how long a starting replica waits for the first answer of a source
// at the estimated distance roundTrip. A new connection needs three round trips, and an open one needs one.
func ComputeSourceAnswerTimeout(roundTrip time.Duration, isConnected bool) time.Duration {
	if isConnected {
		return SourceAnswerMargin + 3*roundTrip/2
	}
	return SourceAnswerMargin + 9*roundTrip/2
}

// GetEvacuationWindow returns the proof ages [minAge, minAge + spread) over which a server releases its admitted viewers
// evenly. isPartitioned is true if the server has detected its own partition.
func GetEvacuationWindow(isPartitioned bool) (minAge, spread time.Duration) {
	minAge = MinEvacuationAge
	if isPartitioned {
		minAge = MaxFirstProofAge
	}
	return minAge, MaxProofAge - minAge
}
