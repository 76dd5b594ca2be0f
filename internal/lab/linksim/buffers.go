package linksim

import "math/bits"

// maxPooledBits is the base-2 logarithm of the largest capacity that a bufferPool keeps.
const maxPooledBits = 12

// bufferPool reuses the buffers of chunks. Element n has the free buffers of capacity 2^n.
// Emulator.mu guards it.
type bufferPool [maxPooledBits + 1][][]byte

// cloneBytes returns a copy of data, which is not empty.
func (p *bufferPool) cloneBytes(data []byte) []byte {
	sizeClass := bits.Len(uint(len(data) - 1))
	var buffer []byte
	switch {
	case sizeClass > maxPooledBits:
	case len(p[sizeClass]) == 0:
		buffer = make([]byte, 0, 1<<sizeClass)
	default:
		lastIndex := len(p[sizeClass]) - 1
		buffer, p[sizeClass] = p[sizeClass][lastIndex], p[sizeClass][:lastIndex]
	}
	return append(buffer, data...)
}

// releaseBuffer requires that nothing else refers to the bytes of buffer, up to its capacity.
func (p *bufferPool) releaseBuffer(buffer []byte) {
	if sizeClass := bits.Len(uint(cap(buffer))) - 1; sizeClass >= 0 && sizeClass <= maxPooledBits && cap(buffer) == 1<<sizeClass {
		p[sizeClass] = append(p[sizeClass], buffer[:0])
	}
}
