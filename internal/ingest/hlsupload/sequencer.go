package hlsupload

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// reorderDelay is how long a file waits for a predecessor whose request has not begun.
	reorderDelay = 2 * time.Second
	// startDelay replaces reorderDelay when this server has seen no earlier file, which is usual
	// after a failover.
	startDelay = 500 * time.Millisecond
	// arrivalDelay is how long a file waits for a predecessor whose body is arriving.
	arrivalDelay = 8 * time.Second
	// maxTicketCount bounds the complete files of one stream. requestbody.Budget bounds the others.
	maxTicketCount = 24
)

// sequencer gives the requests of one stream exclusive turns, in the order of their indexes.
type sequencer struct {
	mu      sync.Mutex // Guards the fields below, and every ticket.
	tickets []*ticket
	holder  *ticket       // Has the turn, or nil.
	changed chan struct{} // Closed and replaced when a waiting ticket may be able to proceed.
	// nextIndex follows the index of the latest turn. It is 0 before the first.
	nextIndex      uint64
	initialization []byte
	// hasNewInitialization is true if no turn has begun since initialization arrived.
	hasNewInitialization bool
}

// ticket is one request in progress.
type ticket struct {
	index     uint64
	hasIndex  bool
	startedAt time.Time // Immutable.
	isWaiting bool      // The body has arrived.
}

func newSequencer() *sequencer {
	return &sequencer{changed: make(chan struct{})}
}

func (s *sequencer) addTicket(index uint64, hasIndex bool) (*ticket, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	isIncomplete := func(other *ticket) bool { return !other.isWaiting }
	if len(slices.DeleteFunc(slices.Clone(s.tickets), isIncomplete)) >= maxTicketCount {
		return nil, api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded,
			"the stream already has %d uploads in progress", maxTicketCount).WithRetryAfter(time.Second)
	}
	added := &ticket{index: index, hasIndex: hasIndex, startedAt: time.Now()}
	s.tickets = append(s.tickets, added)
	return added, nil
}

// removeTicket also ends the turn of removed.
func (s *sequencer) removeTicket(removed *ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tickets = slices.DeleteFunc(s.tickets, func(other *ticket) bool { return other == removed })
	if s.holder == removed {
		s.holder = nil
	}
	s.notifyWaiters()
}

func (s *sequencer) setInitialization(initialization []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.initialization, s.hasNewInitialization = initialization, true
	s.notifyWaiters()
}

// restoreInitialization sets the section of the current run, unless that of a new run has arrived.
func (s *sequencer) restoreInitialization(initialization []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.hasNewInitialization {
		s.initialization = initialization
	}
}

// setNextIndex records which file should follow the current turn.
func (s *sequencer) setNextIndex(index uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nextIndex = index
}

func (s *sequencer) notifyWaiters() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitForTurn returns once waiting has the turn. It returns the initialization section, or nil if
// there is none or if another server may have received a newer one with the missing files.
func (s *sequencer) waitForTurn(ctx context.Context, waiting *ticket, needsInitialization bool) ([]byte, error) {
	arrivedAt := time.Now()
	for {
		s.mu.Lock()
		waiting.isWaiting = true
		delay := s.computeDelay(waiting, needsInitialization) - time.Since(arrivedAt)
		changed, initialization := s.changed, s.initialization
		if delay <= 0 {
			if !s.hasNewInitialization && waiting.index != s.nextIndex {
				initialization = nil
			}
			s.holder, s.hasNewInitialization = waiting, false
			s.mu.Unlock()
			return initialization, nil
		}
		s.mu.Unlock()
		if err := timing.WaitForChange(ctx, changed, delay); err != nil {
			return nil, fmt.Errorf("wait for the uploads before index %d: %w", waiting.index, err)
		}
	}
}

// computeDelay returns how long after its arrival waiting may proceed, if nothing else changes.
func (s *sequencer) computeDelay(waiting *ticket, needsInitialization bool) time.Duration {
	const indefinite = time.Hour
	if s.holder != nil {
		return indefinite
	}
	var delay time.Duration
	switch {
	case waiting.index == 0 && needsInitialization && !s.hasNewInitialization:
		delay = reorderDelay // ffmpeg completes the initialization section with the first segment.
	case waiting.index == 0, waiting.index == s.nextIndex, waiting.index+1 == s.nextIndex:
	case s.nextIndex == 0:
		delay = startDelay
	default:
		delay = reorderDelay
	}
	for _, other := range s.tickets {
		if !other.hasIndex || other.index >= waiting.index {
			continue
		}
		if other.isWaiting {
			return indefinite
		}
		if other.index >= s.nextIndex || waiting.index < s.nextIndex {
			delay = arrivalDelay
		}
	}
	return delay
}
