package ownership

import (
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// proveByPartner issues a proof if the partner had not sealed the epoch at validAt. Every later
// epoch needs a seal on one of the two holders, or a jump.
func (d *failureDetector) proveByPartner(validAt time.Time) {
	if d.stream.isOpen() && d.isTrusted() {
		d.publishProof(validAt)
	}
}

// proveByRecord issues a proof if the epoch was still current at validAt. Nothing is saved in it
// without this server, so viewers stay served while a takeover is slow or impossible.
func (d *failureDetector) proveByRecord(validAt time.Time) {
	s := d.stream
	if s.role == roleOwner && s.appender.pending != nil && s.appender.pending.replicating {
		validAt = timing.GetEarlier(validAt, s.appender.pending.replicatingAt) // The backup may have exposed it since.
	}
	d.publishProof(validAt)
}

// publishProof states that s.tail was the newest segment at validAt.
func (d *failureDetector) publishProof(validAt time.Time) {
	s := d.stream
	d.provedAt = timing.GetLater(d.provedAt, validAt)
	if mayHaveNewerSegment(s.record, s.tail.Number) {
		return
	}
	location := s.record.GetLocation()
	s.node.effects.PublishProof(location,
		segment.Proof{NewestNumber: s.tail.Number, Ended: !location.Live, IsFinal: !location.Live && s.tail.Number <= s.record.Playlist.FinalNumber, ValidAt: validAt})
}
