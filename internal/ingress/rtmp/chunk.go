package rtmp

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// Chunk streams (RTMP specification, 5.3).
const (
	initialChunkSize = 128
	// extendedMarker in a timestamp field announces the extended timestamp.
	extendedMarker      = 0xFFFFFF
	maxChunkStreamCount = 64
)

// rawMessage is a reassembled message. Its body is valid until the next read.
type rawMessage struct {
	messageType message.Type
	timestamp   uint32
	body        []byte
}

type chunkStream struct {
	rawMessage // The body is incomplete.
	length     int
	// timeField is the timestamp or delta of the latest header, which a header of type 3 repeats.
	timeField  uint32
	isExtended bool
}

// chunkReader reassembles messages, and applies those that control the chunk layer.
type chunkReader struct {
	input     *bufio.Reader
	chunkSize int
	streams   map[int]*chunkStream
	// maxBufferBytes bounds bufferBytes, the capacity of the bodies of all chunk streams.
	maxBufferBytes, bufferBytes int
}

func newChunkReader(input *bufio.Reader, maxBufferBytes int) *chunkReader {
	return &chunkReader{input: input, chunkSize: initialChunkSize, streams: make(map[int]*chunkStream), maxBufferBytes: maxBufferBytes}
}

func (r *chunkReader) readMessage() (rawMessage, error) {
	for {
		stream, err := r.readHeader()
		if err == nil {
			err = r.readBody(stream)
		}
		if err != nil {
			return rawMessage{}, err
		} else if len(stream.body) < stream.length {
			continue
		}
		complete := stream.rawMessage
		stream.body = stream.body[:0]
		switch value := readUint32(complete.body); complete.messageType {
		case message.TypeSetChunkSize:
			if r.chunkSize = int(value & 0x7FFFFFFF); r.chunkSize == 0 {
				return rawMessage{}, fmt.Errorf("RTMP chunk size is %d, expected at least 1", r.chunkSize)
			}
		case message.TypeAbortMessage:
			if aborted := r.streams[int(value)]; aborted != nil && len(aborted.body) > 0 {
				aborted.body = aborted.body[:0]
				return complete, nil
			}
		default:
			return complete, nil
		}
	}
}

// readFields returns the next size bytes, which are valid until the next read.
func (r *chunkReader) readFields(size int) ([]byte, error) {
	fields, err := r.input.Peek(size)
	_, _ = r.input.Discard(len(fields)) // These bytes are buffered.
	return fields, err
}

func (r *chunkReader) readHeader() (*chunkStream, error) {
	first, err := r.input.ReadByte()
	if err != nil {
		return nil, err
	}
	headerType, id, idSize := first>>6, int(first&0x3F), 0
	if id < 2 {
		id, idSize = 64, id+1
	}
	fields, err := r.readFields(idSize + [4]int{11, 7, 3, 0}[headerType])
	if err != nil {
		return nil, err
	}
	for index, digit := range fields[:idSize] {
		id += int(digit) << (8 * index)
	}
	stream := r.streams[id]
	if stream == nil {
		// librtmp starts a chunk stream with a header of type 1 when it answers a ping.
		if headerType > 1 || len(r.streams) == maxChunkStreamCount {
			return nil, fmt.Errorf("RTMP chunk stream %d starts with a header of type %d after %d others, expected type 0 or 1 and at most %d streams",
				id, headerType, len(r.streams), maxChunkStreamCount)
		}
		stream = new(chunkStream)
		r.streams[id] = stream
	}
	if headerType == 3 {
		r.skipRepeatedTimestamp(stream)
	} else if len(stream.body) > 0 {
		return nil, fmt.Errorf("RTMP chunk stream %d starts a message after %d of the previous one's %d bytes", id, len(stream.body), stream.length)
	} else if err := r.applyFields(stream, fields[idSize:]); err != nil {
		return nil, err
	}
	if headerType == 0 {
		stream.timestamp = stream.timeField
	} else if len(stream.body) == 0 {
		stream.timestamp += stream.timeField
	}
	return stream, nil
}

func (r *chunkReader) applyFields(stream *chunkStream, fields []byte) (err error) {
	if stream.timeField = readUint24(fields); len(fields) >= 7 {
		stream.length, stream.messageType = int(readUint24(fields[3:])), message.Type(fields[6])
	}
	if stream.isExtended = stream.timeField == extendedMarker; stream.isExtended {
		fields, err = r.readFields(4)
		stream.timeField = readUint32(fields)
	}
	return err
}

// skipRepeatedTimestamp recognizes the extended timestamp of a type 3 chunk by its value, because older librtmp omits it.
func (r *chunkReader) skipRepeatedTimestamp(stream *chunkStream) {
	if !stream.isExtended {
		return
	}
	field, _ := r.input.Peek(4) // The read of the body repeats an error.
	if value := readUint32(field); value != 0 && (value == stream.timeField || value == stream.timestamp) {
		_, _ = r.input.Discard(len(field))
	}
}

// readBody grows the buffer by the chunk, not by the declared length, so that an allocation costs the sender as many bytes.
func (r *chunkReader) readBody(stream *chunkStream) error {
	start, otherBytes := len(stream.body), r.bufferBytes-cap(stream.body)
	if otherBytes+stream.length > r.maxBufferBytes {
		return fmt.Errorf("RTMP message has %d bytes and other chunk streams hold %d, expected at most %d in all", stream.length, otherBytes, r.maxBufferBytes)
	}
	size := min(r.chunkSize, stream.length-start)
	stream.body = slices.Grow(stream.body, size)[:start+size]
	r.bufferBytes = otherBytes + cap(stream.body)
	_, err := io.ReadFull(r.input, stream.body[start:])
	return err
}

func readUint24(field []byte) uint32 {
	return uint32(field[0])<<16 | uint32(field[1])<<8 | uint32(field[2])
}

// readUint32 returns 0 if field is too short.
func readUint32(field []byte) uint32 {
	if len(field) < 4 {
		return 0
	}
	return binary.BigEndian.Uint32(field)
}
