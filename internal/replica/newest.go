package replica

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica/replicapb"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// An acknowledgement does not wait for replicas, so only the holders know the newest number. A query travels along
// the chain of sources to one origin, and from there to the other, since one of the two is a holder of the next epoch.
// Where that chain leaves a region, a replica with frequent queries also asks both origins itself, which takes one round trip.
// If a query or its answer is lost, the next proof from after the request answers it.

// newestQuery is the state of a replica's queries.
type newestQuery struct {
	// requestedAt is the latest instant for which an answer is needed.
	requestedAt, sentAt time.Time
	isScheduled         bool
	// No segment above number had been acknowledged at answeredAt.
	answeredAt time.Time
	number     uint64
	// answered is closed and reset when answeredAt advances. It is nil until a request waits.
	answered chan struct{}
	relayed  []relayedQuery
	// originAnswers has the latest direct answers of the owner and of the backup.
	originAnswers [2]originAnswer
}

// originAnswer states that a server was an origin of epoch after validAt, and knew no segment above number.
type originAnswer struct {
	epoch, number uint64
	validAt       time.Time
}

// relayedQuery is a subscriber's query that waits for this replica's.
type relayedQuery struct {
	link       *link
	id         int64
	epoch      uint64
	receivedAt time.Time
}

// QueryNewestNumber returns a number that no segment acknowledged before since exceeds. That segment may still be
// in transit. If the number is not known yet, it returns a channel instead: call again after Options.ResumeWaiters has got it.
func (r *Replica) QueryNewestNumber(since time.Time) (number uint64, answered <-chan struct{}) {
	r.mu.Lock()
	defer r.releaseLock()
	if !r.query.answeredAt.Before(since) {
		if r.isTakenDown(r.query.number) { // That segment never arrives.
			return 0, nil
		}
		return r.query.number, nil
	}
	if r.query.answered == nil {
		r.query.answered = make(chan struct{})
	}
	r.requestQuery(since, time.Now())
	return 0, r.query.answered
}

// requestQuery sends or schedules a query, unless one has been sent at since or later.
func (r *Replica) requestQuery(since, now time.Time) {
	q := &r.query
	q.requestedAt = timing.GetLater(q.requestedAt, since)
	if q.isScheduled || !q.sentAt.Before(q.requestedAt) {
		return
	}
	delay := q.sentAt.Add(queryInterval).Sub(now)
	if delay <= 0 || !q.answeredAt.Before(q.sentAt) {
		r.sendQuery(now)
		return
	}
	q.isScheduled = true
	time.AfterFunc(delay, func() {
		if r.hub.lifetime.Err() == nil {
			r.applyUpdate(func(r *Replica) {
				r.query.isScheduled = false
				r.sendQuery(time.Now())
			})
		}
	})
}

// sendQuery does nothing if no request waits.
func (r *Replica) sendQuery(now time.Time) {
	if !r.query.answeredAt.Before(r.query.requestedAt) {
		return
	}
	isFrequent := now.Sub(r.query.sentAt) < timeouts.ProofInterval
	sendTo := func(target cluster.NodeID, originEpoch uint64) {
		if target != "" && target != r.hub.options.Self {
			query := &replicapb.NewestQuery{Id: int64(now.Sub(r.hub.clock.startedAt)), OriginEpoch: originEpoch}
			r.hub.getLink(target).sendControl(&replicapb.Control{
				Stream: string(r.key), Kind: &replicapb.Control_NewestQuery{NewestQuery: query},
			}, true)
			r.query.sentAt = now
		}
	}
	if !r.isOrigin {
		sendTo(r.upstream.source, 0)
	}
	if r.isOrigin || isFrequent && r.hub.estimateRoundTrip(r.upstream.source) > 0 {
		sendTo(r.location.Owner, r.location.Epoch)
		sendTo(r.location.Backup, r.location.Epoch)
	}
}

// handleAnswer records a relayed answer, or a direct one once both origins of one epoch have answered.
func (r *Replica) handleAnswer(from cluster.NodeID, answer *replicapb.NewestAnswer) {
	validAt := r.hub.clock.startedAt.Add(time.Duration(answer.Id))
	if answer.OriginEpoch == 0 || r.isOrigin && answer.OriginEpoch == r.location.Epoch {
		r.recordAnswer(validAt, answer.Number)
		return
	}
	index := slices.Index([]cluster.NodeID{r.location.Owner, r.location.Backup}, from)
	if index < 0 || answer.OriginEpoch != r.location.Epoch {
		return
	}
	r.query.originAnswers[index] = originAnswer{answer.OriginEpoch, answer.Number, validAt}
	if other := r.query.originAnswers[1-index]; other.epoch == answer.OriginEpoch {
		r.recordAnswer(timing.GetEarlier(validAt, other.validAt), max(answer.Number, other.number))
	}
}

// handleQuery never relays a query with an epoch, which could return to its sender. That of another epoch stays unanswered.
func (r *Replica) handleQuery(from cluster.NodeID, query *replicapb.NewestQuery, now time.Time) {
	received := relayedQuery{r.hub.getLink(from), query.Id, query.OriginEpoch, now}
	switch {
	case query.OriginEpoch != 0:
		if r.isOrigin && query.OriginEpoch == r.location.Epoch {
			r.sendAnswer(received)
		}
	case r.subscribers.byID[from] == nil:
	case !r.query.answeredAt.Before(now):
		r.sendAnswer(received)
	default:
		r.query.relayed = append(r.query.relayed, received)
		r.requestQuery(now, now)
	}
}

// getKnownNumber includes the segments that are in transit.
func (r *Replica) getKnownNumber() uint64 { return max(r.query.number, r.cache.getAnnouncedNumber()) }

func (r *Replica) sendAnswer(query relayedQuery) {
	answer := &replicapb.NewestAnswer{Id: query.id, Number: r.getKnownNumber(), OriginEpoch: query.epoch}
	query.link.sendControl(&replicapb.Control{Stream: string(r.key), Kind: &replicapb.Control_NewestAnswer{NewestAnswer: answer}}, true)
}

// recordAnswer notes that the sender of an answer or a proof knew no segment above number at validAt.
func (r *Replica) recordAnswer(validAt time.Time, number uint64) {
	q := &r.query
	if !validAt.After(q.answeredAt) {
		return
	}
	q.answeredAt, q.number = validAt, max(number, r.getKnownNumber())
	q.relayed = slices.DeleteFunc(q.relayed, func(query relayedQuery) bool {
		if validAt.Before(query.receivedAt) {
			return false
		}
		r.sendAnswer(query)
		return true
	})
	if q.answered != nil {
		r.announceChange(q.answered, nil, nil)
		q.answered = nil
	}
}

func (r *Replica) expireQueries(now time.Time) {
	r.query.relayed = slices.DeleteFunc(r.query.relayed, func(query relayedQuery) bool {
		return now.Sub(query.receivedAt) > timeouts.HoldTime
	})
}
