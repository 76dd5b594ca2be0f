package wire

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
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

// parsedResponse is a response with the storage of its header and its body.
type parsedResponse struct {
	http.Response
	fields  *headerFields // Nil if net/http has parsed the response.
	content fixedBody
}

// readFinalHeaders skips informational responses, and reports them to the request's httptrace hook.
func (r *parsedResponse) readFinalHeaders(reader *bufio.Reader, request *http.Request) error {
	for {
		if err := r.readHeaders(reader, request); err != nil || r.StatusCode >= http.StatusOK {
			return err
		}
		if hooks := httptrace.ContextClientTrace(request.Context()); hooks != nil && hooks.Got1xxResponse != nil {
			if err := hooks.Got1xxResponse(r.StatusCode, textproto.MIMEHeader(r.Header)); err != nil {
				return err
			}
		}
	}
}

// readHeaders parses the usual response with one allocation: one whose headers are buffered, and
// whose length is known. It leaves any other to http.ReadResponse.
func (r *parsedResponse) readHeaders(reader *bufio.Reader, request *http.Request) error {
	const headerEnd = "\r\n\r\n"
	buffered, _ := reader.Peek(reader.Buffered())
	if length := bytes.Index(buffered, []byte(headerEnd)); length >= 0 && request.Method != http.MethodHead && r.parseHeaders(string(buffered[:length])) {
		_, _ = reader.Discard(length + len(headerEnd)) // The bytes are buffered.
		if r.Request, r.Body = request, http.NoBody; r.ContentLength > 0 {
			r.content, r.Body = fixedBody{reader: reader, remainingBytes: r.ContentLength}, &r.content
		}
		return nil
	}
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return err
	}
	if r.Response = *response; len(r.TransferEncoding) > 0 {
		r.Body = chunkedBody{r.Body, reader}
	}
	return nil
}

// chunkedBody returns bytes at each arrival. The reader of net/http continues until its buffer is full, if it has the next
// chunk's size. That buffer holds a whole scaled segment, so a viewer would take a backlog of parts for silence.
type chunkedBody struct {
	io.ReadCloser
	reader *bufio.Reader
}

func (b chunkedBody) Read(buffer []byte) (int, error) {
	return b.ReadCloser.Read(buffer[:min(len(buffer), max(b.reader.Buffered(), 1))])
}

// parseHeaders returns false unless text starts a persistent HTTP/1.1 response of a known length.
func (r *parsedResponse) parseHeaders(text string) bool {
	statusLine, text, _ := strings.Cut(text, "\r\n")
	status, isHTTP11 := strings.CutPrefix(statusLine, "HTTP/1.1 ")
	statusCode, err := strconv.Atoi(status[:min(len(status), 3)])
	fields := headerPool.Get().(*headerFields)
	if !isHTTP11 || err != nil || !fields.parseLines(text) || fields.header["Connection"] != nil || fields.header["Transfer-Encoding"] != nil {
		return false
	}
	var contentLength uint64
	if statusCode != http.StatusNoContent {
		if contentLength, err = strconv.ParseUint(fields.header.Get("Content-Length"), 10, 63); err != nil {
			return false
		}
	}
	r.fields, r.Response = fields, http.Response{
		Status: status, StatusCode: statusCode, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: fields.header, ContentLength: int64(contentLength),
	}
	return true
}

// releaseHeader lets another response reuse r.Header.
func (r *parsedResponse) releaseHeader() {
	if r.fields != nil {
		headerPool.Put(r.fields)
	}
	r.Header, r.fields = nil, nil
}

var headerPool = sync.Pool{New: func() any { return &headerFields{header: make(http.Header)} }}

// headerFields is a header whose map stays unchanged while responses have the same field names.
type headerFields struct {
	header        http.Header // Its values are slices of values.
	names, values []string
}

// parseLines returns false if a name occurs twice in text.
func (f *headerFields) parseLines(text string) bool {
	lineCount, hasNewName := 0, false
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, ":")
		if lineCount == len(f.names) || f.names[lineCount] != name {
			f.names, f.values, hasNewName = append(f.names[:lineCount], name), append(f.values[:lineCount], ""), true
		}
		f.values[lineCount] = strings.TrimSpace(value)
		lineCount++
	}
	if hasNewName || lineCount != len(f.names) {
		clear(f.header)
		f.names = f.names[:lineCount]
		for index, name := range f.names {
			f.header[http.CanonicalHeaderKey(name)] = f.values[index : index+1 : index+1]
		}
	}
	return len(f.header) == lineCount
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
