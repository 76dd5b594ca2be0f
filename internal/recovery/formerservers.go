package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
)

const (
	// formerServerPrefix has the key ID/ADDRESS for each peer address, or "", that a node or etcd knows of a former server.
	// Nothing shows which address is the newest: a backup and a data-dir can both be old. The keys outlast a round.
	formerServerPrefix = KeyPrefix + "former/"
	// backupServerPrefix has the key REQUEST/ID/ADDRESS for each server of a request's backup, which may be that of another cluster.
	// Those keys outlast their request only with the key REQUEST, which states that a node has named one of them too.
	backupServerPrefix = KeyPrefix + "backup-servers/"
	roundPrefix        = KeyPrefix + "round/"
	// UnknownServers is missing until a backup or a node has supplied a list of the servers from before the loss.
	UnknownServers cluster.NodeID = "unknown-servers"
	// maxConcurrentRemovalCount lets one command probe the addresses of a whole site within a few timeouts.
	maxConcurrentRemovalCount = 128
)

// ErrNotFormerServer indicates that no fence knows a server with some ID.
var ErrNotFormerServer = errors.New("no former server has that id")

// ServerAddresses has the known peer addresses of servers.
type ServerAddresses map[cluster.NodeID][]string

func (s ServerAddresses) AddServer(id cluster.NodeID, address string) {
	if !slices.Contains(s[id], address) {
		s[id] = append(s[id], address)
	}
}

func NewServerAddresses(ids []cluster.NodeID, addresses map[cluster.NodeID]string) ServerAddresses {
	servers := make(ServerAddresses)
	for _, id := range ids {
		servers.AddServer(id, addresses[id])
	}
	return servers
}

func getFormerServerKey(id cluster.NodeID, address string) string {
	return getServerKey(formerServerPrefix, id, address)
}

func getServerKey(prefix string, id cluster.NodeID, address string) string {
	return prefix + string(id) + "/" + address
}

// buildBackupWrites returns the writes that store s as the servers of the backup of request restoreID.
func (s ServerAddresses) buildBackupWrites(restoreID string) (writes []clientv3.Op) {
	for id, addresses := range s {
		for _, address := range addresses {
			writes = append(writes, newMarkWrite(getServerKey(backupServerPrefix+restoreID+"/", id, address)))
		}
	}
	return writes
}

// buildEvidenceWrites returns the writes by which s outlasts the request restoreID. They include none whose key isStored.
func (s ServerAddresses) buildEvidenceWrites(restoreID string, isStored map[string]bool) (writes []clientv3.Op) {
	for id, addresses := range s {
		for _, address := range addresses {
			key := getFormerServerKey(id, address)
			if !isStored[key] && isStored[getServerKey(backupServerPrefix+restoreID+"/", id, address)] {
				key = backupServerPrefix + restoreID
			}
			if !isStored[key] {
				writes, isStored[key] = append(writes, newMarkWrite(key)), true
			}
		}
	}
	return writes
}

// addStoredServers adds the former servers among the keys that isStored, while restoreID is the current request.
func (s ServerAddresses) addStoredServers(restoreID string, isStored map[string]bool) {
	for key := range isStored {
		suffix, isFormer := strings.CutPrefix(key, formerServerPrefix)
		if backupKey, isOfBackup := strings.CutPrefix(key, backupServerPrefix); isOfBackup {
			var requestID string
			requestID, suffix, isFormer = strings.Cut(backupKey, "/")
			isFormer = isFormer && (requestID == restoreID || isStored[backupServerPrefix+requestID])
		}
		if id, address, _ := strings.Cut(suffix, "/"); isFormer {
			s.AddServer(cluster.NodeID(id), address)
		}
	}
}

func newMarkWrite(key string) clientv3.Op {
	return store.NewConditionalWrite(key, 0, clientv3.OpPut(key, ""))
}

// getMissingKey returns the key that exists while the former server id has neither reported in r nor been removed.
func (r round) getMissingKey(id cluster.NodeID) string {
	return roundPrefix + r.GetRoundID() + "/missing/" + string(id)
}

func (r round) getReportKey(id cluster.NodeID) string {
	return roundPrefix + r.GetRoundID() + "/reported/" + string(id)
}

// getRemovalHorizon returns the revision after which a removal counts. The ID of an earlier one may have returned in a history that
// etcd has lost.
func (r round) getRemovalHorizon() int64 {
	return max(store.GetModRevision(r.keys[store.GenerationKey]), store.GetModRevision(r.keys[store.ColdStartKey]))
}

// commitInFence applies writes unless the fence of current has ended or its merge has started.
func (m *machine) commitInFence(ctx context.Context, current round, writes ...clientv3.Op) error {
	return m.etcd.CommitInGeneration(ctx, store.EncodeValue(current.getOpenFence()), writes)
}

