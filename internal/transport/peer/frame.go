package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
)

// MaxMessageBytes limits the header and payload of one message together.
const MaxMessageBytes = 256 << 20

const (
	// initialBodyBytes is the most that a declared length allocates. The buffer then grows with the bytes that arrive.
	initialBodyBytes = 4 << 20
	framePrefixBytes = 9
	frameMessage     = 0
	frameHeartbeat   = 1
	// A heartbeat with flagSurplus permits the receiver to end the idle session, and one with flagProbe needs an answer at once.
	flagSurplus = 2
	flagProbe   = 4
)

// frame is encoded as its kind, two 32-bit lengths, the header and the payload.
type frame struct {
	kind    byte
	header  []byte
	payload []byte
	// isExpired is nil, or that of Messenger.SendExpiringMessage.
	isExpired func() bool
}

func (f frame) getSize() int { return len(f.header) + len(f.payload) }

func writeFrame(writer *bufio.Writer, message frame) error {
	prefix := append(writer.AvailableBuffer(), message.kind)
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(message.header)))
	prefix = binary.BigEndian.AppendUint32(prefix, uint32(len(message.payload)))
	_, _ = writer.Write(prefix) // A bufio.Writer repeats its first error.
	_, _ = writer.Write(message.header)
	_, err := writer.Write(message.payload)
	return err
}

// readFrame overwrites prefix, which would otherwise be allocated for each frame.
func readFrame(reader io.Reader, prefix *[framePrefixBytes]byte) (frame, error) {
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return frame{}, err
	}
	headerBytes := int64(binary.BigEndian.Uint32(prefix[1:]))
	size := headerBytes + int64(binary.BigEndian.Uint32(prefix[5:]))
	if size > MaxMessageBytes {
		return frame{}, fmt.Errorf("message has %d bytes, above the limit of %d", size, MaxMessageBytes)
	}
	var body []byte
	for readCount := 0; readCount < int(size); readCount = len(body) {
		grown := make([]byte, min(int(size), max(initialBodyBytes, 4*readCount)))
		copy(grown, body)
		body = grown
		if _, err := io.ReadFull(reader, body[readCount:]); err != nil {
			return frame{}, err
		}
	}
	return frame{kind: prefix[0], header: body[:headerBytes:headerBytes], payload: body[headerBytes:]}, nil
}
