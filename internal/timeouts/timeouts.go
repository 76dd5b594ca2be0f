// Package timeouts has the base values of the delivery protocol, and every timeout that follows
// from them. Servers, the viewer client and the simulator share it.
package timeouts

import "time"

// Base values.
const (
	// FreshnessBound is the longest time from a save until each viewer has the segment, a marker, a
	// redirect or a refusal.
	FreshnessBound = 6 * time.Second
	// SegmentDuration is the nominal media duration of a segment.
	SegmentDuration = 2 * time.Second
	// ProofInterval is the time between two freshness proofs of a stream.
	ProofInterval = 500 * time.Millisecond
	// PathAllowance bounds one round trip between any two hosts, with its queueing.
	PathAllowance = 400 * time.Millisecond
	// SlotLease is the lifetime of a slot after its last request.
	SlotLease = 10 * time.Second
)

// Derived values.
const (
	// ResumeAllowance is the part of FreshnessBound that is reserved for a resume or a refusal.
	ResumeAllowance = FreshnessBound / 6
	// BodyDeadline is the age of a segment at which its last byte must have reached the viewer.
	BodyDeadline = FreshnessBound - ResumeAllowance
	// HeaderDeadline is the longest time for which a running server holds a live request.
	HeaderDeadline = SegmentDuration + ProofInterval
	// SilenceTimeout is the time without a byte after which a viewer suspects its server.
	SilenceTimeout = HeaderDeadline + PathAllowance
)
