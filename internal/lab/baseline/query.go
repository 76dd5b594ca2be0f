package baseline

import (
	"math"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// query is one routing decision. It is valid while the policy's mutex is held.
type query struct {
	*policy
	now         time.Time
	random      *rand.Rand
	location    cluster.StreamLocation
	entryServer cluster.NodeID
	// eligibleCount is the number of servers with isEligible.
	eligibleCount int
}

func (p *policy) RouteViewer(now time.Time, random *rand.Rand, request placement.RouteRequest) placement.Decision {
	if request.Kind != placement.ViewerNew && request.EntryServer != "" { // A switch or a resume stays where it is.
		return placement.Decision{Target: request.EntryServer}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if directories := p.roster.ListMembers(cluster.RoleDirectory, request.Region); request.Region != p.self.Region &&
		request.EntryServer == "" && request.ExcludedServer == "" &&
		!request.Forwarded && len(directories) > 0 && now.Sub(p.summaries[request.Region].receivedAt) < silenceTimeout {
		return placement.Decision{Target: directories[random.IntN(len(directories))].ID}
	}
	q := &query{policy: p, now: now, random: random, location: p.locations[request.Stream], entryServer: request.EntryServer}
	for _, s := range p.servers {
		s.isEligible, s.hasReplica = s.isHealthy(now) && s.member.ID != request.ExcludedServer, false
		if s.isEligible {
			q.eligibleCount++
		}
	}
	if target := p.balancer.chooseServer(q); target != "" {
		return placement.Decision{Target: target}
	}
	return placement.Decision{RetryAfter: minRetryAfter + time.Duration(random.Int64N(int64(minRetryAfter)))}
}

// flagReplicas sets hasReplica on the servers whose last poll showed the stream.
func (q *query) flagReplicas() {
	for s, entry := range q.replicas[q.location.Stream] {
		s.hasReplica = !entry.since.After(s.polledAt)
	}
}

const anyDistance = math.MaxFloat64

// chooseSpillServer returns a random available server of the nearest region that has one within
// maxKilometers, or "".
func (q *query) chooseSpillServer(maxKilometers float64) cluster.NodeID {
	for _, region := range q.nearestRegions {
		summary := q.summaries[region]
		if len(summary.servers) == 0 || q.now.Sub(summary.receivedAt) >= silenceTimeout {
			continue
		}
		if coordinates, _ := q.roster.GetCoordinates(region); cluster.ComputeDistance(q.self.Coordinates, coordinates) > maxKilometers {
			break
		}
		return summary.servers[q.random.IntN(len(summary.servers))]
	}
	return ""
}

// chooseUniformly returns a random eligible server that matches, or "".
func (q *query) chooseUniformly(matches func(*server) bool) cluster.NodeID {
	var candidates []*server
	for _, s := range q.servers {
		if s.isEligible && matches(s) {
			candidates = append(candidates, s)
		}
	}
	if len(candidates) == 0 {
		return ""
	}
	return candidates[q.random.IntN(len(candidates))].member.ID
}
