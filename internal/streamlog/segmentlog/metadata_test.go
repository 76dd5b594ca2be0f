package segmentlog_test

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

func TestLargeMetadataStaysOnDiskAndIsVerified(t *testing.T) {
	disk, entry := memfs.New(), makeEntry(1, 100)
	entry.Metadata = makeEntry(2, 2000).Body
	log := openMemoryLog(t, disk)
	appendEntries(t, log, entry)
	if cachedBytes := len(log.ListEntries()[0].Metadata); cachedBytes > 0 {
		t.Errorf("the index has %d bytes of metadata, expected none", cachedBytes)
	}
	assertReadable(t, log, []segmentlog.Entry{entry})
	assertEntries(t, openMemoryLog(t, disk.CloneDurable()), entry)
	for offset := range disk.GetUsedBytes() {
		disk.FlipBit(8 * offset)
		if _, err := log.ReadEntry(entry.Key); !errors.Is(err, segmentlog.ErrCorrupt) {
			t.Fatalf("ReadEntry with damage at offset %d = %v, expected ErrCorrupt", offset, err)
		}
		disk.FlipBit(8 * offset)
	}
}
