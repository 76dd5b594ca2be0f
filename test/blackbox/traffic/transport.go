package traffic

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

var (
	errOutsideCluster = errors.New("the URL names no node of the cluster")
	errBodyAbandoned  = errors.New("the client closed the body before its end")
)

// recordingTransport stores every exchange of one client. It is safe for concurrent use.
type recordingTransport struct {
	brokenResponse atomic.Pointer[response]
	*recorder
	// clientContext ends with the client. A request that fails after that is recorded as canceled.
	clientContext context.Context
	next          http.RoundTripper
	// describeRequest returns the fields of the exchange that identify the client and its purpose.
	describeRequest func(*http.Request) history.Exchange
	// observeResponse, if set, receives each finished exchange.
	observeResponse func(*response)
	// tokens is nil for a client that uses none.
	tokens *tokenAges
}

// tokenAges remembers when a viewer first received each of its tokens.
type tokenAges struct{ receivedAt sync.Map }

func (t *tokenAges) addToken(nextURL string, offset time.Duration) {
	if parsed, err := url.Parse(nextURL); err == nil && t != nil && parsed.Query().Has("token") {
		t.receivedAt.LoadOrStore(parsed.Query().Get("token"), offset)
	}
}

// getAge returns 0 for an unknown token.
func (t *tokenAges) getAge(token string, offset time.Duration) time.Duration {
	if t == nil {
		return 0
	}
	receivedAt, isKnown := t.receivedAt.Load(token)
	if !isKnown {
		return 0
	}
	return offset - receivedAt.(time.Duration)
}

// RoundTrip records a live segment when its last byte has been read, and any other response at once.
func (t *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/healthz" && t.cluster.FindNodeID(request.URL.String()) != "" { // It only keeps a publisher's connection open.
		return t.next.RoundTrip(request)
	}
	exchange := t.describeRequest(request)
	exchange.Node, exchange.StartedAt = t.cluster.FindNodeID(request.URL.String()), t.getOffset()
	if exchange.Kind == history.KindLive {
		query := request.URL.Query()
		exchange.After, _ = strconv.ParseUint(query.Get("after"), 10, 64) // An absent parameter gives 0.
		exchange.MaxStale, _ = time.ParseDuration(query.Get("max_stale") + "s")
		exchange.IsJoin = exchange.After == 0 || query.Get("newest") == "1"
		exchange.TokenAge = t.tokens.getAge(query.Get("token"), exchange.StartedAt)
	}
	exchange.AtServer = t.cluster.IsServer(exchange.Node)
	body := &recordingBody{transport: t, requestContext: request.Context(), result: &response{Exchange: &exchange}}
	if exchange.Node == "" {
		return nil, body.finishExchange(errOutsideCluster)
	}
	httpResponse, err := t.forwardRequest(request, &exchange)
	if err != nil {
		return nil, body.finishExchange(err)
	}
	exchange.HeadersAt = t.getOffset()
	exchange.LastByteAt = exchange.HeadersAt
	parseHeaders(body.result, httpResponse)
	t.tokens.addToken(body.result.nextURL, exchange.StartedAt)
	body.offset, _ = strconv.Atoi(httpResponse.Header.Get("Bitlark-Offset")) // An absent header gives 0.
	body.source, body.contentLength, httpResponse.Body = httpResponse.Body, httpResponse.ContentLength, body
	if exchange.Status != http.StatusOK || exchange.Kind == history.KindUpload {
		// A client may close such a body unread, which is no failure of the exchange.
		defer body.Close()
		content, err := io.ReadAll(body)
		if err != nil {
			return nil, err
		}
		httpResponse.Body = io.NopCloser(bytes.NewReader(content))
	}
	return httpResponse, nil
}

// forwardRequest calls t.next, and sets exchange.ProcessingAt.
func (t *recordingTransport) forwardRequest(request *http.Request, exchange *history.Exchange) (*http.Response, error) {
	if request.Header.Get("Keep-Alive") != "processing" {
		return t.next.RoundTrip(request)
	}
	var mu sync.Mutex // Guards arrivals. The hook of a canceled request can run after RoundTrip has returned.
	var arrivals []time.Duration
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
		if status == http.StatusProcessing {
			mu.Lock()
			defer mu.Unlock()
			arrivals = append(arrivals, t.getOffset())
		}
		return nil
	}}
	httpResponse, err := t.next.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	mu.Lock()
	defer mu.Unlock()
	exchange.ProcessingAt = slices.Clone(arrivals)
	return httpResponse, err
}

// joinBrokenBody prepends offset bytes of the client's longest broken body of the same segment. A wrong offset then shows as a wrong digest.
func (t *recordingTransport) joinBrokenBody(result *response, offset int, isBroken bool) {
	var held []byte
	if previous := t.brokenResponse.Load(); previous != nil && previous.Stream == result.Stream && previous.Number == result.Number {
		held = previous.body
	}
	if offset > 0 {
		result.body = slices.Concat(held[:min(offset, len(held))], result.body)
	}
	if isBroken && len(result.body) > len(held) {
		t.brokenResponse.Store(result)
	}
}

// recordingBody records the exchange when a response body ends.
type recordingBody struct {
	transport      *recordingTransport
	requestContext context.Context
	result         *response
	source         io.ReadCloser
	contentLength  int64
	// offset is the length of the prefix that the response omits.
	offset     int
	finishOnce sync.Once
}

func (b *recordingBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.source.Read(buffer)
	b.result.body = append(b.result.body, buffer[:byteCount]...)
	if byteCount > 0 {
		b.result.LastByteAt = b.transport.getOffset()
	}
	if errors.Is(err, io.EOF) || int64(len(b.result.body)) == b.contentLength {
		_ = b.finishExchange(nil) // It returns its argument.
	} else if err != nil {
		return byteCount, b.finishExchange(err)
	}
	return byteCount, err
}

func (b *recordingBody) Close() error {
	_ = b.finishExchange(errBodyAbandoned) // It returns its argument.
	return b.source.Close()
}

// finishExchange records the exchange at its first call, and returns err.
func (b *recordingBody) finishExchange(err error) error {
	b.finishOnce.Do(func() {
		result := b.result
		result.FinishedAt = b.transport.getOffset()
		if result.Kind == history.KindLive && result.Status == http.StatusOK {
			b.transport.joinBrokenBody(result, b.offset, err != nil)
		}
		if err != nil {
			result.Error, result.Canceled = err.Error(), b.transport.clientContext.Err() != nil
		} else {
			parseBody(result)
			result.HeaderDefects = findHeaderDefects(result)
		}
		b.transport.addExchange(*result.Exchange)
		if b.transport.observeResponse != nil {
			b.transport.observeResponse(result)
		}
	})
	return err
}
