package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
)

// ListRecoveryServers returns the servers whose disks may have changes that this server has missed and etcd has lost, or
// none if etcd has every change since this server last ran. One that the roster lacks has only an ID.
// Stopped servers count until a restore awaits none. UnknownServers represents those that this server may not know.
func (c *Client) ListRecoveryServers(ctx context.Context) ([]cluster.Member, error) {
	retained, generation, awaitsServers := c.GetRetainedHistory(), c.GetPosition().Generation, c.IsHistoryLost()
	if start := c.retained.startGeneration; start.ID != "" && start != generation {
		c.retained.isRecoveryPending.Store(true)
	}
	if !awaitsServers && generation.NumberFloor > 0 {
		result, err := c.commitAtPosition(ctx, readAccess, buildAwaitedCount(generation.NumberFloor))
		if err != nil && !errors.Is(err, ErrHistoryLost) {
			return nil, fmt.Errorf("count the awaited servers: %w", err)
		}
		awaitsServers = err != nil || result.responses[0].GetResponseRange().Count > 0
	}
	roster := c.GetRoster()
	servers := slices.Clone(roster.ListMembers(cluster.RoleServer, cluster.AllRegions))
	// Before FinishWriteBack, the restore may not await the servers that only this one knows.
	if awaitsServers || (retained.NumberFloor != generation.NumberFloor && len(retained.Servers) > 0) {
		c.retained.isRecoveryPending.Store(true)
		for _, id := range retained.Servers {
			if _, isRegistered := roster.GetMember(id); !isRegistered {
				servers = append(servers, cluster.Member{ID: id})
			}
		}
		hasLegacyDisk := len(retained.Servers) == 0 && c.retained.startGeneration.ID != "" // 074a7c2 stores a position and no list.
		if awaitsServers && (!c.IsHistoryLost() || hasLegacyDisk) {
			servers = append(servers, cluster.Member{ID: UnknownServers})
		}
		return servers, nil
	}
	if !c.IsRecoveryPending() {
		return nil, nil
	}
	return slices.DeleteFunc(servers, func(server cluster.Member) bool { return !server.Live }), nil
}

// IsRecoveryPending reports whether ListRecoveryServers has found a loss of etcd's data, in this process or an earlier
// one, and FinishRecovery has not followed.
func (c *Client) IsRecoveryPending() bool { return c.retained.isRecoveryPending.Load() }

// FinishRecovery records that this server's disk has the changes of the servers from ListRecoveryServers.
func (c *Client) FinishRecovery() { c.retained.isRecoveryPending.Store(false) }
