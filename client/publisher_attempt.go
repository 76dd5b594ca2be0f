package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// uploadAttempt is the exchange of a hedgedRequest with one node.
type uploadAttempt struct {
	nodeIndex int
	startedAt time.Time
	cancel    context.CancelFunc
	// Valid once the exchange has ended.
	result acknowledgement
	err    error

	mu          sync.Mutex // Guards the fields below.
	progress    bodyProgress
	connection  *net.TCPConn // Nil if the transport has none yet, or does not report it.
	sendCounter int
	// isBodyClosed fails further reads of the body, so that progress.isRead is final.
	isBodyClosed bool
}

// acknowledgement is the union of api.UploadResult and api.OpenResult.
type acknowledgement struct {
	api.OpenResult
	Number uint64 `json:"number"`
}

// bodyProgress describes the transfer of a request body.
type bodyProgress struct {
	// advancedAt is when the transport last took bytes or the peer's host acknowledged some, or zero.
	advancedAt time.Time
	// isRead is true once the transport has taken the whole body. Megabytes of it can still be in
	// the socket's send buffer.
	isRead bool
}

// pollProgress returns the progress of the body, including what the kernel has sent since the last call.
func (a *uploadAttempt) pollProgress() bodyProgress {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.connection == nil {
		return a.progress
	}
	if socket, err := a.connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // The exchange reports a closed connection.
			if counter := readSendCounter(descriptor); counter != a.sendCounter {
				a.sendCounter, a.progress.advancedAt = counter, time.Now()
			}
		})
	}
	return a.progress
}

// getActivityTime returns the start of the attempt, or its latest known progress.
func (a *uploadAttempt) getActivityTime() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return timing.GetLater(a.startedAt, a.progress.advancedAt)
}

// closeBody reports whether the transport has taken the whole body. If it has not, it never will, although it
// may outlive the cancellation of the attempt.
func (a *uploadAttempt) closeBody() (isRead bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.isBodyClosed = true
	return a.progress.isRead
}

// abortExchange also discards the socket's send buffer, which would keep the uplink busy.
func (a *uploadAttempt) abortExchange() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.connection != nil {
		_ = a.connection.SetLinger(0) // It fails only on a closed connection.
	}
	a.cancel()
}

func (a *uploadAttempt) recordConnection(info httptrace.GotConnInfo) {
	connection := info.Conn
	for {
		wrapper, isWrapper := connection.(interface{ NetConn() net.Conn })
		if !isWrapper {
			break
		}
		connection = wrapper.NetConn()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.connection, _ = connection.(*net.TCPConn)
}

func (a *uploadAttempt) exchangeRequest(ctx context.Context, r *hedgedRequest) (acknowledgement, error) {
	var upload acknowledgement
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: a.recordConnection})
	request, err := http.NewRequestWithContext(ctx, r.method, joinURL(r.baseURLs[a.nodeIndex], r.path)+r.query, nil)
	if err != nil {
		return upload, err
	}
	request.Header = r.header.Clone()
	if len(r.body) > 0 {
		request.GetBody = func() (io.ReadCloser, error) {
			return io.NopCloser(&progressReader{reader: bytes.NewReader(r.body), attempt: a}), nil
		}
		request.Body, _ = request.GetBody()
		request.ContentLength = int64(len(r.body))
	}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return upload, err
	}
	defer response.Body.Close()
	switch {
	case r.method == http.MethodDelete && response.StatusCode == http.StatusNoContent:
		return upload, nil
	case response.StatusCode != http.StatusOK && response.StatusCode != http.StatusCreated:
		return upload, readProblem(response)
	}
	if err := decodeDocument(response, &upload); err != nil {
		return upload, err
	}
	if upload.Number == 0 && (len(r.body) > 0 || upload.MaxBitrateBps == 0) {
		return upload, errors.New("acknowledgement has no segment number")
	}
	return upload, nil
}

// progressReader records each read of a request body by the transport.
type progressReader struct {
	reader  *bytes.Reader
	attempt *uploadAttempt
}

func (p *progressReader) Read(buffer []byte) (int, error) {
	p.attempt.mu.Lock()
	defer p.attempt.mu.Unlock()
	if p.attempt.isBodyClosed {
		return 0, context.Canceled
	}
	count, err := p.reader.Read(buffer)
	p.attempt.progress = bodyProgress{advancedAt: time.Now(), isRead: p.attempt.progress.isRead || p.reader.Len() == 0}
	return count, err
}
