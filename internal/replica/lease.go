package replica

import (
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/replica/replicapb"
)

// encodeLease adds to encoded this server's lease of stream on the clock of a peer, if it is valid.
func (h *Hub) encodeLease(encoded *replicapb.Status, stream string, anchor clockAnchor) {
	if h.options.Leases == nil || anchor.clockID == 0 {
		return
	}
	if lease := h.options.Leases.GetLease(stream); lease.IsValid() {
		encoded.HasLease, encoded.LeaseIssuedAt = true, anchor.convertTime(lease.IssuedAt)
		encoded.LeasePolicy = access.EncodePolicy(lease.Policy)
	}
}

// addLease ignores a lease that is dated after its arrival, which shows that this machine's clock has stopped.
// The caller holds no replica's lock, because the lease may have a takedown.
func (h *Hub) addLease(stream string, encoded *replicapb.Status, now time.Time) {
	if h.options.Leases != nil && encoded.LeaseIssuedAt <= h.clock.getReading(now) {
		issuedAt := h.clock.convertToLocalTime(h.clock.decodeReading(encoded.LeaseIssuedAt, now))
		h.options.Leases.AddLease(stream, access.Lease{IssuedAt: issuedAt, Policy: access.DecodePolicy(encoded.LeasePolicy)})
	}
}
