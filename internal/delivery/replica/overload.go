package replica

import (
	"time"

	"bitlark.example/bitlark/internal/delivery/replica/replicapb"
)

const (
	// overloadReportInterval bounds the reports that one replica sends, however many subscribers it has.
	overloadReportInterval = 400 * time.Millisecond
	// overloadLifetime covers the reports of a server that stays overloaded, and one segment.
	overloadLifetime = 3 * time.Second
)

// ReportOverload tells the owner that this server's link cannot carry what the stream sends above
// its declared bitrate.
func (r *Replica) ReportOverload() {
	r.applyUpdate(func(r *Replica) { r.forwardOverload(time.Now()) })
}

func (r *Replica) forwardOverload(now time.Time) {
	if now.Sub(r.overloadedAt) < overloadReportInterval {
		return
	}
	r.overloadedAt = now
	parent := r.upstream.source
	if r.isOrigin {
		parent = r.location.Owner
	}
	if parent != "" && parent != r.hub.options.Self {
		r.hub.getLink(parent).sendControl(&replicapb.Control{Stream: r.stream, Kind: &replicapb.Control_Overload{}}, true)
	}
}

// IsOverloaded reports whether a server has recently called ReportOverload for stream, here or
// further down the tree.
func (h *Hub) IsOverloaded(stream string) (isOverloaded bool) {
	h.updateReplica(stream, func(r *Replica) { isOverloaded = time.Since(r.overloadedAt) < overloadLifetime })
	return isOverloaded
}
