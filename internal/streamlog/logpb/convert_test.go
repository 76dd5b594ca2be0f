package logpb

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
)

// The literal is the metadata of a log entry in format version 1, one field on each line. Servers
// have it on disk, so every later release must read it.
func TestLogMetadataOfVersion1(t *testing.T) {
	encoded := "\x0a\x4a" +
		"\x08\x03" +
		"\x10\x11" +
		"\x18\x10" +
		"\x20\x01" +
		"\x28\x02" +
		"\x30\x80\xa8\xd6\xb9\x07" +
		"\x3a\x0avideo/mp2t" +
		"\x40\xdc\x0b" +
		"\x4a\x20\x01" + strings.Repeat("\x00", 30) + "\xff" +
		"\x52\x05run-1" +
		"\x58\x0f" +
		"\x10\x01"
	expected := metadata.EntryHeader{Section: metadata.Section{Epoch: 3, BroadcastID: "run-1", Index: 15, Info: segment.Info{
		Number: 17, PreviousNumber: 16, Discontinuity: true, DiscontinuityCount: 2,
		Duration: 2 * time.Second, ContentType: "video/mp2t", Size: 1500, Digest: segment.Digest{0: 1, 31: 255},
	}}}
	var stored StoredSegment
	if err := proto.Unmarshal([]byte(encoded), &stored); err != nil {
		t.Fatal(err)
	}
	if actual := DecodeSegment(stored.Segment); !reflect.DeepEqual(actual, expected) || !stored.Saved {
		t.Errorf("decoded metadata = %+v with saved %v, expected %+v with saved true", actual, stored.Saved, expected)
	}
	if actual := EncodeSegment(expected); !proto.Equal(actual, stored.Segment) {
		t.Errorf("encoded segment = %v, expected %v", actual, stored.Segment)
	}
}
