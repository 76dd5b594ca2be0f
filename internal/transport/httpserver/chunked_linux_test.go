package httpserver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/transport/tlsbatch"
)

func TestSuspendedChunkedResponseContinuesAndEndsWithATrailer(t *testing.T) {
	chunks := [][]byte{[]byte("small"), bytes.Repeat([]byte("medium"), 9000), bytes.Repeat([]byte("large"), tlsbatch.BatchSize)}
	for _, scheme := range []string{"http", "https"} {
		for _, path := range []string{"/", fallbackPath, "/aborted"} {
			resumers := make(chan Resumer, 1)
			var sendChunk func(index int) continuationFunc
			sendChunk = func(index int) continuationFunc {
				return func(ctx context.Context, writer http.ResponseWriter) {
					if index == len(chunks) && path == "/aborted" {
						panic(http.ErrAbortHandler)
					} else if index == len(chunks) {
						writer.Header()[http.TrailerPrefix+"Checksum"] = []string{"value"}
						return
					}
					_, _ = writer.Write(chunks[index])
					_ = http.NewResponseController(writer).Flush()
					SuspendRequest(ctx, writer, sendChunk(index+1), func(resumer Resumer) { resumers <- resumer })
				}
			}
			connection := startServer(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
				sendChunk(0)(request.Context(), writer)
			}).openConnection(t)
			for range 2 { // The second response shows that the connection is reusable.
				connection.sendRequest(path)
				response, err := http.ReadResponse(connection.reader, nil)
				if err != nil {
					t.Fatal(err)
				}
				for index, expected := range chunks {
					actual := make([]byte, len(expected))
					if _, err := io.ReadFull(response.Body, actual); err != nil || !bytes.Equal(actual, expected) {
						t.Fatalf("%s %s: chunk %d differs, or has the error %v", scheme, path, index, err)
					}
					(<-resumers).ResumeRequest()
				}
				remainder, err := io.ReadAll(response.Body)
				if response.Body.Close(); path == "/aborted" && errors.Is(err, io.ErrUnexpectedEOF) {
					break
				}
				if err != nil || len(remainder) > 0 || response.Trailer.Get("Checksum") != "value" {
					t.Fatalf("%s %s: the body ends with %q, error %v and trailers %v", scheme, path, remainder, err, response.Trailer)
				}
			}
		}
	}
}

func TestResumedChunkedResponseIsNeverHeld(t *testing.T) {
	resumed := response{header: make(http.Header)}
	resumed.startResponse(&connection{suspendedBody: suspendedBody{isOpen: true}})
	if resumed.holdResponse() {
		t.Error("the response is held, so it would get the trailers of the worker's next one")
	}
}
