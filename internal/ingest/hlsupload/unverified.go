package hlsupload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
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
	return keyWaiters{
		initSectionBytes: semaphore.NewWeighted(maxWaitingInitSectionBytes),
		otherRequests:    semaphore.NewWeighted(maxKeyWaiterCount), checks: semaphore.NewWeighted(maxKeyWaiterCount),
	}
}

// keyWaiterPools gives the keys that the cluster has issued their own keyWaiters, which other keys cannot fill.
type keyWaiterPools struct {
	issued, unknown keyWaiters

	mu           sync.Mutex // Guards the fields below.
	issuedCounts map[string]int
	queues       map[encoderKey][]*keyCheck
	// answered is closed and replaced when etcd has answered a waiter. A file and its playlist then continue together.
	answered chan struct{}
}

func (w *keyWaiterPools) getAnswerSignal() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.answered
}

func (w *keyWaiterPools) signalAnswer() {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.answered)
	w.answered = make(chan struct{})
}

// authorizeFile returns the stream of request. If etcd has not verified its key within saveTimeout, it holds the file.
func (s *Service) authorizeFile(response *detachableResponse, request *http.Request, check *keyCheck) (string, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return "", err
	}
	startedAt := time.Now()
	err = s.waitForKey(response, request, check, api.MayBeInitializationSection(request))
	response.keyWaitTime = time.Since(startedAt).Truncate(time.Second)
	_, isTransient := getRetryDelay(err)
	if waitTime := time.Since(startedAt); !isTransient || waitTime < saveTimeout || waitTime >= maxHoldTime ||
		(request.Method != http.MethodPut && request.Method != http.MethodPost) {
		return stream, err
	}
	ctx, cancel := context.WithDeadline(request.Context(), startedAt.Add(maxHoldTime))
	defer cancel()
	response.upload = s.options.UploadBudget.BeginCheckedUpload(stream, request.PathValue("key"), err)
	body, readErr := response.upload.ReadBody(response, request, max(s.options.MaxSegmentBytes, maxPlaylistBytes))
	if readErr != nil {
		return stream, readErr
	}
	if response.body = body; !response.upload.HoldBody() {
		return stream, err
	}
	s.holdRequest(response, "etcd has not verified its key")
	return stream, s.repeatKeyCheck(ctx, check, s.keyWaiters.getWaiters(err), err)
}

// waitForKey waits for etcd if this server does not know the key. If buffersBody, it reads a body that can be a section before that wait.
func (s *Service) waitForKey(writer http.ResponseWriter, request *http.Request, check *keyCheck, buffersBody bool) error {
	timeout, stream := saveTimeout, request.PathValue("stream")
	if api.MayBeInitializationSection(request) { // ffmpeg sends its section only once.
		timeout = api.InitializationSectionTimeout
	}
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	err := s.verifyKeyInOrder(ctx, check)
	if _, isTransient := getRetryDelay(err); !isTransient {
		return err
	}
	waiters, releasePool := s.keyWaiters.selectWaiters(stream, err)
	defer releasePool()
	release, refusal := waiters.admitRequest(writer, request, buffersBody)
	if release == nil {
		return cmp.Or(refusal, err)
	}
	defer release()
	return s.repeatKeyCheck(ctx, check, waiters, err)
}

// repeatKeyCheck returns the first final result, or the latest error once ctx has ended. err is that of the previous check.
func (s *Service) repeatKeyCheck(ctx context.Context, check *keyCheck, waiters keyWaiters, err error) error {
	s.keyWaiters.setRepeating(check, true)
	defer s.keyWaiters.setRepeating(check, false)
	for answered := s.keyWaiters.getAnswerSignal(); ; {
		_ = timing.WaitForChange(ctx, answered, keyRetryDelay) // Acquire reports the end of ctx.
		if answered = s.keyWaiters.getAnswerSignal(); waiters.checks.Acquire(ctx, 1) != nil {
			return err
		}
		checkErr := s.verifyKeyInOrder(ctx, check)
		waiters.checks.Release(1)
		if _, isTransient := getRetryDelay(checkErr); !isTransient {
			s.keyWaiters.signalAnswer()
			return checkErr
		} else if ctx.Err() == nil || check.isVerified {
			err = checkErr
		}
	}
}

func (w *keyWaiterPools) getWaiters(keyErr error) keyWaiters {
	if errors.Is(keyErr, metadata.ErrIssuedKeyUnverified) {
		return w.issued
	}
	return w.unknown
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
