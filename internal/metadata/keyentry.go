package metadata

import (
	"bytes"

	"bitlark.example/bitlark/internal/cluster"
)

// firstCountedOrder is the lowest StreamKey.Order that this release assigns. It exceeds the clock readings that
// 61c0118 has stored as orders, and with a minimum number it stays below 2^53, which every JSON tool preserves.
const firstCountedOrder = 1 << 52

// KeyEntry is the access state of one stream. Each field has its own order and merges by itself, so a further
// kind of state is a further field, with a rule in mergeKeyEntries and a prefix in listKeyEntries.
type KeyEntry struct {
	Key      StreamKey             `json:"key,omitzero"`
	Takedown Takedown              `json:"takedown,omitzero"`
	Access   cluster.AccessVersion `json:"access,omitzero"`
}

// KeyEntries has a KeyEntry by stream.
type KeyEntries = map[string]KeyEntry

// computeNextOrder returns the Order of the successor of k above the orders of each history that precedes minNumber.
func (k StreamKey) computeNextOrder(minNumber uint64) uint64 {
	firstOrder := (firstCountedOrder + minNumber) &^ 1
	if k.Order == 0 && k.Digest == nil {
		return firstOrder
	}
	return max(k.Order+1, firstOrder) | 1
}

// isFirstKey reports whether the key is known to have no predecessor. A KeyTable omits such an entry, because its
// loss revives nothing.
func (e KeyEntry) isFirstKey() bool {
	return e.Takedown.Epoch == 0 && e.Access == 0 && e.Key.Digest != nil && e.Key.Order >= firstCountedOrder && e.Key.Order&1 == 0
}

// mergeKeyEntries returns the later key, takedown and access of two copies of one stream's entry.
func mergeKeyEntries(a, b KeyEntry) KeyEntry {
	if b.Takedown.Epoch > a.Takedown.Epoch {
		a, b = b, a
	}
	a.Access = max(a.Access, b.Access)
	if precedesUnorderedTakedown(b, a.Takedown) {
		return a
	}
	a.Key = mergeKeys(mergeKeys(a.Key, b.Key), StreamKey{Order: a.Takedown.KeyOrder})
	return a
}

// mergeKeys returns the later of a and b. It revokes two different keys of one Order, because either may be the revoked one.
func mergeKeys(a, b StreamKey) StreamKey {
	switch {
	case b.Order > a.Order || (b.Order == a.Order && a.Digest == nil):
		return b
	case b.Order == a.Order && b.Digest != nil && !bytes.Equal(a.Digest, b.Digest):
		return StreamKey{Order: a.Order + 1}
	}
	return a
}

func (e KeyEntry) isEqual(other KeyEntry) bool {
	return e.Key.Order == other.Key.Order && bytes.Equal(e.Key.Digest, other.Key.Digest) &&
		e.Takedown.Epoch == other.Takedown.Epoch && e.Access == other.Access
}

// isKeyAmbiguous reports whether merged lacks the key of source only because the order of that key is unknown.
func isKeyAmbiguous(source, merged KeyEntry) bool {
	if source.Key.Digest == nil || merged.Key.Digest != nil {
		return false
	}
	if precedesUnorderedTakedown(source, merged.Takedown) {
		return source.Key.Order > max(migratedOrder, merged.Key.Order)
	}
	return merged.Key.Order == source.Key.Order+1 && merged.Key.Order != merged.Takedown.KeyOrder
}
