package egress

import "time"

// Timeline records when the chunks of one body left the queue.
type Timeline struct {
	// StartedAt is the grant of the first chunk.
	StartedAt time.Time
	Size      int
	// HeaderLead is how long before StartedAt the headers were sent.
	HeaderLead time.Duration

	laterGrants []chunkGrant
	// waitTime is the sum of the waits for laterGrants.
	waitTime time.Duration
}

type chunkGrant struct {
	grantedAt time.Time
	// remainingSize includes the granted chunk.
	remainingSize int
}

func (t *Timeline) recordGrant(requestedAt, grantedAt time.Time, remainingSize int) {
	t.waitTime += grantedAt.Sub(requestedAt)
	t.laterGrants = append(t.laterGrants, chunkGrant{grantedAt, remainingSize})
}

// ComputeLinkTime returns how long a client that had the body at finishedAt would have needed if no
// chunk had waited. The waits delay a client that has finished within roundTrip of the last grant.
// A slower one may have been busy with earlier chunks meanwhile, so only the rate at which it took
// the remainder after each grant is evidence.
func (t *Timeline) ComputeLinkTime(finishedAt time.Time, roundTrip time.Duration) time.Duration {
	linkTime := finishedAt.Sub(t.StartedAt)
	if len(t.laterGrants) == 0 || finishedAt.Sub(t.laterGrants[len(t.laterGrants)-1].grantedAt) <= roundTrip {
		return linkTime - t.waitTime
	}
	for _, later := range t.laterGrants {
		linkTime = min(linkTime, time.Duration(float64(finishedAt.Sub(later.grantedAt))*float64(t.Size)/float64(later.remainingSize)))
	}
	return linkTime
}
