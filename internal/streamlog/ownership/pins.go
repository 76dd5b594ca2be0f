package ownership

import (
	"slices"
	"time"
)

// PinDuration is how long one call of PinSegment defers an expiry.
const PinDuration = 25 * time.Second

// expiryPin keeps position, and so all later positions, until endsAt. It changes no expiry time, so no listing shows it.
type expiryPin struct {
	position uint64
	endsAt   time.Time
}

// expiryPins is ascending by position and by endsAt.
type expiryPins []expiryPin

// PinSegment keeps a segment for the retry of a client whose fetch has been refused. The pin also applies
// if this server lacks the segment, because an owner's expiry deletes the copy of its backup.
func (n *Node) PinSegment(now time.Time, name string, number uint64) {
	n.beginEvent(now)
	s := n.streamsByName[name]
	if s == nil || number < s.window.findFirstNumber(s.window.expiredThrough) || number > s.tail.Number {
		return
	}
	position := max(s.window.findStartPosition(number), s.window.expiredThrough+1)
	others := slices.DeleteFunc(s.window.pins, func(pin expiryPin) bool { return pin.position >= position || now.After(pin.endsAt) })
	s.window.pins = append(others, expiryPin{position, now.Add(PinDuration)})
}

// limitExpiry returns the highest position up to duePosition that may expire at now. No pin applies after maxExpiresAt.
func (p expiryPins) limitExpiry(now time.Time, duePosition uint64, maxExpiresAt time.Time) uint64 {
	index := slices.IndexFunc(p, func(pin expiryPin) bool { return !now.After(pin.endsAt) })
	if index < 0 || now.After(maxExpiresAt) {
		return duePosition
	}
	return min(duePosition, p[index].position-1)
}
