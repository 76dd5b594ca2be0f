package metadata

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"
)

func buildKeyEntry(key string, order uint64, takedown Takedown) KeyEntry {
	entry := KeyEntry{Key: StreamKey{Order: order}, Takedown: takedown}
	if key != "" {
		entry.Key.Digest = computeKeyDigest(key)
	}
	return entry
}

func TestMergeKeepsOnlyTheLatestKey(t *testing.T) {
	t.Parallel()
	none, unordered, ordered := Takedown{}, Takedown{Epoch: 5}, Takedown{Epoch: 5, KeyOrder: 200}
	early := Takedown{Epoch: 5, KeyOrder: uint64(time.Now().Add(time.Hour).UnixMicro())}
	firstOrder := StreamKey{}.computeNextOrder(0)
	restoredOrder := StreamKey{}.computeNextOrder(uint64(time.Now().UnixMicro()))
	for name, test := range map[string]struct {
		a, b        KeyEntry
		expectedKey string
		isAmbiguous bool
	}{
		"the key precedes the takedown":           {a: buildKeyEntry("key", 100, none), b: KeyEntry{Takedown: ordered}},
		"the key follows the takedown":            {a: buildKeyEntry("key", 300, none), b: KeyEntry{Takedown: ordered}, expectedKey: "key"},
		"the clock of the takedown was ahead":     {a: buildKeyEntry("key", 100, none), b: KeyEntry{Takedown: early}},
		"a key follows a clock that was ahead":    {a: buildKeyEntry("key", restoredOrder, none), b: KeyEntry{Takedown: early}, expectedKey: "key"},
		"a takedown follows a first key":          {a: buildKeyEntry("key", firstOrder, none), b: KeyEntry{Takedown: Takedown{Epoch: 1, KeyOrder: firstOrder + 1}}},
		"a first key follows a restore":           {a: buildKeyEntry("key", restoredOrder, none), b: buildKeyEntry("lost", firstOrder+999, none), expectedKey: "key"},
		"key and takedown are of 074a7c2":         {a: buildKeyEntry("key", 0, none), b: KeyEntry{Takedown: unordered}},
		"the key of 074a7c2 is migrated":          {a: buildKeyEntry("key", 1, none), b: KeyEntry{Takedown: unordered}},
		"074a7c2 has deleted a key of 61c0118":    {a: buildKeyEntry("key", 100, none), b: KeyEntry{Takedown: unordered}, isAmbiguous: true},
		"the key is from after the upgrade":       {a: buildKeyEntry("key", firstOrder, none), b: KeyEntry{Takedown: unordered}, expectedKey: "key"},
		"the key follows an earlier takedown":     {a: buildKeyEntry("key", 0, Takedown{Epoch: 3}), b: KeyEntry{Takedown: unordered}},
		"one copy has the takedown and a key":     {a: buildKeyEntry("key", 0, unordered), b: KeyEntry{Takedown: unordered}, expectedKey: "key"},
		"two keys have no order":                  {a: buildKeyEntry("key", 0, none), b: buildKeyEntry("other", 0, none), isAmbiguous: true},
		"a restore of 61c0118 has stored order 2": {a: buildKeyEntry("key", 1, unordered), b: buildKeyEntry("", 2, none), isAmbiguous: true},
	} {
		for _, copies := range [][]KeyEntries{{{"s": test.a}, {"s": test.b}}, {{"s": test.b}, {"s": test.a}, {"s": test.b}}} {
			merged, ambiguousStreams := mergeKeyCopies(copies...)
			if !bytes.Equal(merged["s"].Key.Digest, buildKeyEntry(test.expectedKey, 0, none).Key.Digest) || slices.Contains(ambiguousStreams, "s") != test.isAmbiguous {
				t.Errorf("%s: merge = %+v with the ambiguous streams %q, expected key %q and ambiguity %v", name, merged, ambiguousStreams, test.expectedKey, test.isAmbiguous)
			}
			if expected := max(test.a.Takedown.Epoch, test.b.Takedown.Epoch); merged["s"].Takedown.Epoch != expected {
				t.Errorf("%s: takedown = %+v, expected epoch %d", name, merged["s"].Takedown, expected)
			}
		}
	}
}

func TestTakedownReachesObserversAndDiskWithoutTheEarlierOnes(t *testing.T) {
	t.Parallel()
	entries := make(KeyEntries)
	for index := range 100 {
		entries[fmt.Sprint("stream-", index)] = KeyEntry{Takedown: Takedown{Epoch: 2}}
	}
	table := NewKeyTable([]KeyTableRecord{{Entries: entries}})
	table.TakeChanges()
	var observedCounts []int
	table.ObserveTakedowns(t.Context(), func(takedowns map[string]Takedown) { observedCounts = append(observedCounts, len(takedowns)) })
	table.MergeEntries(KeyEntries{"stream-0": {Takedown: Takedown{Epoch: 1}}, "stream-1": {Takedown: Takedown{Epoch: 3}}})
	if changes := table.TakeChanges().Entries; len(changes) != 1 || !slices.Equal(observedCounts, []int{100, 1}) {
		t.Errorf("changes = %+v with the observed counts %v, expected only stream-1 after the first 100", changes, observedCounts)
	}
}
