package agent

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/placement/directory/directorypb"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

type countingMetadata struct {
	cluster.RosterSource
	readCount atomic.Int64
}

func (m *countingMetadata) GetStream(context.Context, string) (metadata.StreamRecord, error) {
	m.readCount.Add(1)
	return metadata.StreamRecord{}, nil
}

// newLoneAgent returns an Agent whose directoryCount directory nodes do not run.
func newLoneAgent(t *testing.T, directoryCount int) (*Agent, *countingMetadata) {
	members := []cluster.Member{{ID: "server", Role: cluster.RoleServer, Region: "east", Live: true}}
	for index := range directoryCount {
		members = append(members, cluster.Member{ID: cluster.NodeID(fmt.Sprint("directory-", index)), Role: cluster.RoleDirectory, Region: "east", Live: true})
	}
	fabric := peertest.NewFabric(members...)
	store := &countingMetadata{RosterSource: fabric.Roster}
	a := New(Options{Self: members[0], Network: fabric.StartNetwork(t, "server"), Metadata: store, Metrics: prometheus.NewRegistry()})
	t.Cleanup(a.pool.Close)
	return a, store
}

func TestSlowDirectoryGetsAtMostTwoCallsForALookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := newLoneAgent(t, 5)
		const lookupCount = 200
		var callCount atomic.Int64
		for range 2 {
			callCount.Store(0)
			var lookups sync.WaitGroup
			for range lookupCount {
				lookups.Go(func() {
					_, _ = callDirectory(t.Context(), a, false, func(ctx context.Context, _ directorypb.DirectoryClient) (*struct{}, error) {
						if deadline, _ := ctx.Deadline(); time.Now().Before(deadline) {
							callCount.Add(1)
						}
						<-ctx.Done()
						return nil, ctx.Err()
					})
				})
			}
			lookups.Wait()
		}
		if callCount.Load() != 2*lookupCount {
			t.Errorf("%d calls for %d lookups, expected two for each", callCount.Load(), lookupCount)
		}
	})
}

func TestLookupsInEtcdHaveABudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, store := newLoneAgent(t, 0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var lookups sync.WaitGroup
		for range 2000 {
			lookups.Go(func() { _, _, _ = a.LocateStream(ctx, "chess") })
		}
		if lookups.Wait(); store.readCount.Load() < 500 || store.readCount.Load() > 600 {
			t.Errorf("%d reads in 1 s, expected 500 to 600", store.readCount.Load())
		}
	})
}
