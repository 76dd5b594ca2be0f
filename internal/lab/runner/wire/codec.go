package wire

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strconv"
	"strings"
)

// appendRequest encodes a request without a body. It trusts the request's URL and headers.
func appendRequest(buffer []byte, request *http.Request) []byte {
	appendText := func(parts ...string) {
		for _, part := range parts {
			buffer = append(buffer, part...)
		}
	}
	appendText(request.Method, " ", request.URL.EscapedPath())
	if request.URL.RawQuery != "" {
		appendText("?", request.URL.RawQuery)
	}
	appendText(" HTTP/1.1\r\nHost: ", request.URL.Host, "\r\nUser-Agent: Go-http-client/1.1\r\n")
	for name, values := range request.Header {
		for _, value := range values {
			appendText(name, ": ", value, "\r\n")
		}
	}
	return append(buffer, "\r\n"...)
}

// readResponse parses the usual response with few allocations: one whose headers are buffered,
// and whose length is known. It leaves any other to http.ReadResponse.
func readResponse(reader *bufio.Reader, request *http.Request) (*http.Response, error) {
	const headerEnd = "\r\n\r\n"
	buffered, _ := reader.Peek(reader.Buffered())
	if length := bytes.Index(buffered, []byte(headerEnd)); length >= 0 && request.Method != http.MethodHead {
		if response := parseHeaders(string(buffered[:length])); response != nil {
			_, _ = reader.Discard(length + len(headerEnd)) // The bytes are buffered.
			if response.Request, response.Body = request, http.NoBody; response.ContentLength > 0 {
				response.Body = &fixedBody{reader: reader, remainingBytes: response.ContentLength}
			}
			return response, nil
		}
	}
	return http.ReadResponse(reader, request)
}

// parseHeaders returns nil unless text starts a persistent HTTP/1.1 response of a known length.
func parseHeaders(text string) *http.Response {
	statusLine, text, _ := strings.Cut(text, "\r\n")
	status, isHTTP11 := strings.CutPrefix(statusLine, "HTTP/1.1 ")
	statusCode, err := strconv.Atoi(status[:min(len(status), 3)])
	if !isHTTP11 || err != nil {
		return nil
	}
	lineCount := strings.Count(text, "\n") + 1
	header, values, contentLength := make(http.Header, lineCount), make([]string, lineCount), int64(-1)
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, ":")
		name, values[0] = http.CanonicalHeaderKey(name), strings.TrimSpace(value)
		switch name {
		case "Connection", "Transfer-Encoding":
			return nil
		case "Content-Length":
			contentLength, err = strconv.ParseInt(values[0], 10, 64)
		}
		header[name], values = values[:1:1], values[1:]
	}
	if statusCode == http.StatusNoContent {
		contentLength = 0
	}
	if err != nil || contentLength < 0 || len(header) != lineCount {
		return nil
	}
	return &http.Response{
		Status: status, StatusCode: statusCode, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: header, ContentLength: contentLength,
	}
}

// fixedBody returns io.EOF together with its last bytes, as the bodies of net/http do.
type fixedBody struct {
	reader         io.Reader
	remainingBytes int64
}

func (b *fixedBody) Read(buffer []byte) (int, error) {
	length, err := b.reader.Read(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	if b.remainingBytes -= int64(length); b.remainingBytes == 0 {
		return length, io.EOF
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return length, err
}

func (*fixedBody) Close() error { return nil }
