package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// pathSaveRevocation answers once the server has the revocation on disk.
const pathSaveRevocation = pathRevocation + "/save"

func newSaveHandler(recipient Recipient) http.Handler {
	return api.NewJSONHandler(func(request *http.Request) (struct{}, error) {
		revocation, err := decodeRevocation(request)
		if err != nil {
			return struct{}{}, err
		}
		if err := recipient.ApplyRevocation(revocation); err != nil {
			return struct{}{}, err
		}
		ctx, cancel := context.WithTimeout(request.Context(), revocationTimeout)
		defer cancel()
		return struct{}{}, recipient.SaveRevocation(ctx, revocation)
	})
}

// saveRevocation returns nil once servers of two failure domains have synced revocation to disk, where it outlasts the
// loss of one domain together with etcd's data. It asks one more server after each deliveryRetryDelay, so that no single
// disk or link blocks it.
func (r Revoker) saveRevocation(ctx context.Context, revocation metadata.Revocation) error {
	// The first ones retain the key without a request, and have usually written it by now.
	servers := cluster.RankMembers(revocation.Stream, r.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions))
	getDomain := selectDomainFunction(servers)
	requiredCount := min(holderCount, len(servers))
	body, _ := json.Marshal(revocation) // No string or number fails.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mu sync.Mutex                           // Guards savedIDs.
	savedIDs := make(map[string]cluster.NodeID) // By domain.
	requestSave := func(server cluster.Member) {
		for ok := true; ok; ok = timing.SleepFor(ctx, deliveryRetryDelay) {
			if _, err := callNodeWithBody[struct{}](ctx, r.Transport, http.MethodPost, server.ID, pathSaveRevocation, bytes.NewReader(body)); err == nil {
				mu.Lock()
				defer mu.Unlock()
				if savedIDs[getDomain(server)] = server.ID; len(savedIDs) >= requiredCount {
					cancel()
				}
				return
			}
		}
	}
	var requests sync.WaitGroup
	for index, server := range interleaveDomains(servers, getDomain) {
		if index >= requiredCount && !timing.SleepFor(ctx, deliveryRetryDelay) {
			break
		}
		requests.Go(func() { requestSave(server) })
	}
	if requests.Wait(); len(savedIDs) < requiredCount {
		return fmt.Errorf("%w: the servers %q have it on disk, expected %d, in different failure domains if the cluster has several; "+
			"start the others, or run `bitlark remove` for those that have stopped permanently", errUnconfirmed, slices.Sorted(maps.Values(savedIDs)), requiredCount)
	}
	return nil
}

// selectDomainFunction treats each of servers as a domain of its own if all are in one failure domain.
func selectDomainFunction(servers []cluster.Member) func(cluster.Member) string {
	if slices.ContainsFunc(servers, func(server cluster.Member) bool { return server.GetFailureDomain() != servers[0].GetFailureDomain() }) {
		return cluster.Member.GetFailureDomain
	}
	return func(server cluster.Member) string { return string(server.ID) }
}

// interleaveDomains returns the first server of each domain, then the second of each, and so on. Servers without a lease come last.
func interleaveDomains(servers []cluster.Member, getDomain func(cluster.Member) string) []cluster.Member {
	rounds, liveCounts := make(map[cluster.NodeID]int), make(map[string]int)
	for _, server := range servers {
		if rounds[server.ID] = len(servers); server.Live {
			rounds[server.ID] = liveCounts[getDomain(server)]
			liveCounts[getDomain(server)]++
		}
	}
	return slices.SortedStableFunc(slices.Values(servers), func(a, b cluster.Member) int { return cmp.Compare(rounds[a.ID], rounds[b.ID]) })
}
