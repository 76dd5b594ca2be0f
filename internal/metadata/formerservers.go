package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// formerServerPrefix has the key ID/ADDRESS for each peer address, or "", that anyone knows of a former server.
	// Nothing shows which address is the newest: a backup and a data-dir can both be old. The keys outlast a round.
	formerServerPrefix = recoveryPrefix + "former/"
	roundPrefix        = recoveryPrefix + "round/"
	// UnknownServers is missing until a backup or a node has supplied a list of the servers from before the loss.
	UnknownServers cluster.NodeID = "unknown-servers"
	// maxConcurrentRemovalCount lets one command probe the addresses of a whole site within a few timeouts.
	maxConcurrentRemovalCount = 128
)

// ErrNotFormerServer indicates that no fence knows a server with some ID.
var ErrNotFormerServer = errors.New("no former server has that id")

// serverAddresses has the known peer addresses of servers.
type serverAddresses map[cluster.NodeID][]string

func (s serverAddresses) addServer(id cluster.NodeID, address string) {
	if !slices.Contains(s[id], address) {
		s[id] = append(s[id], address)
	}
}

func newServerAddresses(ids []cluster.NodeID, addresses map[cluster.NodeID]string) serverAddresses {
	servers := make(serverAddresses)
	for _, id := range ids {
		servers.addServer(id, addresses[id])
	}
	return servers
}

func getFormerServerKey(id cluster.NodeID, address string) string {
	return formerServerPrefix + string(id) + "/" + address
}

// getMissingKey returns the key that exists while the former server id has neither reported in r nor been removed.
func (r round) getMissingKey(id cluster.NodeID) string {
	return roundPrefix + r.getID() + "/missing/" + string(id)
}

func (r round) getReportKey(id cluster.NodeID) string {
	return roundPrefix + r.getID() + "/reported/" + string(id)
}

// getRemovalHorizon returns the revision after which a removal counts. The ID of an earlier one may have returned in a history that etcd has lost.
func (r round) getRemovalHorizon() int64 {
	return max(getModRevision(r.keys[generationKey]), getModRevision(r.keys[coldStartKey]))
}

// commitInFence applies writes unless the fence of current has ended or its merge has started.
func (c *Client) commitInFence(ctx context.Context, current round, writes ...clientv3.Op) error {
	return c.endpoints.commitInGeneration(ctx, encodeValue(current.getOpenFence()), writes)
}

