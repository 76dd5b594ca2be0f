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

// storedEncoder is an EncoderRecord, or the history of runs that release 61c0118 has stored under its key.
type storedEncoder struct {
	EncoderRecord
	Runs []struct {
		KeyDigest []byte `json:"key_digest"`
		Last      struct {
			RunName uint64 `json:"run_name"`
			Index   uint64 `json:"index"`
		} `json:"last"`
		InitSection []byte  `json:"section"`
		EndIndex    *uint64 `json:"end_index"`
	} `json:"runs"`
}

// migrateRecord makes the last run of a history the first high-water mark.
func (s storedEncoder) migrateRecord() EncoderRecord {
	if len(s.Runs) == 0 {
		return s.EncoderRecord
	}
	run := s.Runs[len(s.Runs)-1]
	record := EncoderRecord{KeyDigest: run.KeyDigest, RunName: run.Last.RunName, MinIndex: run.Last.Index + 1}
	if run.EndIndex != nil {
		record.MinIndex = max(record.MinIndex, *run.EndIndex+1)
	}
	if run.InitSection != nil {
		record.InitSections = map[string][]byte{"": run.InitSection}
	}
	return record
}
