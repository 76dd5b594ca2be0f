package client

// directoryRotation selects the directory for each attempt of one join or resume. Neighbors in
// the preference list tend to share a region, and therefore its faults.
type directoryRotation struct {
	index      int
	skipCount  int
	hasWrapped bool
	// responderIndex is the directory that answered last, if hasResponder is true.
	responderIndex int
	hasResponder   bool
}

// advanceIndex selects the next of directoryCount directories. It follows a failure that cost no time.
func (r *directoryRotation) advanceIndex(directoryCount int) {
	r.index = (r.index + 1) % directoryCount
	r.hasWrapped = r.hasWrapped || r.index == 0
}

// skipAhead follows a failure that cost time, or one in a resume that has none to lose.
// It advances by 1, 2, 4 and so on to leave a failed region early. After the end of the list,
// the rotation visits every directory in order.
func (r *directoryRotation) skipAhead(directoryCount int) {
	if r.hasWrapped || r.index == directoryCount-1 {
		r.advanceIndex(directoryCount)
		return
	}
	r.index = min(r.index+1<<r.skipCount, directoryCount-1)
	r.skipCount++
}

// selectHedge returns a directory for which hasAsked is false, which must exist. The one that
// answered last comes first, so a search through failed regions does not end without a response.
func (r *directoryRotation) selectHedge(directoryCount int, hasAsked func(index int) bool) int {
	if r.hasResponder && !hasAsked(r.responderIndex) {
		return r.responderIndex
	}
	r.skipAhead(directoryCount)
	for hasAsked(r.index) {
		r.advanceIndex(directoryCount)
	}
	return r.index
}

// recordResponse selects the directory at index, unless that would undo the search for another.
func (r *directoryRotation) recordResponse(index int) {
	if !r.hasResponder || index != r.responderIndex {
		r.index, r.responderIndex, r.hasResponder = index, index, true
	}
}