// addFormerServers stores servers, and marks each stored server as missing in current unless it has reported or been removed.
// It omits the writes that etcd has, or each server would cause one for every other. It adds the stored servers to servers.
func (c *Client) addFormerServers(ctx context.Context, current round, servers serverAddresses) error {
	isStored := make(map[string]bool)
	stored, err := c.commitUnverified(ctx, clientv3.OpGet(formerServerPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(roundPrefix+current.getID()+"/", clientv3.WithPrefix()),
		clientv3.OpGet(removalPrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(current.getRemovalHorizon()+1)))
	if err != nil {
		return fmt.Errorf("list the former servers: %w", err)
	}
	for _, response := range stored.responses {
		for _, entry := range response.GetResponseRange().Kvs {
			isStored[string(entry.Key)] = true
			if suffix, isFormer := strings.CutPrefix(string(entry.Key), formerServerPrefix); isFormer {
				id, address, _ := strings.Cut(suffix, "/")
				servers.addServer(cluster.NodeID(id), address)
			}
		}
	}
	var writes []clientv3.Op
	for id, addresses := range servers {
		for _, address := range addresses {
			if key := getFormerServerKey(id, address); !isStored[key] {
				writes = append(writes, newConditionalWrite(key, 0, clientv3.OpPut(key, "")))
			}
		}
		missingKey, reportKey, removalKey := current.getMissingKey(id), current.getReportKey(id), removalPrefix+string(id)
		isRemoved := isStored[removalKey] && id != c.self.Load().ID // A running server has returned since its removal.
		if !isStored[missingKey] && !isStored[reportKey] && !isRemoved {
			conditions := []clientv3.Cmp{compareRevision(missingKey, 0), compareRevision(reportKey, 0), compareNotChangedAfter(removalKey, stored.revision)}
			writes = append(writes, clientv3.OpTxn(conditions, []clientv3.Op{clientv3.OpPut(missingKey, "")}, nil))
		}
	}
	if err := c.commitInFence(ctx, current, writes...); err != nil {
		return fmt.Errorf("store %d former servers: %w", len(servers), err)
	}
	return nil
}

// addRegisteredServers is addFormerServers for servers and for those that are registered in etcd.
func (c *Client) addRegisteredServers(ctx context.Context, current round, servers serverAddresses) error {
	registered, err := c.listRegisteredServers(ctx)
	if err != nil {
		return err
	}
	for id, address := range registered {
		servers.addServer(id, address)
	}
	return c.addFormerServers(ctx, current, servers)
}

// listRegisteredServers returns the peer address of each registered server.
func (c *Client) listRegisteredServers(ctx context.Context) (map[cluster.NodeID]string, error) {
	members, _, err := listValues[cluster.Member](ctx, c, memberPrefix)
	addresses := make(map[cluster.NodeID]string)
	for _, member := range members {
		if member.Role == cluster.RoleServer {
			addresses[member.ID] = member.PeerAddress
		}
	}
	return addresses, err
}

// storeReport states that server id has nothing more to write back in current. addFormerServers must precede it.
func (c *Client) storeReport(ctx context.Context, current round, id cluster.NodeID) error {
	key := current.getReportKey(id)
	return c.commitInFence(ctx, current, newConditionalWrite(key, 0, clientv3.OpPut(key, ""), clientv3.OpDelete(current.getMissingKey(id))))
}

// RemoveFormerServers records the operator's statement that the servers ids have stopped permanently, and deletes their
// registrations. It removes none if one of them is unknown (ErrNotFormerServer), or holds a lease or answers (ErrMemberLive).
func (c *Client) RemoveFormerServers(ctx context.Context, ids ...cluster.NodeID) error {
	current, err := c.readRound(ctx)
	if err != nil {
		return err
	}
	former := make(serverAddresses)
	if current.getPhase() == PhaseMerging {
		return errGenerationChanged
	}
	if current.getPhase() != PhaseNormal {
		if err := c.addRegisteredServers(ctx, current, former); err != nil {
			return err
		}
		former[UnknownServers] = nil
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	registrations, checkErrors := make([]readSet, len(ids)), make([]error, len(ids))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentRemovalCount)
	for index, id := range ids {
		calls.Go(func() error {
			err := ErrNotFormerServer
			if addresses, isFormer := former[id]; isFormer {
				registrations[index], err = c.readStoppedRegistration(ctx, id, addresses)
			}
			if err != nil {
				checkErrors[index] = fmt.Errorf("remove server %q: %w", id, err)
			}
			return err
		})
	}
	if calls.Wait() != nil {
		return errors.Join(checkErrors...)
	}
	for index, id := range ids {
		calls.Go(func() error { return c.removeFormerServer(ctx, current, id, registrations[index]) })
	}
	return calls.Wait()
}

// readStoppedRegistration returns ErrMemberLive if server id holds a lease or answers at one of addresses.
func (c *Client) readStoppedRegistration(ctx context.Context, id cluster.NodeID, addresses []string) (readSet, error) {
	registration, err := readKeys(ctx, c.commitUnverified, listRegistrationKeys(id)...)
	if err != nil {
		return nil, err
	}
	if getModRevision(registration[leasePrefix+string(id)]) != 0 {
		return nil, ErrMemberLive
	}
	return registration, c.checkProcessStopped(ctx, id, addresses...)
}

func (c *Client) removeFormerServer(ctx context.Context, current round, id cluster.NodeID, registration readSet) error {
	if id == UnknownServers {
		return c.storeReport(ctx, current, id)
	}
	return c.commitInFence(ctx, current, clientv3.OpTxn(registration.compareUnchanged(), []clientv3.Op{
		clientv3.OpDelete(memberPrefix + string(id)), clientv3.OpPut(removalPrefix+string(id), ""), clientv3.OpDelete(current.getMissingKey(id)),
	}, nil))
}
