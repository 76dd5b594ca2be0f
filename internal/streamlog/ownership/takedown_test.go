package ownership

import (
	"testing"

	"bitlark.example/bitlark/internal/metadata"
)

func TestTakedownKeepsTheReservedMediaSequenceNumbers(t *testing.T) {
	const minNumber = 1_800_000_000_000_000
	expected := metadata.PlaylistState{SequenceOffset: minNumber, ReservedSequenceLimit: 300_000}
	if actual := BuildTakedownRecord(metadata.StreamRecord{ReservedLimit: minNumber + 300_000, Playlist: expected}).Playlist; actual != expected {
		t.Errorf("playlist state after a takedown = %+v, expected %+v", actual, expected)
	}
}
