package peer

import (
	"bufio"
	"bytes"
	"io"
	"testing"
)

// bufferSizeReader records the largest buffer of a Read.
type bufferSizeReader struct {
	io.Reader
	maxBytes int
}

func (r *bufferSizeReader) Read(buffer []byte) (int, error) {
	r.maxBytes = max(r.maxBytes, len(buffer))
	return r.Reader.Read(buffer)
}

// FuzzReadFrame checks that a frame is what its bytes encode, and that a declared length alone allocates little.
func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 1, 0, 0, 0, 2, 'h', 'p', 'p'}, 0)
	f.Add([]byte{0, 0, 0, 0, 0, 0x0f, 0xff, 0xff, 0xff, 'p'}, 0)
	f.Add([]byte{0, 0, 0, 0, 1, 0, 0x50, 0, 0, 'h'}, 5)
	f.Fuzz(func(t *testing.T, input []byte, paddingMiB int) {
		input = append(input, bytes.Repeat([]byte("padding."), min(max(paddingMiB, 0), 5)<<17)...)
		reader := &bufferSizeReader{Reader: bytes.NewReader(input)}
		message, err := readFrame(reader, new([framePrefixBytes]byte))
		if limit := max(initialBodyBytes, 4*len(input)); reader.maxBytes > limit {
			t.Fatalf("a buffer has %d bytes for an input of %d, expected at most %d", reader.maxBytes, len(input), limit)
		}
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		writer := bufio.NewWriter(&encoded)
		if writeFrame(writer, message) != nil || writer.Flush() != nil || !bytes.HasPrefix(input, encoded.Bytes()) {
			t.Fatalf("the frame of %d bytes differs from its input", encoded.Len())
		}
	})
}
