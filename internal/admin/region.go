package admin

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// nodeTimeout bounds the poll of a node of the same region.
	nodeTimeout = 700 * time.Millisecond
	// distantCallTime is three round trips to a distant region, for a call on a new connection.
	distantCallTime = 800 * time.Millisecond
	// regionTimeout bounds the call of another region's directory node, which polls the nodes there.
	regionTimeout = nodeTimeout + distantCallTime
	// regionHedgeDelay is the silence of a region's first directory node after which the second is called too.
	regionHedgeDelay = timeouts.PathAllowance
	// regionReadTimeout bounds readRegion.
	regionReadTimeout = regionHedgeDelay + regionTimeout
	// maxRegionAttempts is the number of a region's directory nodes that are called.
	maxRegionAttempts = 2
)

// readRegion returns the first answer for path from a directory node of region, or else the result of pollMembers.
// The attempts overlap, so that the timeouts of an unresponsive region do not add up. pollMembers dials every member, so it
// starts only when all calls have failed, or when just distantCallTime is left.
func readRegion[Result any](ctx context.Context, transport http.RoundTripper, roster *cluster.Roster, region, path string,
	pollMembers func(context.Context) Result,
) Result {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, regionReadTimeout)
	defer cancel()
	directories := slices.DeleteFunc(cluster.RankMembers(region, roster.ListMembers(cluster.RoleDirectory, region)),
		func(member cluster.Member) bool { return !member.Live })
	directories = directories[:min(len(directories), maxRegionAttempts)]
	answers, failures := make(chan Result, len(directories)), make(chan struct{}, len(directories))
	pollOnce := sync.OnceValue(func() Result { return pollMembers(ctx) })
	hedgeTimer, pollTimer := time.After(regionHedgeDelay), time.After(regionReadTimeout-distantCallTime)
	for startedCount, failedCount := 0, 0; failedCount < len(directories); {
		if startedCount < len(directories) {
			id := directories[startedCount].ID
			startedCount++
			calls.Go(func() {
				if answer, err := callNode[Result](ctx, transport, http.MethodGet, id, path); err != nil {
					failures <- struct{}{}
				} else {
					answers <- answer
				}
			})
		}
		select {
		case answer := <-answers:
			return answer
		case <-failures:
			failedCount++
		case <-hedgeTimer:
		case <-pollTimer:
			calls.Go(func() { pollOnce() })
		}
	}
	return pollOnce()
}
