package media_test

import (
	"bytes"
	"io"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/publish/demo"
)

// Limits of the allocation for each byte of input. The cutter also builds its output, and parses
// each changed program table with a library.
const (
	measureBytesPerInputByte = 8
	cutBytesPerInputByte     = 2000
)

// expectLinearCost fails t if parse exceeds the allocation limit, or 2 s and 2 µs of CPU time for
// each byte. CPU time does not depend on the load of the machine.
func expectLinearCost(t *testing.T, inputBytes, bytesPerInputByte int, parse func()) {
	t.Helper()
	readCost := func() (allocatedBytes uint64, cpuTime time.Duration) {
		var memory runtime.MemStats
		var usage syscall.Rusage
		runtime.ReadMemStats(&memory)
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			t.Fatal(err)
		}
		return memory.TotalAlloc, time.Duration(usage.Utime.Nano())
	}
	bytesBefore, timeBefore := readCost()
	parse()
	bytesAfter, timeAfter := readCost()
	if actual, limit := bytesAfter-bytesBefore, uint64(1<<20+inputBytes*bytesPerInputByte); actual > limit {
		t.Errorf("%d bytes of input allocated %d bytes, expected at most %d", inputBytes, actual, limit)
	}
	if actual, limit := timeAfter-timeBefore, 2*time.Second+time.Duration(inputBytes)*2*time.Microsecond; actual > limit {
		t.Errorf("%d bytes of input took %v of CPU time, expected at most %v", inputBytes, actual, limit)
	}
}

func inspectMP4(file []byte) {
	initialization, fragments, _ := media.SplitMP4(file)
	_, _ = media.MeasureMP4(initialization, fragments)
	media.ReadFragmentNumber(fragments)
}

// buildCostlyMP4 returns small files that declare 5 million entries, and one with many boxes.
func buildCostlyMP4() map[string][]byte {
	run := encodeBox("trun", encodeWords(0, 5_000_000))
	buildFile := func(movie, fragment []byte) []byte {
		header := encodeBox("mvhd", make([]byte, 100))
		return slices.Concat(encodeBox("ftyp", []byte("iso5\x00\x00\x00\x00")), encodeBox("moov", header, movie), encodeBox("moof", fragment), encodeBox("mdat"))
	}
	track := encodeBox("trak", encodeBox("tkhd", encodeWords(0, 0, 0, 1)), encodeBox("mdia", encodeBox("mdhd", encodeWords(0, 0, 0, 1000))))
	return map[string][]byte{
		"run in the user data": buildFile(encodeBox("udta", run), nil),
		"run in a fragment":    buildFile(track, encodeBox("traf", encodeBox("tfhd", encodeWords(0x8, 1, 1)), run)),
		"empty boxes":          buildFile(bytes.Repeat(encodeBox("trak"), 2000), bytes.Repeat(encodeBox("traf"), 2000)),
	}
}

// buildCostlyMPEGTS returns inputs of about packetCount packets, in which a unit never ends.
func buildCostlyMPEGTS(t testing.TB, packetCount int) map[string][]byte {
	buildUnit := func(pid int, first []byte, getPayload func(index int) []byte) (packets []byte) {
		for index := range packetCount {
			header, payload := []byte{0x47, byte(pid >> 8), byte(pid), 0x10 | byte(index%16)}, getPayload(index)
			if index == 0 {
				header[1], payload = header[1]|0x40, slices.Concat(first, payload)
			}
			packets = append(append(packets, header...), payload[:184]...)
		}
		return packets
	}
	var tables []byte
	_ = demo.GenerateParts(media.JoinParts(func(segment media.Segment) error {
		tables = segment.Body[:3*188]
		return io.EOF
	}))
	if len(tables) == 0 {
		t.Fatal("the demo has no segment")
	}
	videoPID := int(tables[2*188+1]&0x1F)<<8 | int(tables[2*188+2])
	pesHeader := []byte("\x00\x00\x01\xe0\x00\x00\x80\x80\x05\x21\x00\x01\x00\x01")
	var distinctPIDs []byte
	for index := range packetCount {
		distinctPIDs = append(distinctPIDs, slices.Concat([]byte{0x47, 0x40 | byte(index>>8&0x1F), byte(index), 0x10}, pesHeader, make([]byte, 170))...)
	}
	return map[string][]byte{
		"program table": buildUnit(0, []byte{0}, func(index int) []byte { // Each section ends one byte into the next packet.
			return slices.Concat(make([]byte, min(index, 1)), []byte{0, 0xB0, 181}, make([]byte, 181))
		}),
		"parameter sets": slices.Concat(tables[:2*188], buildUnit(videoPID, pesHeader, func(index int) []byte {
			return bytes.Repeat([]byte{0, 0, 1, 0x67 + byte(2*index/packetCount)}, 46)
		})),
		"distinct PIDs": distinctPIDs,
	}
}

func TestMP4CostDoesNotDependOnDeclaredCounts(t *testing.T) {
	for name, input := range buildCostlyMP4() {
		t.Run(name, func(t *testing.T) {
			expectLinearCost(t, len(input), measureBytesPerInputByte, func() { inspectMP4(input) })
		})
	}
}

func TestMPEGTSCostIsLinear(t *testing.T) {
	for name, input := range buildCostlyMPEGTS(t, 10_000) {
		t.Run(name, func(t *testing.T) {
			expectLinearCost(t, len(input), measureBytesPerInputByte, func() { _, _ = media.MeasureMPEGTS(input) })
			expectLinearCost(t, len(input), cutBytesPerInputByte, func() { _, _ = cutSegments(input, time.Second) })
		})
	}
}
