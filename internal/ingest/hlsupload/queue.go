package hlsupload

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// maxTicketCount bounds the complete files of one stream key. requestbody.Budget bounds the others.
const maxTicketCount = 48

// queue has the requests of one encoder that are in progress on this server.
type queue struct {
	mu      sync.Mutex // Guards the fields below, and the file of every ticket.
	tickets []*ticket
	// sections has the latest initialization sections, also those that etcd does not have yet.
	sections []metadata.InitializationSection
	changed  chan struct{} // Closed and replaced when a body is complete or a request ends.
}

// ticket is one request with a media file, or a directory node's announcement of one.
type ticket struct {
	index    uint64
	hasIndex bool
	// mayBeSection is true if the name allows an initialization section.
	mayBeSection bool
	startedAt    time.Time
	file         *file // Nil until the body has arrived, and for a section.
}

// backlog is a copy of a queue.
type backlog struct {
	files []*file
	// incomplete has the tickets without a file.
	incomplete []ticket
}

func newQueue() *queue {
	return &queue{changed: make(chan struct{})}
}

func (q *queue) addTicket(added *ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets = append(q.tickets, added)
}

// attachFile completes queued.
func (q *queue) attachFile(queued *ticket, complete *file) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	fileCount := 0
	for _, other := range q.tickets {
		if other.file != nil {
			fileCount++
		}
	}
	if fileCount >= maxTicketCount {
		return api.NewProblem(http.StatusTooManyRequests, api.ProblemRateExceeded,
			"the stream already has %d uploads in progress", maxTicketCount).WithRetryAfter(time.Second)
	}
	queued.file = complete
	q.notifyWaiters()
	return nil
}

func (q *queue) addSection(added metadata.InitializationSection) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !hasRequest(q.sections, added.RequestID) {
		q.sections = appendSection(q.sections, added)
	}
}

func (q *queue) copySections() []metadata.InitializationSection {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Clone(q.sections)
}

func (q *queue) removeTicket(removed *ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tickets = slices.DeleteFunc(q.tickets, func(other *ticket) bool { return other == removed })
	q.notifyWaiters()
}

func (q *queue) notifyWaiters() {
	close(q.changed)
	q.changed = make(chan struct{})
}

// getChanged returns a channel that the next change closes.
func (q *queue) getChanged() <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.changed
}

func (q *queue) copyBacklog() (copied backlog) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, queued := range q.tickets {
		if queued.file != nil {
			copied.files = append(copied.files, queued.file)
		} else {
			copied.incomplete = append(copied.incomplete, *queued)
		}
	}
	return copied
}

// isArriving reports whether the body of a file from index first to before end is incomplete.
func (b backlog) isArriving(first, end uint64) bool {
	return slices.ContainsFunc(b.incomplete, func(other ticket) bool { return other.hasIndex && first <= other.index && other.index < end })
}

// isSectionArriving reports whether the body of an initialization section whose request has started by instant may be incomplete.
func (b backlog) isSectionArriving(instant time.Time) bool {
	return slices.ContainsFunc(b.incomplete, func(other ticket) bool { return other.mayBeSection && !other.startedAt.After(instant) })
}
