package egress

// maxSmallLinkBps is the capacity up to which a copy of 1.5 MB needs 10 ms of the link or more. On a faster link it passes
// a burst soon enough, and a whole body in one write costs less CPU time (journal/cost-of-real-bytes.md).
const maxSmallLinkBps = 1_200_000_000

// ComputeMaxUnsentBytes returns how many unsent bytes a viewer's socket should accept, or 0 for no limit.
//
// Without a limit, a body gets all of its grants at the server's rate, and then uses the link at its viewer's. The bodies
// of the last 100 ms or more would thus share the link with the copy or first segment for which the queue has paused.
func ComputeMaxUnsentBytes(capacityBps int64) int {
	if capacityBps > maxSmallLinkBps {
		return 0
	}
	return computeChunkSize(capacityBps) / 2
}
