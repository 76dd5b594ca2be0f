package history

import (
	"cmp"
	"slices"
	"time"
)

const (
	// recoveryAllowance extends each fault, for the viewers that are still resuming when it ends.
	recoveryAllowance = 10 * time.Second
	// shortageRecoveryAllowance replaces recoveryAllowance for FaultShortage.
	shortageRecoveryAllowance = 5 * time.Second
)

// FaultKind selects the clauses that a Fault excuses.
type FaultKind string

// The kinds of faults.
const (
	// FaultStop is a kill or a pause.
	FaultStop FaultKind = "stop"
	// FaultOutage is a FaultStop that leaves no server. It also excuses late segments and fetches
	// without an answer, but no wrong answer.
	FaultOutage FaultKind = "outage"
	// FaultNetwork is a partition or a changed delay between running nodes.
	FaultNetwork FaultKind = "network"
	// FaultShortage is a limit on CPU time. It also excuses lateness.
	FaultShortage FaultKind = "shortage"
)

// Fault is the time in which a fault was in effect, and what it touched. A kill without a restart
// has End == Start.
type Fault struct {
	Kind  FaultKind `json:"kind"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// Hosts holds the public host:port of each failing node.
	Hosts []string `json:"hosts,omitzero"`
	// Streams has a key for each touched stream. Its value lists the hosts whose replicas of that
	// stream did not depend on a failing node. It is empty only if a holder may be failing.
	Streams map[string][]string `json:"streams,omitzero"`
	// UnknownStreams may or may not be touched.
	UnknownStreams map[string]bool `json:"unknown_streams,omitzero"`
}

// scope names what a failure of a clause depended on.
type scope struct {
	Stream string
	// Server is the host that served the viewer. It is empty if that is unknown or there is no viewer.
	Server string
	// Peer is the other host that the client asked, if any.
	Peer string
}

func compareScopes(a, b scope) int {
	return cmp.Or(cmp.Compare(a.Stream, b.Stream), cmp.Compare(a.Server, b.Server), cmp.Compare(a.Peer, b.Peer))
}

func (f *Fault) overlapsSecond(second int64, clockError time.Duration) bool {
	allowance := recoveryAllowance
	if f.Kind == FaultShortage {
		allowance = shortageRecoveryAllowance
	}
	return second >= f.Start.Add(-clockError).Unix() && second <= f.End.Add(allowance+clockError).Unix()
}

// excusesFinding reports whether the promises allow the finding, if it is in the time of f. assumesTouched
// decides for the UnknownStreams, and for a viewer whose server is not recorded.
func (f *Fault) excusesFinding(key findingKey, assumesTouched bool) bool {
	isDirect := f.Kind == FaultOutage || slices.Contains(f.Hosts, key.Scope.Server) || slices.Contains(f.Hosts, key.Scope.Peer)
	independentHosts, isStreamTouched := f.Streams[getStreamName(key.Scope.Stream)]
	isStreamTouched = isStreamTouched || assumesTouched && f.UnknownStreams[getStreamName(key.Scope.Stream)]
	isUpstream := isStreamTouched && !slices.Contains(independentHosts, key.Scope.Server)
	isHolderTouched := isStreamTouched && len(independentHosts) == 0
	excusesLateness := f.Kind == FaultOutage || f.Kind == FaultShortage
	switch key.Clause {
	case ClauseSkipped:
		return isDirect || isUpstream
	case ClauseSaveDelayed:
		return isDirect || isHolderTouched
	case ClauseDropped:
		return isDirect || isUpstream && key.IsStaleRefusal
	case ClauseUploadDropped:
		return f.Kind != FaultShortage && (isDirect || isHolderTouched)
	case ClauseLate, ClauseResumeLate, ClauseFetchUnanswered:
		return excusesLateness && (isDirect || assumesTouched && isUpstream && key.Scope.Server == "")
	default:
		return false
	}
}

// findServerFailure returns the start of the first kill or pause of server that overlaps [from, until].
func (o CheckOptions) findServerFailure(server string, from, until time.Time) (failedAt instant) {
	for _, fault := range o.Faults {
		isStopped := (fault.Kind == FaultStop || fault.Kind == FaultOutage) && slices.Contains(fault.Hosts, server)
		if isStopped && !fault.Start.After(until.Add(o.ClockError)) && !from.After(fault.End.Add(o.ClockError)) {
			failedAt = selectEarliest(failedAt, newInstant(fault.Start))
		}
	}
	return failedAt
}
