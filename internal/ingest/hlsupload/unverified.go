package hlsupload

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

const (
	// maxKeyWaiterCount bounds the waiting requests other than sections. It also bounds the repeated checks in flight, far
	// below the limit of such reads, because anyone can send a key that needs etcd.
	maxKeyWaiterCount = 256
	keyRetryDelay     = time.Second
	// maxWaitingInitSectionBytes bounds the memory of the waiting sections. Each also counts requestOverheadBytes.
	maxWaitingInitSectionBytes = 128 << 20
	requestOverheadBytes       = 32 << 10
	// maxIssuedWaiterCount keeps the replaced keys of one stream from filling the budget of issued keys.
	maxIssuedWaiterCount = 32
	maxPrefixBytes       = media.MaxInitializationBytes + 1
)

// keyWaiters bounds the requests that wait for etcd to verify their key. Initialization sections have their own
// budget, because ffmpeg sends each once, and a run saves nothing without it.
type keyWaiters struct {
	initSectionBytes, otherRequests, checks *semaphore.Weighted
}

func newKeyWaiters() keyWaiters {
	return keyWaiters{semaphore.NewWeighted(maxWaitingInitSectionBytes), semaphore.NewWeighted(maxKeyWaiterCount), semaphore.NewWeighted(maxKeyWaiterCount)}
}

// keyWaiterPools gives the keys that the cluster has issued their own keyWaiters, which other keys cannot fill.
type keyWaiterPools struct {
	issued, unknown keyWaiters

	mu           sync.Mutex // Guards issuedCounts.
	issuedCounts map[string]int
}

// selectWaiters returns the budget of a request for stream whose key has got keyErr. The caller must call release.
func (w *keyWaiterPools) selectWaiters(stream string, keyErr error) (waiters keyWaiters, release func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !errors.Is(keyErr, metadata.ErrIssuedKeyUnverified) || w.issuedCounts[stream] >= maxIssuedWaiterCount {
		return w.unknown, func() {}
	}
	w.issuedCounts[stream]++
	return w.issued, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.issuedCounts[stream]--; w.issuedCounts[stream] == 0 {
			delete(w.issuedCounts, stream)
		}
	}
}

// admitRequest returns a function that ends the wait of request, or nil if request must not wait. The error is that of reading the body.
func (w keyWaiters) admitRequest(writer http.ResponseWriter, request *http.Request, mayBeInitSection bool) (release func(), err error) {
	if mayBeInitSection && w.initSectionBytes.TryAcquire(requestOverheadBytes+maxPrefixBytes) {
		initSectionBytes, err := bufferInitSectionBody(writer, request)
		if initSectionBytes > 0 {
			w.initSectionBytes.Release(maxPrefixBytes - initSectionBytes)
			return func() { w.initSectionBytes.Release(requestOverheadBytes + initSectionBytes) }, nil
		}
		if w.initSectionBytes.Release(requestOverheadBytes + maxPrefixBytes); err != nil {
			return nil, err
		}
	}
	if !w.otherRequests.TryAcquire(1) {
		return nil, nil
	}
	return func() { w.otherRequests.Release(1) }, nil
}

// bufferInitSectionBody detaches the body of request from its connection, which a restore of etcd closes, unless it is too large for a
// section. initSectionBytes is 0 unless the body is a section.
func bufferInitSectionBody(writer http.ResponseWriter, request *http.Request) (initSectionBytes int64, err error) {
	prefix, err := requestbody.ReadPrefix(writer, request, maxPrefixBytes)
	if err != nil {
		return 0, err
	}
	if len(prefix) == maxPrefixBytes {
		request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(prefix), request.Body))
		return 0, nil
	}
	request.Body = io.NopCloser(bytes.NewReader(prefix))
	if _, fragments, isMP4 := media.SplitMP4(prefix); !isMP4 || len(fragments) > 0 {
		return 0, nil
	}
	return int64(len(prefix)), nil
}
