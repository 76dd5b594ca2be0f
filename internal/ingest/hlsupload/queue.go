package hlsupload

import (
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	// maxTicketCount bounds the complete files of one stream key. requestbody.Budget bounds the others.
	maxTicketCount = 192
	// maxCandidateCount bounds the files of one decision, whose cost is cubic in their number. Later files wait for their turn.
	maxCandidateCount = 48
)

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
	// files has the oldest maxCandidateCount files, in the order of their requests.
	files []*file
	// omittedSince is the start of the next request, or zero if files is complete.
	omittedSince time.Time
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
		q.sections = mergeSections(q.sections, maxTicketCount, added)
	}
}

// listUnclaimedSections forgets the sections that a run of record has claimed, and returns the others.
func (q *queue) listUnclaimedSections(record metadata.EncoderRecord) []metadata.InitializationSection {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.sections = slices.DeleteFunc(q.sections, func(section metadata.InitializationSection) bool { return isClaimed(record, section) })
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
	slices.SortStableFunc(copied.files, func(first, second *file) int { return first.StartedAt.Compare(second.StartedAt) })
	if len(copied.files) > maxCandidateCount {
		copied.files, copied.omittedSince = copied.files[:maxCandidateCount], copied.files[maxCandidateCount].StartedAt
	}
	return copied
}

// omitsFileBefore reports whether files lacks one whose request has started before instant.
func (b backlog) omitsFileBefore(instant time.Time) bool {
	return !b.omittedSince.IsZero() && b.omittedSince.Before(instant)
}

// isArriving reports whether the body of a file from index first to before end is incomplete.
func (b backlog) isArriving(first, end uint64) bool {
	return slices.ContainsFunc(b.incomplete, func(other ticket) bool { return other.hasIndex && first <= other.index && other.index < end })
}

// isSectionArriving reports whether the body of an initialization section whose request has started by instant may be incomplete.
func (b backlog) isSectionArriving(instant time.Time) bool {
	return slices.ContainsFunc(b.incomplete, func(other ticket) bool { return other.mayBeSection && !other.startedAt.After(instant) })
}
