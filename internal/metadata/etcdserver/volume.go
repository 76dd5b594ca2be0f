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
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	volumeFileName = "volume-state.json"
	// volumeCheckTimeout is the time that a start waits for a member that may be down.
	volumeCheckTimeout = 2 * time.Second
)

// ErrOtherHistoryRuns indicates that a member has not started, because raft would append another history to its own.
var ErrOtherHistoryRuns = errors.New("a running etcd member has another history than this data-dir; " +
	"stop each member that has a wrong volume, or else replace this one")

var errPeerStarting = errors.New("the member has no quorum yet, and may have the same history")

// volumeState describes a data-dir to its next process, which can read nothing from etcd before raft runs.
type volumeState struct {
	State metadata.MemberState `json:"state"`
	// PeerClientURLs has the client URL of each other member.
	PeerClientURLs []string `json:"peer_client_urls"`
	// IsMinority is true if a start has found another history on a majority. The silence of those members is then no
	// reason to start: they may not know this member's client URL, and so would not check it at their own start.
	IsMinority bool `json:"is_minority,omitempty"`
}

// recordVolumeState keeps the file of volumeState current until the member stops.
func (m *Member) recordVolumeState() {
	var saved volumeState
	for {
		state, err := metadata.ReadMemberState(context.Background(), m.newLocalKV())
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

// checkRunningMembers reports whether a majority has the history of v. Otherwise it returns ErrOtherHistoryRuns if a
// member that answers has another one, or if v.IsMinority and none may have the same.
func (v volumeState) checkRunningMembers(etcdDirectory string, identity *tls.Config, dial DialFunc) (hasMajority bool, conflict error) {
	ctx, cancel := context.WithTimeout(context.Background(), volumeCheckTimeout)
	defer cancel()
	results := make(chan error, len(v.PeerClientURLs))
	for _, clientURL := range v.PeerClientURLs {
		go func() { results <- checkRunningMember(ctx, v.State, clientURL, identity, dial) }()
	}
	agreeingCount, differingCount, hasCompatiblePeer := 1, 0, false
	for range v.PeerClientURLs {
		if err := <-results; errors.Is(err, metadata.ErrDiverged) {
			conflict = fmt.Errorf("%w: %w", ErrOtherHistoryRuns, err)
			differingCount++
		} else if err == nil {
			agreeingCount++
		} else if errors.Is(err, errPeerStarting) {
			hasCompatiblePeer = true
		}
		if 2*agreeingCount > len(v.PeerClientURLs)+1 {
			return true, nil
		}
	}
	switch {
	case !v.IsMinority && 2*differingCount > len(v.PeerClientURLs)+1:
		v.IsMinority = true
		return false, errors.Join(conflict, jsonfile.WriteValue(filepath.Join(etcdDirectory, volumeFileName), v))
	case v.IsMinority && conflict == nil && agreeingCount == 1 && !hasCompatiblePeer:
		return false, fmt.Errorf("%w: a majority had another one at an earlier start, and no member with this one answers", ErrOtherHistoryRuns)
	}
	return false, conflict
}

// checkRunningMember returns nil only if the member at clientURL has a quorum and state.
func checkRunningMember(ctx context.Context, state metadata.MemberState, clientURL string, identity *tls.Config, dial DialFunc) error {
	if other, err := readStartingMember(ctx, clientURL, identity, dial); err == nil {
		return fmt.Errorf("%s: %w", clientURL, cmp.Or(state.CheckCompatible(other), errPeerStarting))
	}
	connection, err := connectPeer(clientURL, identity, dial)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err = state.CheckContinued(ctx, clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), nil)); err == nil {
		return nil
	}
	if errors.Is(err, metadata.ErrDiverged) {
		// An outdated initial-cluster gives the cluster's original ID, but such a member sends its log to none that has joined since.
		list, listErr := etcdserverpb.NewClusterClient(connection).MemberList(ctx, &etcdserverpb.MemberListRequest{})
		if listErr == nil && !slices.ContainsFunc(list.Members, func(member *etcdserverpb.Member) bool { return member.ID == state.MemberID }) {
			return errUnconfirmed
		}
	}
	return fmt.Errorf("%s: %w", clientURL, err)
}
