package hlsupload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"bitlark.example/bitlark/internal/metadata"
)

// A request gets its ticket only after its key is verified, and the key checks that span an outage of etcd end seconds apart.
// So a verified request continues only once no request of its run is still checking that key, and the queued requests of
// earlier runs have finished. Until then it waits, and is held, as if its key were unverified.

var errEarlierRequestsQueued = fmt.Errorf("earlier files of the stream have waited for etcd and are not saved yet: %w", metadata.ErrIssuedKeyUnverified)

// keyCheck is the state of the key check of one request. It is in keyWaiterPools.queues from its first wait until the request ends.
type keyCheck struct {
	encoderKey
	runName uint64
	// Only the request writes the fields below, with keyWaiterPools.mu held.
	isQueued, isRepeating, isVerified bool
}

func newKeyCheck(request *http.Request) *keyCheck {
	runName, _ := strconv.ParseUint(request.PathValue("run"), 10, 64) // openRun rejects a malformed name.
	return &keyCheck{encoderKey: encoderKey{request.PathValue("stream"), request.PathValue("key")}, runName: runName}
}

// verifyKeyInOrder makes one attempt of check. It returns errEarlierRequestsQueued if the key is valid and the request must wait.
func (s *Service) verifyKeyInOrder(ctx context.Context, check *keyCheck) error {
	if !check.isVerified {
		if err := s.verifyKey(ctx, check.stream, check.key); err != nil {
			return err
		}
	}
	s.keyWaiters.mu.Lock()
	defer s.keyWaiters.mu.Unlock()
	check.isVerified = true
	if slices.ContainsFunc(s.keyWaiters.queues[check.encoderKey], func(other *keyCheck) bool {
		return (other.isVerified && other.runName < check.runName) || (!other.isVerified && other.isRepeating && other.runName <= check.runName)
	}) {
		return errEarlierRequestsQueued
	}
	return nil
}

// setRepeating queues check unless its runName is 0. It is false while a body is read, so that a stalled body delays no other request.
func (w *keyWaiterPools) setRepeating(check *keyCheck, isRepeating bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if check.isRepeating = isRepeating; !check.isQueued && check.runName != 0 {
		check.isQueued, w.queues[check.encoderKey] = true, append(w.queues[check.encoderKey], check)
	}
}

// dequeueCheck wakes the later runs if check is the last one of the earliest run.
func (w *keyWaiterPools) dequeueCheck(check *keyCheck) {
	if !check.isQueued {
		return
	}
	w.mu.Lock()
	queue := slices.DeleteFunc(w.queues[check.encoderKey], func(other *keyCheck) bool { return other == check })
	if w.queues[check.encoderKey] = queue; len(queue) == 0 {
		delete(w.queues, check.encoderKey)
	}
	startsNextRun := check.isVerified && len(queue) > 0 && !slices.ContainsFunc(queue, func(other *keyCheck) bool { return other.runName <= check.runName })
	w.mu.Unlock()
	if startsNextRun {
		w.signalAnswer()
	}
}
