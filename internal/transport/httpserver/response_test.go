package httpserver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// describeResponses sends input on one connection, and describes each response until it closes.
func describeResponses(t *testing.T, address string, inputs ...string) string {
	t.Helper()
	socket, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(30 * time.Second))
	reader := bufio.NewReader(socket)
	var description strings.Builder
	for _, input := range inputs {
		_, _ = io.WriteString(socket, input)
		for range strings.Count(input, " HTTP/1.") {
			response, err := http.ReadResponse(reader, &http.Request{Method: strings.Fields(input)[0]})
			if err != nil {
				return description.String() + "closed"
			}
			body, err := io.ReadAll(response.Body)
			_, hasDate := response.Header["Date"]
			delete(response.Header, "Date")
			fmt.Fprintf(&description, "%s %v %v %v %v %q %v\n", response.Status, hasDate, response.Header, response.TransferEncoding, response.Close, body, err)
		}
	}
	return description.String()
}

func compareWithStandardServer(t *testing.T, handler http.HandlerFunc, input string) {
	t.Helper()
	standard := httptest.NewServer(handler)
	defer standard.Close()
	expected := describeResponses(t, standard.Listener.Addr().String(), input, input)
	if actual := describeResponses(t, startServer(t, "http", handler).listener.Addr().String(), input, input); actual != expected {
		t.Errorf("responses = %.600s\nexpected those of net/http: %.600s", actual, expected)
	}
}

const simpleRequest = "GET /a?b=c HTTP/1.1\r\nHost: example\r\n\r\n"

func TestResponsesEqualThoseOfStandardServer(t *testing.T) {
	large := []byte(strings.Repeat("0123456789", minSharedSize/8))
	for name, handler := range map[string]http.HandlerFunc{
		"empty":    func(http.ResponseWriter, *http.Request) {},
		"sniffed":  func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html></html>") },
		"redirect": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/b", http.StatusTemporaryRedirect) },
		"no content": func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusNoContent)
			w.Header().Set("Late", "1")
			_, _ = w.Write(large)
		},
		"line break in a value": func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Name", "a\r\nOther: b") },
		"close":                 func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Connection", "close") },
		"chunked": func(w http.ResponseWriter, r *http.Request) {
			_, _ = w.Write(large[:5])
			_ = http.NewResponseController(w).Flush()
			_ = WriteShared(w, large)
			_, _ = w.Write(large[:7])
		},
		"declared": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Length", fmt.Sprint(len(large)+3))
			_, _ = w.Write(large[:3])
			_ = WriteShared(w, large)
		},
		"shorter than declared": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "9")
			_, _ = w.Write(large[:3])
		},
		"longer than declared": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", "2")
			_, _ = w.Write(large[:3])
		},
		"aborted": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) { compareWithStandardServer(t, handler, simpleRequest) })
	}
}

func TestRequestsAreReadAsByStandardServer(t *testing.T) {
	echoRequest := func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		fmt.Fprint(writer, request.Method, request.URL, request.Host, request.Header, string(body), err, request.RemoteAddr != "")
	}
	for name, input := range map[string]string{
		"simple":        simpleRequest,
		"pipelined":     simpleRequest + simpleRequest,
		"bare newlines": "GET / HTTP/1.1\nHost: a\n\n",
		"long":          "GET / HTTP/1.1\r\nHost: a\r\nCookie: " + strings.Repeat(" ", maxHeaderBytes/4) + "c\r\n\r\n",
		"version 1.0":   "GET / HTTP/1.0\r\n\r\n",
		"close":         "GET / HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n",
		"head":          "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n",
		"asterisk":      "OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n",
		"no host":       "GET / HTTP/1.1\r\n\r\n",
		"two hosts":     "GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n",
		"invalid host":  "GET / HTTP/1.1\r\nHost: a b\r\n\r\n",
		"invalid name":  "GET / HTTP/1.1\r\nHost: a\r\nContent-Length : 4\r\n\r\n",
		"invalid value": "GET / HTTP/1.1\r\nHost: a\r\nName: \x01\r\n\r\n",
		"body":          "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\n\r\n\r\n",
		"chunked body":  "DELETE / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) { compareWithStandardServer(t, echoRequest, input) })
	}
	if new(requestParser).parseSimpleRequest([]byte(simpleRequest)) == nil {
		t.Error("parseSimpleRequest(simpleRequest) = nil")
	}
}

func TestDisconnectCancelsRequest(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		ctx, disconnect := context.WithCancel(t.Context())
		canceled := make(chan struct{})
		server := startServer(t, scheme, func(_ http.ResponseWriter, request *http.Request) {
			disconnect()
			<-request.Context().Done()
			close(canceled)
		})
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.url, nil)
		if _, err := server.client.Do(request); err == nil {
			t.Errorf("%s: the canceled request succeeded", scheme)
		}
		select {
		case <-canceled:
		case <-time.After(30 * time.Second):
			t.Errorf("%s: the request's context has not ended", scheme)
		}
	}
}
