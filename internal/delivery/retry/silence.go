package retry

import "time"

const (
	// lateResponseWeight prompt responses make up for a late one.
	lateResponseWeight = 8
	maxDoublingCount   = 2
)

// adaptiveTimeout is the silence timeout. A late response shows that a timeout has started attempts in vain. One may
// be a node's pause. Each further one doubles the timeout: the path is congested, and those attempts would keep it so.
type adaptiveTimeout struct {
	base      time.Duration
	lateScore int
}

func (t *adaptiveTimeout) recordResponse(silence time.Duration) {
	if silence > t.base {
		t.lateScore = min(t.lateScore+lateResponseWeight, (1+maxDoublingCount)*lateResponseWeight)
	} else {
		t.lateScore = max(t.lateScore-1, 0)
	}
}

func (t *adaptiveTimeout) getTimeout() time.Duration {
	return t.base << (max(t.lateScore-1, 0) / lateResponseWeight)
}
