package metadata

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"bitlark.example/bitlark/internal/cluster"
)

// snapshotRecordLength bounds the entries that one damaged record of a snapshot takes with it.
const snapshotRecordLength = 16

// KeyCursor identifies a change of the key table: by its generation, and the revision at which it has modified revocationKey.
type KeyCursor struct {
	GenerationID string `json:"generation_id"`
	MinNumber    uint64 `json:"number_floor,omitempty"`
	Revision     int64  `json:"revision"`
}

// Compare returns a negative value if c precedes other, a positive one if c follows other, and otherwise 0.
func (c KeyCursor) Compare(other KeyCursor) int {
	return cmp.Or(cmp.Compare(c.MinNumber, other.MinNumber), cmp.Compare(c.Revision, other.Revision))
}

// KeyTableRecord is a part of a stored KeyTable.
type KeyTableRecord struct {
	Entries KeyEntries `json:"entries,omitempty"`
	// Cursor covers this record and all earlier ones. Only that of the last record counts.
	Cursor KeyCursor `json:"cursor,omitzero"`
}

// KeyTable is a node's copy of all replaced keys, takedowns and changes of access. It is safe for concurrent use.
//
// Entries only merge and are never deleted, so no source can make the table older. The table has every change up to
// its cursor, and may have later ones. A server keeps it on disk, and a restore merges the tables of all servers.
type KeyTable struct {
	updateMutex sync.Mutex // Serializes the updates, and guards observers.
	observers   []*func(map[string]Takedown)

	// accessByStream has each Access of entries that is not 0. Every playback request reads it, so it needs no lock.
	accessByStream sync.Map

	mu      sync.RWMutex // Guards the fields below.
	entries KeyEntries
	cursor  KeyCursor
	// changedEntries are those since the last TakeChanges.
	changedEntries KeyEntries
	changeCount    uint64
}

// NewKeyTable returns the table that has produced records, which are the results of BuildSnapshot and then of TakeChanges.
func NewKeyTable(records []KeyTableRecord) *KeyTable {
	table := &KeyTable{entries: make(KeyEntries), changedEntries: make(KeyEntries)}
	for _, record := range records {
		table.MergeEntries(record.Entries)
		table.cursor = record.Cursor
	}
	return table
}

// GetCursor returns the last change up to which the table is complete and its observers have returned.
// All nodes that have caught up have the same cursor.
func (t *KeyTable) GetCursor() KeyCursor {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.cursor
}

// GetEntry returns the zero KeyEntry if the table has none of stream.
func (t *KeyTable) GetEntry(stream string) KeyEntry {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.entries[stream]
}

// GetAccess is GetEntry(stream).Access without a lock or an allocation.
func (t *KeyTable) GetAccess(stream string) cluster.AccessVersion {
	stored, _ := t.accessByStream.Load(stream)
	version, _ := stored.(cluster.AccessVersion)
	return version
}

// MergeAccess is MergeEntries for the access of one stream. It takes no lock if the table is current.
func (t *KeyTable) MergeAccess(stream string, version cluster.AccessVersion) {
	if version > t.GetAccess(stream) {
		t.MergeEntries(KeyEntries{stream: {Access: version}})
	}
}

func (t *KeyTable) listEntries() KeyEntries {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return maps.Clone(t.entries)
}

// ListTakedowns returns a copy of all takedowns, by stream.
func (t *KeyTable) ListTakedowns() map[string]Takedown {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return selectTakedowns(t.entries)
}

func selectTakedowns(entries KeyEntries) map[string]Takedown {
	takedowns := make(map[string]Takedown)
	for stream, entry := range entries {
		if entry.Takedown.Epoch != 0 {
			takedowns[stream] = entry.Takedown
		}
	}
	return takedowns
}

// MergeEntries adds what is newer in entries, and returns after the observers. Its cost depends only on len(entries).
func (t *KeyTable) MergeEntries(entries KeyEntries) {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	takedowns := make(map[string]Takedown)
	t.mu.Lock()
	for stream, entry := range entries {
		previous := t.entries[stream]
		merged := mergeKeyEntries(previous, entry)
		if merged.isEqual(previous) || (merged.isFirstKey() && previous.Key.Order == 0) {
			continue
		}
		t.entries[stream], t.changedEntries[stream] = merged, merged
		t.changeCount++
		if merged.Access != previous.Access {
			t.accessByStream.Store(stream, merged.Access)
		}
		if merged.Takedown.Epoch != previous.Takedown.Epoch {
			takedowns[stream] = merged.Takedown
		}
	}
	t.mu.Unlock()
	if len(takedowns) > 0 {
		for _, observe := range t.observers {
			(*observe)(takedowns)
		}
	}
}

// moveCursor follows the MergeEntries of all changes up to next. An earlier next replaces only the cursor previous.
func (t *KeyTable) moveCursor(previous, next KeyCursor) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cursor != next && (t.cursor == previous || next.Compare(t.cursor) > 0) {
		t.cursor = next
		t.changeCount++
	}
}

// ObserveTakedowns calls observe with all takedowns, by stream, before it returns, and with each later one until
// ctx ends. observe must not modify the map or the table.
func (t *KeyTable) ObserveTakedowns(ctx context.Context, observe func(map[string]Takedown)) {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	observe(t.ListTakedowns())
	t.observers = append(t.observers, &observe)
	context.AfterFunc(ctx, func() {
		t.updateMutex.Lock()
		defer t.updateMutex.Unlock()
		index := slices.Index(t.observers, &observe)
		t.observers = slices.Delete(t.observers, index, index+1)
	})
}

// GetChangeCount returns a number that rises with each change of an entry or of the cursor.
func (t *KeyTable) GetChangeCount() uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.changeCount
}

// TakeChanges returns the cursor, and the entries that have changed since the last call.
func (t *KeyTable) TakeChanges() KeyTableRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := KeyTableRecord{t.changedEntries, t.cursor}
	t.changedEntries = make(KeyEntries)
	return record
}

// BuildSnapshot returns the records of the whole table.
func (t *KeyTable) BuildSnapshot() (records []KeyTableRecord) {
	cursor := t.GetCursor() // The entries must not be older.
	for _, entries := range splitKeyEntries(t.listEntries(), snapshotRecordLength) {
		records = append(records, KeyTableRecord{Entries: entries})
	}
	return append(records, KeyTableRecord{Cursor: cursor})
}

// splitKeyEntries returns parts of up to maxLength entries. Equal arguments give equal parts.
func splitKeyEntries(entries KeyEntries, maxLength int) (parts []KeyEntries) {
	for streams := range slices.Chunk(slices.Sorted(maps.Keys(entries)), maxLength) {
		part := make(KeyEntries, len(streams))
		for _, stream := range streams {
			part[stream] = entries[stream]
		}
		parts = append(parts, part)
	}
	return parts
}
