package httpserver

import (
	"bytes"
	"context"
	"io"
)

// minSharedSize is the body size from which a memory file is worth its huge page.
const minSharedSize = 512 << 10

// sharedReader tells a connection that the bytes never change, so it may keep a copy.
type sharedReader struct {
	bytes.Reader
	body []byte
}

// corkable is a connection that can hold back partial packets.
type corkable interface{ SetCork(isCorked bool) }

// WriteShared writes body, which must never change, to the response of the request with ctx. On a
// plain TCP connection a body that many responses send is not copied for each.
func WriteShared(ctx context.Context, writer io.Writer, body []byte) error {
	readerFrom, isReaderFrom := writer.(io.ReaderFrom)
	if !isReaderFrom || len(body) < minSharedSize {
		_, err := writer.Write(body)
		return err
	}
	if c := getConnection(ctx); c != nil {
		if socket, isCorkable := c.socket.(corkable); isCorkable {
			// The headers are written by themselves, which would cost a packet.
			socket.SetCork(true)
			defer socket.SetCork(false)
		}
	}
	reader := &sharedReader{body: body}
	reader.Reset(body)
	_, err := readerFrom.ReadFrom(reader)
	return err
}
