package replica

import (
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/replica/replicapb"
)

// encodeLease returns this server's lease of stream on the clock of a peer, or nil.
func (h *Hub) encodeLease(stream string, anchor clockAnchor) *replicapb.Lease {
	if h.options.Leases == nil || anchor.clockID == 0 {
		return nil
	}
	lease := h.options.Leases.GetLease(stream)
	if !lease.IsValid() {
		return nil
	}
	return &replicapb.Lease{IssuedAt: anchor.convertTime(lease.IssuedAt), Policy: access.EncodePolicy(lease.Policy)}
}

// addLease ignores a lease that is dated after its arrival, which shows that this machine's clock has stopped.
// The caller holds no replica's lock, because the lease may have a takedown.
func (h *Hub) addLease(stream string, encoded *replicapb.Lease, now time.Time) {
	if h.options.Leases != nil && encoded.IssuedAt <= h.clock.getReading(now) {
		issuedAt := h.clock.convertToLocalTime(h.clock.decodeReading(encoded.IssuedAt, now))
		h.options.Leases.AddLease(stream, access.Lease{IssuedAt: issuedAt, Policy: access.DecodePolicy(encoded.Policy)})
	}
}
