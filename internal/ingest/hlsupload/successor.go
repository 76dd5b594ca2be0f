package hlsupload

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// processState is shared by the Services of one process, so a file keeps its turn and its playlist across a restore of etcd.
type processState struct {
	keyWaiters   keyWaiterPools
	runningCount atomic.Int64
	restoredAt   atomic.Pointer[time.Time] // The start of the latest Service that has replaced another, or the zero Time.

	mu       sync.Mutex // Guards encoders, and the usedAt of each.
	encoders map[encoderKey]*encoder
}

// inheritProcessState returns the state of the Service in latest, which must have stopped, or else a new one.
func inheritProcessState(latest *atomic.Pointer[Service]) *processState {
	if latest == nil || latest.Load() == nil {
		state := &processState{
			keyWaiters: keyWaiterPools{
				issued: newKeyWaiters(), unknown: newKeyWaiters(), issuedCounts: make(map[string]int),
				queues: make(map[encoderKey][]*keyCheck), answered: make(chan struct{}),
			},
			encoders: make(map[encoderKey]*encoder),
		}
		state.restoredAt.Store(new(time.Time))
		return state
	}
	state := latest.Load().processState
	state.restoredAt.Store(new(time.Now()))
	state.mu.Lock()
	defer state.mu.Unlock()
	for _, e := range state.encoders {
		e.updateState(e.forgetRevisions)
	}
	return state
}

// forgetRevisions lets the records of a restored etcd, whose revisions may be lower, replace the cached ones. It requires e.mu.
func (e *encoder) forgetRevisions() {
	e.stored = metadata.EncoderRecord{}
	for _, r := range e.runs {
		r.record.Revision = 0
	}
}

func (s *Service) getOptions() *Options { return &s.getLatestService().options }

// getLatestService returns s, or the Service that has replaced it after a restore of etcd.
func (s *Service) getLatestService() *Service {
	if s.options.Latest == nil {
		return s
	}
	return cmp.Or(s.options.Latest.Load(), s)
}