// addFormerServers stores servers, and marks each stored server as missing in current unless it has reported or been removed.
// It omits the writes that etcd has, or each server would cause one for every other. It adds the stored servers to servers.
func (m *machine) addFormerServers(ctx context.Context, current round, servers ServerAddresses) error {
	stored, err := m.etcd.CommitUnverified(ctx, clientv3.OpGet(formerServerPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(backupServerPrefix, clientv3.WithPrefix()),
		clientv3.OpGet(roundPrefix+current.GetRoundID()+"/", clientv3.WithPrefix()),
		clientv3.OpGet(store.RemovalPrefix, clientv3.WithPrefix(), clientv3.WithMinModRev(current.getRemovalHorizon()+1)))
	if err != nil {
		return fmt.Errorf("list the former servers: %w", err)
	}
	isStored := make(map[string]bool)
	for _, response := range stored.Responses {
		for _, entry := range response.GetResponseRange().Kvs {
			isStored[string(entry.Key)] = true
		}
	}
	writes := servers.buildEvidenceWrites(current.request.ID, isStored)
	servers.addStoredServers(current.request.ID, isStored)
	for id := range servers {
		missingKey, reportKey, removalKey := current.getMissingKey(id), current.getReportKey(id), store.RemovalPrefix+string(id)
		isRemoved := isStored[removalKey] && id != m.self.ID // A running server has returned since its removal.
		if !isStored[missingKey] && !isStored[reportKey] && !isRemoved {
			conditions := []clientv3.Cmp{
				store.CompareRevision(missingKey, 0), store.CompareRevision(reportKey, 0), store.CompareNotChangedAfter(removalKey, stored.Revision),
			}
			writes = append(writes, clientv3.OpTxn(conditions, []clientv3.Op{clientv3.OpPut(missingKey, "")}, nil))
		}
	}
	if err := m.commitInFence(ctx, current, writes...); err != nil {
		return fmt.Errorf("store %d former servers: %w", len(servers), err)
	}
	return nil
}

// addRegisteredServers is addFormerServers for servers and for those that are registered in etcd.
func (m *machine) addRegisteredServers(ctx context.Context, current round, servers ServerAddresses) error {
	registered, err := ListRegisteredServers(ctx, m.etcd)
	if err != nil {
		return err
	}
	for id, address := range registered {
		servers.AddServer(id, address)
	}
	return m.addFormerServers(ctx, current, servers)
}

// ListRegisteredServers returns the peer address of each registered server.
func ListRegisteredServers(ctx context.Context, etcd *store.Conn) (map[cluster.NodeID]string, error) {
	members, _, err := store.ListValues[cluster.Member](ctx, etcd, store.MemberPrefix)
	addresses := make(map[cluster.NodeID]string)
	for _, member := range members {
		if member.Role == cluster.RoleServer {
			addresses[member.ID] = member.PeerAddress
		}
	}
	return addresses, err
}

// storeReport states that server id has nothing more to write back in current. addFormerServers must precede it.
func (m *machine) storeReport(ctx context.Context, current round, id cluster.NodeID) error {
	return m.commitInFence(ctx, current, current.BuildReportWrite(id))
}

// BuildReportWrite returns the write by which server id is no longer missing in r.
func (r round) BuildReportWrite(id cluster.NodeID) clientv3.Op {
	key := r.getReportKey(id)
	return store.NewConditionalWrite(key, 0, clientv3.OpPut(key, ""), clientv3.OpDelete(r.getMissingKey(id)))
}

// RemoveFormerServers records the operator's statement that the servers ids have stopped permanently, and deletes their
// registrations. It removes none if one of them is unknown (ErrNotFormerServer), or holds a lease or answers (ErrMemberLive).
func (m *machine) RemoveFormerServers(ctx context.Context, ids ...cluster.NodeID) error {
	current, err := m.readRound(ctx)
	if err != nil {
		return err
	}
	former := make(ServerAddresses)
	if current.getPhase() == PhaseMerging {
		return store.ErrGenerationChanged
	}
	if current.getPhase() != PhaseNormal {
		if err := m.addRegisteredServers(ctx, current, former); err != nil {
			return err
		}
		former[UnknownServers] = nil
	}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	registrations, checkErrors := make([]store.ReadSet, len(ids)), make([]error, len(ids))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentRemovalCount)
	for index, id := range ids {
		calls.Go(func() error {
			err := ErrNotFormerServer
			if addresses, isFormer := former[id]; isFormer {
				registrations[index], err = m.readStoppedRegistration(ctx, id, addresses)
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
		calls.Go(func() error { return m.removeFormerServer(ctx, current, id, registrations[index]) })
	}
	return calls.Wait()
}

// readStoppedRegistration returns ErrMemberLive if server id holds a lease or answers at one of addresses.
func (m *machine) readStoppedRegistration(ctx context.Context, id cluster.NodeID, addresses []string) (store.ReadSet, error) {
	registration, err := store.ReadKeys(ctx, m.etcd.CommitUnverified, store.ListRegistrationKeys(id)...)
	if err != nil {
		return nil, err
	}
	if store.GetModRevision(registration[store.LeasePrefix+string(id)]) != 0 {
		return nil, store.ErrMemberLive
	}
	return registration, m.node.CheckProcessStopped(ctx, id, addresses...)
}

func (m *machine) removeFormerServer(ctx context.Context, current round, id cluster.NodeID, registration store.ReadSet) error {
	if id == UnknownServers {
		return m.storeReport(ctx, current, id)
	}
	return m.commitInFence(ctx, current, clientv3.OpTxn(registration.CompareUnchanged(), []clientv3.Op{
		clientv3.OpDelete(store.MemberPrefix + string(id)), clientv3.OpPut(store.RemovalPrefix+string(id), ""),
		clientv3.OpDelete(current.getMissingKey(id)), store.NewDiskLossWrite(id),
	}, nil))
}
