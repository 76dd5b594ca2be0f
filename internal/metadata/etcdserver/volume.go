package etcdserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/recovery"
)

const (
	volumeFileName = "volume-state.json"
	// volumeCheckTimeout is the time that a start waits for a member that may be down.
	volumeCheckTimeout = 2 * time.Second
)

// ErrOtherHistoryRuns indicates that a member has not started or exchanges no message with another, because raft would append another
// history to its own.
var ErrOtherHistoryRuns = errors.New("a running etcd member has another history than this data-dir; " +
	"stop each member that has a wrong volume, or else replace this one")

var errPeerStarting = errors.New("the member has no quorum yet, and may have the same history")

// volumeState describes a data-dir to its next process, which can read nothing from etcd before raft runs.
type volumeState struct {
	State recovery.MemberState `json:"state"`
	// PeerClientURLs has the client URL of each other member.
	PeerClientURLs []string `json:"peer_client_urls"`
}

// recordVolumeState keeps the file of volumeState current until the member stops.
func (m *Member) recordVolumeState() {
	var saved volumeState
	for {
		state, err := recovery.ReadMemberState(context.Background(), m.newLocalKV())
		current := volumeState{State: state}
		for _, peer := range m.listPeers() {
			current.PeerClientURLs = append(current.PeerClientURLs, peer.clientURL)
		}
		// After a failed write, the file has an earlier state of the same history.
		if err == nil && len(current.PeerClientURLs) > 0 && !reflect.DeepEqual(current, saved) &&
			jsonfile.WriteValue(filepath.Join(m.Config().Dir, volumeFileName), current) == nil {
			saved = current
		}
		select {
		case <-m.Server.StoppingNotify():
			return
		case <-time.After(comparisonInterval):
		}
	}
}

// readVolumeState returns the zero state for a new data-dir, and for one of an earlier release.
func readVolumeState(etcdDirectory string) (volumeState, error) {
	volume, err := jsonfile.ReadValue[volumeState](filepath.Join(etcdDirectory, volumeFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, jsonfile.ErrDamaged) {
		return volumeState{}, nil
	} else if err != nil {
		return volumeState{}, fmt.Errorf("data-dir: %w", err)
	}
	return volume, nil
}

// checkRunningMembers returns the client URLs of members that may have the history of v. Unless a majority has it, the
// error is ErrOtherHistoryRuns if a member that answers has another one. hasQuorum is true if one of them has a quorum without this member.
func (v volumeState) checkRunningMembers(identity *tls.Config, dial DialFunc) (compatibleURLs []string, hasQuorum bool, conflict error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	type result struct {
		clientURL string
		err       error
	}
	results := make(chan result, len(v.PeerClientURLs))
	for _, clientURL := range v.PeerClientURLs {
		go func() { results <- result{clientURL, checkRunningMember(ctx, v.State, clientURL, identity, dial)} }()
	}
	agreeingCount := 1
	for range v.PeerClientURLs {
		checked := <-results
		if isCompatible(checked.err) {
			compatibleURLs = append(compatibleURLs, checked.clientURL)
		}
		if errors.Is(checked.err, recovery.ErrDiverged) {
			conflict = fmt.Errorf("%w: %w", ErrOtherHistoryRuns, checked.err)
		} else if checked.err == nil {
			agreeingCount++
		}
		if 2*agreeingCount > len(v.PeerClientURLs)+1 {
			return compatibleURLs, true, nil
		}
	}
	return compatibleURLs, agreeingCount > 1, conflict
}

// isCompatible reports whether result, which checkRunningMember has returned, is an answer that shows no other history.
func isCompatible(result error) bool {
	_, isAnswer := errors.AsType[rpctypes.EtcdError](result) // It has no leader, for example.
	return result == nil || isAnswer || errors.Is(result, errPeerStarting)
}

// checkRunningMember returns nil only if the member at clientURL has a quorum and state.
func checkRunningMember(ctx context.Context, state recovery.MemberState, clientURL string, identity *tls.Config, dial DialFunc) error {
	startContext, cancel := context.WithTimeout(ctx, volumeCheckTimeout)
	defer cancel()
	if other, err := readStartingMember(startContext, clientURL, identity, dial); err == nil {
		return fmt.Errorf("%s: %w", clientURL, cmp.Or(state.CheckCompatible(other), errPeerStarting))
	} else if startContext.Err() != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, comparisonTimeout) // The member is not silent, but the rest can take seven round trips.
	defer cancel()
	connection, err := connectPeer(clientURL, identity, dial)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err = state.CheckContinued(ctx, clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), nil)); err == nil {
		return nil
	}
	if errors.Is(err, recovery.ErrDiverged) {
		// An outdated initial-cluster gives the cluster's original ID, but such a member sends its log to none that has joined since.
		list, listErr := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{})
		if listErr == nil && !slices.ContainsFunc(list.Members, func(member *etcdserverpb.Member) bool { return member.ID == state.MemberID }) {
			return errUnconfirmed
		}
	}
	return fmt.Errorf("%s: %w", clientURL, err)
}
