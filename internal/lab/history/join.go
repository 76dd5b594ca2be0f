package history

import "time"

// maxJoinStaleness is the limit of the max_stale parameter.
const maxJoinStaleness = 2500 * time.Millisecond

// validateJoins checks that each first body was the newest segment at the start of its request, less max_stale.
func (v streamValidator) validateJoins() {
	for _, number := range v.numbers {
		joinedAt := v.stream.segments[number].joinedAt
		nextNumber, nextAt := v.findNextAvailable(number)
		if excess := joinedAt.measureSince(nextAt); nextAt != 0 && joinedAt != 0 && excess > v.clockError {
			v.reportViolation(v.newViolation(ClauseStaleJoin, number, joinedAt),
				"a join got this segment, but number %d had been available for %v more than its max_stale", nextNumber, excess)
		}
	}
}
