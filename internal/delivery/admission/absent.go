package admission

import (
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// AbsenceDuration is the time from the expiry of a slot to that of its viewer's token.
	AbsenceDuration = token.Lifetime - timeouts.SlotLease
	// maxCoveredAbsentPercent of absent viewers fit into the reserve for displaced viewers, even after new viewers have
	// filled the server. That covers the ordinary departures of HLS players, which never say that they leave.
	maxCoveredAbsentPercent = displacedTotalPercent - newTotalPercent
)

// AddAbsentBps changes the rate of the viewers whose slot has expired while their token is valid. Silence does not prove that
// a viewer has left, so new viewers do not get that capacity.
func (b *Budget) AddAbsentBps(deltaBps int64) { b.absentBps += deltaBps }

// getUncoveredAbsentBps returns the capacity that absent viewers keep from new ones.
func (b *Budget) getUncoveredAbsentBps() int64 {
	if b.absentBps <= b.computeShare(maxCoveredAbsentPercent) {
		return 0
	}
	return b.absentBps
}
