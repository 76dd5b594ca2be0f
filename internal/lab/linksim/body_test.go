package linksim

import (
	"bytes"
	"slices"
	"testing"
)

func TestParseBodyDetectsEveryChangedByte(t *testing.T) {
	spec := BodySpec{Series: 3, Index: 9, Bytes: 101, FullBytes: 101_000}
	body := GenerateBody(spec)
	if actual, isIntact := ParseBody(body); !isIntact || actual != spec {
		t.Fatalf("ParseBody = %+v, %v, expected %+v", actual, isIntact, spec)
	}
	for offset := range body {
		changed := bytes.Clone(body)
		changed[offset] ^= 1
		if _, isIntact := ParseBody(changed); isIntact {
			t.Errorf("ParseBody accepted a change at offset %d", offset)
		}
		if _, isIntact := ParseBody(body[:offset]); isIntact {
			t.Errorf("ParseBody accepted a body truncated to %d bytes", offset)
		}
	}
}

// scanStream returns the total charge of stream, written in pieces of writeBytes.
func scanStream(t *testing.T, stream []byte, writeBytes int, maxCharge int64) (charge int64) {
	var scanner bodyScanner
	for data := range slices.Chunk(stream, writeBytes) {
		for len(data) > 0 {
			span := scanner.scanSpan(data, maxCharge)
			if span.length <= 0 || span.charge < int64(span.length) {
				t.Fatalf("span = %+v, expected 0 < length <= charge", span)
			}
			charge += span.charge
			data = data[span.length:]
		}
	}
	return charge
}

func TestScannerChargesFullSizeAtEveryWriteBoundary(t *testing.T) {
	control := []byte("header" + bodyMarker[:3] + "text" + bodyMarker[:1])
	stream := slices.Concat(control, newSegmentBody(0), newSegmentBody(1), control)
	expected := int64(2*len(control) + 2*fullBytes)
	for writeBytes := 1; writeBytes <= len(stream); writeBytes++ {
		if actual := scanStream(t, stream, writeBytes, 200_000); actual != expected {
			t.Fatalf("charge in writes of %d bytes = %d, expected %d", writeBytes, actual, expected)
		}
	}
}

func FuzzScannerConsumesAnyStream(f *testing.F) {
	f.Add(newSegmentBody(0)[:40], uint8(3), uint16(9))
	f.Add([]byte(bodyMarker+bodyMarker+bodyMarker), uint8(200), uint16(1))
	f.Add([]byte(bodyMarker+"\x00\x00\x00\x01\x00\x00\x00\x00text"), uint8(9), uint16(500))
	f.Fuzz(func(t *testing.T, stream []byte, writeBytes uint8, maxCharge uint16) {
		scanStream(t, stream, int(writeBytes)+1, int64(maxCharge)+1)
	})
}
