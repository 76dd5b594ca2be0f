package hlsupload

import (
	"context"
	"errors"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// A server that has not cached a key cannot verify it without etcd. The stream's owner can, so a run may change servers in an outage.
// The owner's answer is not cached, because no revocation would reach that cache.

const (
	keyCheckTimeout = 5 * time.Second
	// ownerCheckDelay is how long etcd may take before the owner is asked too.
	ownerCheckDelay = 250 * time.Millisecond
)

// verifyKey returns the result of verifyStoredKey, or nil if the stream's owner confirms a key for which that is late or unknown.
func (s *Service) verifyKey(ctx context.Context, stream, key string) error {
	name := encoderKey{stream, key}
	var storeErr error
	answered := make(chan struct{})
	confirmation, cancel := context.WithCancel(ctx)
	defer cancel()
	// The read outlasts a confirmation. Otherwise an owner that is faster than etcd would keep the key out of the cache.
	read, cancelRead := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancelRead)()
	go func() {
		defer close(answered)
		defer cancelRead()
		storeErr = s.verifyStoredKey(read, stream, key)
		if _, isTransient := getRetryDelay(storeErr); !isTransient {
			s.setOwnerCheck(name, false)
			cancel()
		}
	}()
	if !s.needsOwnerCheck(name) {
		_ = timing.WaitForChange(confirmation, answered, ownerCheckDelay) // The next line checks the context.
	}
	if confirmation.Err() == nil && s.getOptions().Ingest.ConfirmKey(confirmation, stream, key) && confirmation.Err() == nil {
		s.useEncoder(stream, key)
		s.setOwnerCheck(name, true)
		return nil
	}
	<-answered
	return storeErr
}

// verifyStoredKey asks this server's cache, and etcd.
func (s *Service) verifyStoredKey(ctx context.Context, stream, key string) error {
	ctx, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	err := s.getOptions().Metadata.VerifyKey(ctx, stream, key)
	if errors.Is(err, metadata.ErrInvalidKey) {
		return api.NewInvalidKeyProblem(stream)
	}
	return err
}

func (s *Service) needsOwnerCheck(name encoderKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.encoders[name] != nil && s.encoders[name].needsOwnerCheck
}

func (s *Service) setOwnerCheck(name encoderKey, isNeeded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e := s.encoders[name]; e != nil {
		e.needsOwnerCheck = isNeeded
	}
}
