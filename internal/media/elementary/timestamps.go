package elementary

import "slices"

// timestampQueue has the timestamps of the payloads in a parser's buffer. Each belongs to the first frame that starts in
// its payload (ISO/IEC 13818-1, 2.4.3.7).
type timestampQueue []queuedTimestamp

type queuedTimestamp struct {
	offset int
	Payload
}

// addTimestamp takes a payload that starts at offset.
func (q *timestampQueue) addTimestamp(offset int, payload Payload) {
	if payload.Data = nil; payload.IsUntimed {
		return
	}
	if count := len(*q); count > 0 && (*q)[count-1].offset == offset {
		*q = (*q)[:count-1]
	}
	*q = append(*q, queuedTimestamp{offset, payload})
}

// takeTimestamp removes the timestamps up to offset, and returns the last one.
func (q *timestampQueue) takeTimestamp(offset int) Payload {
	taken := Payload{IsUntimed: true}
	for len(*q) > 0 && (*q)[0].offset <= offset {
		taken, *q = (*q)[0].Payload, (*q)[1:]
	}
	return taken
}

// hasTimestampAt reports whether a payload with a timestamp starts at offset.
func (q *timestampQueue) hasTimestampAt(offset int) bool {
	_, isFound := slices.BinarySearchFunc(*q, offset, func(queued queuedTimestamp, offset int) int { return queued.offset - offset })
	return isFound
}

// shiftOffsets follows the removal of size bytes from the start of the buffer.
func (q *timestampQueue) shiftOffsets(size int) {
	for len(*q) > 1 && (*q)[1].offset <= size {
		*q = (*q)[1:]
	}
	for index := range *q {
		(*q)[index].offset -= size
	}
}
