package metadata

// migratedOrder is the StreamKey.Order of a key that 074a7c2 or 1924d69 has stored without one, and that a later release
// has found current. It outranks the keys in the backups of those releases.
const migratedOrder = 1

// migrateCurrentEntry orders entry, which is from an intact etcd. known is the latest takedown of its stream that the node has. A
// restore of an earlier release may have lost that takedown, and the current key has then followed it.
func migrateCurrentEntry(entry KeyEntry, known Takedown) KeyEntry {
	if entry.Key.Digest != nil {
		entry.Key.Order = max(entry.Key.Order, migratedOrder)
	}
	if known.Epoch > entry.Takedown.Epoch && entry.Key.Order > migratedOrder {
		entry.Takedown = known
	}
	return entry
}

// precedesUnorderedTakedown reports whether takedown is one of 074a7c2, which has no KeyOrder, and the source of the key
// of entry had not seen it. Only a key of this release is then known to be later.
func precedesUnorderedTakedown(entry KeyEntry, takedown Takedown) bool {
	return takedown.KeyOrder == 0 && takedown.Epoch > entry.Takedown.Epoch && entry.Key.Digest != nil && entry.Key.Order < firstCountedOrder
}
