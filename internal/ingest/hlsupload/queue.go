package hlsupload

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// maxTicketCount bounds the complete files of one stream key. requestbody.Budget bounds the others.
const maxTicketCount = 24

// queue has the requests of one encoder that are in progress on this server.
type queue struct {
	mu      sync.Mutex // Guards the fields below, and the file of every ticket.
	tickets []*ticket
	changed chan struct{} // Closed and replaced when a body is complete or a request ends.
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

// attachFile completes queued. The file has started with its earliest announcement.
func (q *queue) attachFile(queued *ticket, complete *file) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	fileCount := 0
	for _, other := range q.tickets {
		if other.file != nil {
			fileCount++
		} else if other.hasIndex && other.index == queued.index {
			complete.startedAt = timing.GetEarlier(complete.startedAt, other.startedAt)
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

// findFile returns the first complete file that matches, or nil.
func (b backlog) findFile(matches func(*file) bool) *file {
	if index := slices.IndexFunc(b.files, matches); index >= 0 {
		return b.files[index]
	}
	return nil
}

// isArriving reports whether the body of a file from index first to before end is incomplete.
func (b backlog) isArriving(first, end uint64) bool {
	return slices.ContainsFunc(b.incomplete, func(other ticket) bool { return other.hasIndex && first <= other.index && other.index < end })
}

// isSectionArriving reports whether an initialization section may be incomplete or not stored yet.
func (b backlog) isSectionArriving() bool {
	return slices.ContainsFunc(b.incomplete, func(other ticket) bool { return other.mayBeSection })
}
