package media

import (
	"testing"

	"github.com/asticode/go-astits"
)

func TestProgramTablesRetainABoundedState(t *testing.T) {
	tables := newProgramTables()
	var streams []*astits.PMTElementaryStream
	for pid := range uint16(800) {
		streams = append(streams, &astits.PMTElementaryStream{ElementaryPID: pid})
	}
	for pid := uint16(0x20); pid < 0x40; pid++ {
		tables.setPrograms([]*astits.PATProgram{{ProgramMapID: pid, ProgramNumber: 1}})
		for number := range uint16(253) {
			tables.setTracks(tables.byPID[pid], &astits.PMTData{ProgramNumber: number, ElementaryStreams: streams})
		}
		first, next := newPacket(pid, []byte("\x00\x02\xBF\xFD")), newPacket(pid, nil)
		first[1], next[3], next[4] = first[1]|unitStartFlag, 0x30, 182 // The latter has one byte of payload.
		tables.addPacket(first)
		for range 1000 {
			tables.addPacket(next)
		}
	}
	entryCount, partialBytes := 0, 0
	for _, current := range tables.byPID {
		partialBytes += len(current.partial)
		for _, formats := range current.formats {
			entryCount += 1 + len(formats)
		}
	}
	if len(tables.byPID) != 2 || entryCount != maxEntryCount || partialBytes > maxSectionPackets*packetSize {
		t.Errorf("%d tables have %d entries and %d bytes of incomplete sections, expected 2 with %d entries", len(tables.byPID), entryCount, partialBytes, maxEntryCount)
	}
}
