package admin

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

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

// saveRevocation returns nil once one server has synced revocation to disk, where it outlasts a power failure with a loss
// of etcd's data. It asks one more server after each deliveryRetryDelay, so that no single disk or link blocks it.
func (r Revoker) saveRevocation(ctx context.Context, revocation metadata.Revocation) error {
	// The first ones retain the key without a request, and have usually written it by now.
	servers := cluster.RankMembers(revocation.Stream, r.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions))
	if len(servers) == 0 {
		return nil
	}
	body, _ := json.Marshal(revocation) // No string or number fails.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var requests sync.WaitGroup
	var isSaved atomic.Bool
	for _, server := range servers {
		requests.Go(func() {
			for ok := true; ok; ok = timing.SleepFor(ctx, deliveryRetryDelay) {
				_, err := callNodeWithBody[struct{}](ctx, r.Transport, http.MethodPost, server.ID, pathSaveRevocation, bytes.NewReader(body))
				if err == nil {
					isSaved.Store(true)
					cancel()
				}
			}
		})
		if !timing.SleepFor(ctx, deliveryRetryDelay) {
			break
		}
	}
	if requests.Wait(); !isSaved.Load() {
		return fmt.Errorf("the change is stored, but none of %d servers has confirmed that on disk; repeat the request: %w", len(servers), ctx.Err())
	}
	return nil
}
