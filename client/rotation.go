package client

// directoryRotation selects the directory for each attempt of one join or resume. Neighbors in
// the preference list tend to share a region, and therefore its faults.
type directoryRotation struct {
	index      int
	skipCount  int
	hasWrapped bool
}

// advanceIndex selects the next of directoryCount directories. It follows a failure that cost no time.
func (r *directoryRotation) advanceIndex(directoryCount int) {
	r.index = (r.index + 1) % directoryCount
	r.hasWrapped = r.hasWrapped || r.index == 0
}

// skipAhead follows a failure that cost time, or one in a resume that has none to lose.
// It advances by 1, 2, 4 and so on to leave a failed
// region early. After the end of the list, the rotation visits every directory in order.
func (r *directoryRotation) skipAhead(directoryCount int) {
	if r.hasWrapped || r.index == directoryCount-1 {
		r.advanceIndex(directoryCount)
		return
	}
	r.index = min(r.index+1<<r.skipCount, directoryCount-1)
	r.skipCount++
}
