package linksim

// A synthetic part is a synthetic body whose Index has partFlag, and counts the parts of its broadcast. A segment
// in parts is the concatenation of up to PartsPerSegment of them.
const (
	// PartsPerSegment parts of the default duration make a segment.
	PartsPerSegment = 5
	partFlag        = 1 << 31
)

// ComputePartIndex returns the BodySpec.Index of part of the segment with segmentIndex.
func ComputePartIndex(segmentIndex uint32, part int) uint32 {
	return partFlag | (segmentIndex*PartsPerSegment + uint32(part))
}

// SplitPartIndex reverses ComputePartIndex. For the Index of a whole body it returns that, and false.
func SplitPartIndex(index uint32) (segmentIndex uint32, part int, isPart bool) {
	if index&partFlag == 0 {
		return index, 0, false
	}
	return (index &^ partFlag) / PartsPerSegment, int((index &^ partFlag) % PartsPerSegment), true
}

// ParseFirstHeader returns the spec that the start of data states, even if data is shorter or longer than that body.
func ParseFirstHeader(data []byte) (BodySpec, bool) {
	spec, _ := ParseBodyHeader(data)
	if spec.Bytes == 0 {
		return spec, false
	}
	realBytes, _ := parseSizes(data)
	spec.Bytes = int(realBytes)
	return spec, spec.Bytes >= MinBodyBytes
}
