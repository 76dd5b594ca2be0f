package hlsupload

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

const (
	// maxKeyWaiterCount bounds the waiting requests other than sections. It also bounds the repeated checks in flight, far
	// below the limit of such reads, because anyone can send a key that needs etcd.
	maxKeyWaiterCount = 256
	keyRetryDelay     = time.Second
	// maxWaitingSectionBytes bounds the memory of the waiting sections. Each also counts requestOverheadBytes.
	maxWaitingSectionBytes = 128 << 20
	requestOverheadBytes   = 32 << 10
	maxPrefixBytes         = media.MaxInitializationBytes + 1
)

// keyWaiters bounds the requests that wait for etcd to verify their key. Initialization sections have their own
// budget, because ffmpeg sends each once, and a run saves nothing without it.
type keyWaiters struct {
	sectionBytes, otherRequests, checks *semaphore.Weighted
}

func newKeyWaiters() keyWaiters {
	return keyWaiters{semaphore.NewWeighted(maxWaitingSectionBytes), semaphore.NewWeighted(maxKeyWaiterCount), semaphore.NewWeighted(maxKeyWaiterCount)}
}

// admitRequest returns a function that ends the wait of request, or nil if request must not wait. The error is that of reading the body.
func (w keyWaiters) admitRequest(writer http.ResponseWriter, request *http.Request, mayBeSection bool) (release func(), err error) {
	if mayBeSection && w.sectionBytes.TryAcquire(requestOverheadBytes+maxPrefixBytes) {
		sectionBytes, err := bufferSectionBody(writer, request)
		if sectionBytes > 0 {
			w.sectionBytes.Release(maxPrefixBytes - sectionBytes)
			return func() { w.sectionBytes.Release(requestOverheadBytes + sectionBytes) }, nil
		}
		if w.sectionBytes.Release(requestOverheadBytes + maxPrefixBytes); err != nil {
			return nil, err
		}
	}
	if !w.otherRequests.TryAcquire(1) {
		return nil, nil
	}
	return func() { w.otherRequests.Release(1) }, nil
}

// bufferSectionBody detaches the body of request from its connection, which a restore of etcd closes, unless it is too large for a
// section. sectionBytes is 0 unless the body is a section.
func bufferSectionBody(writer http.ResponseWriter, request *http.Request) (sectionBytes int64, err error) {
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
