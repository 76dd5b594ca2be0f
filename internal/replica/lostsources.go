package replica

import "time"

// HasLostSources reports whether r hears from no source. It is false while a source answers without a proof, as during a
// takeover, which the stream's other replicas wait for too.
func (r *Replica) HasLostSources() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.isOrigin && (!r.upstream.hasAnswered || time.Since(r.upstream.heardAt) > silenceTimeout)
}
