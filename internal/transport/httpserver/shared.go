package httpserver

import (
	"bytes"
	"io"
)

// minSharedSize is the body size from which a copy in the kernel is worth one of the few pipes.
const minSharedSize = 512 << 10

// sharedReader tells a connection that the bytes never change, so it may keep a copy.
type sharedReader struct {
	bytes.Reader
	body []byte
}

// WriteShared writes body, which must never change, to a response. On a
// plain TCP connection a body that many responses send is not copied for each.
func WriteShared(writer io.Writer, body []byte) error {
	readerFrom, isReaderFrom := writer.(io.ReaderFrom)
	if !isReaderFrom || len(body) < minSharedSize {
		_, err := writer.Write(body)
		return err
	}
	reader := &sharedReader{body: body}
	reader.Reset(body)
	_, err := readerFrom.ReadFrom(reader)
	return err
}
