package wire

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRequestIsEncodedAsByStandardLibrary(t *testing.T) {
	request, err := http.NewRequest(http.MethodGet, "http://a:1/b%20c?d=e", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Bitlark-Transfer", "time=1, size=2")
	var expected bytes.Buffer
	if actual, err := appendRequest(nil, request), request.Write(&expected); err != nil || !bytes.Equal(actual, expected.Bytes()) {
		t.Errorf("request = %q, expected %q (%v)", actual, expected.Bytes(), err)
	}
}

func TestResponseIsParsedAsByStandardLibrary(t *testing.T) {
	var previous parsedResponse
	describeResponse := func(text string, parse func(*bufio.Reader, *http.Request) (*http.Response, error)) string {
		reader := bufio.NewReader(strings.NewReader(strings.ReplaceAll(text, "|", "\r\n")))
		_, _ = reader.Peek(1)
		response, err := parse(reader, &http.Request{Method: http.MethodGet})
		if err != nil {
			return err.Error()
		}
		body, err := io.ReadAll(response.Body)
		return fmt.Sprintln(response.Status, response.StatusCode, response.Header, response.ContentLength, response.Close, string(body), err, reader.Buffered())
	}
	readResponse := func(reader *bufio.Reader, request *http.Request) (*http.Response, error) {
		previous.releaseHeader()
		return &previous.Response, previous.readHeaders(reader, request)
	}
	for _, text := range []string{
		"HTTP/1.1 200 OK|content-length: 2|A:  b:c ||okNEXT", "HTTP/1.1 200 OK|Content-Length: 9||short", "HTTP/1.1 204 No Content|A: b||NEXT",
		"HTTP/1.1 200 OK|Content-Length: 0|A: 1|A: 2||", "HTTP/1.1 200 OK|Transfer-Encoding: chunked||2|ok|0||", "HTTP/1.1 200 OK||to the end",
		"HTTP/1.1 307 Moved|Connection: close|Content-Length: 0||", "HTTP/1.1 200 OK|Content-Length: x||", "HTTP/1.1 200 OK|Content-Le", "junk||",
		// Each reuses the header of the one before it.
		"HTTP/1.1 204 No Content|A: 1|B: 2||", "HTTP/1.1 204 No Content|A: 3|B: 4||", "HTTP/1.1 204 No Content|A: 5||", "HTTP/1.1 204 No Content|B: 6||",
	} {
		if actual, expected := describeResponse(text, readResponse), describeResponse(text, http.ReadResponse); actual != expected {
			t.Errorf("response %q = %s, expected %s", text, actual, expected)
		}
	}
}

// On an emulated link the size line of a chunk arrives with the previous chunk, and its scaled data much later.
func TestChunkIsReadBeforeTheDataOfTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transmissionTime = 400 * time.Millisecond
		source, sink := io.Pipe()
		go func() {
			_, _ = io.WriteString(sink, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n64\r\n") // The reader notices a failure.
			for _, nextSize := range []string{"64", "64", "64", "0\r\n"} {
				time.Sleep(transmissionTime)
				_, _ = io.WriteString(sink, strings.Repeat("x", 0x64)+"\r\n"+nextSize+"\r\n")
			}
		}()
		var response parsedResponse
		err := response.readHeaders(bufio.NewReader(source), &http.Request{Method: http.MethodGet})
		byteCount := 0
		for err == nil {
			var length int
			startedAt := time.Now()
			length, err = response.Body.Read(make([]byte, 32<<10))
			if byteCount += length; time.Since(startedAt) > transmissionTime {
				t.Errorf("a read of %d bytes took %v, expected at most %v", length, time.Since(startedAt), transmissionTime)
			}
		}
		if byteCount != 4*0x64 || !errors.Is(err, io.EOF) {
			t.Errorf("body has %d bytes and error %v, expected %d and io.EOF", byteCount, err, 4*0x64)
		}
	})
}
