package timing

import "time"

// GetEarlier returns the earlier of a and b.
func GetEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// GetEarlierNonzero is GetEarlier, but returns the zero time only if both a and b are zero.
func GetEarlierNonzero(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

// GetLater returns the later of a and b.
func GetLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
