package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"reflect"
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

// volumeState describes a data-dir to its next process, which can read nothing from etcd before raft runs.
type volumeState struct {
	State metadata.MemberState `json:"state"`
	// PeerClientURLs has the client URL of each other member.
	PeerClientURLs []string `json:"peer_client_urls"`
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

// checkRunningMembers returns ErrOtherHistoryRuns if a member that answers has another history than
// etcdDirectory, unless a majority has that of etcdDirectory.
func checkRunningMembers(etcdDirectory string, identity *tls.Config, dial DialFunc) error {
	volume, err := jsonfile.ReadValue[volumeState](filepath.Join(etcdDirectory, volumeFileName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, jsonfile.ErrDamaged) {
		return nil
	} else if err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), volumeCheckTimeout)
	defer cancel()
	results := make(chan error, len(volume.PeerClientURLs))
	for _, clientURL := range volume.PeerClientURLs {
		go func() { results <- checkRunningMember(ctx, volume.State, clientURL, identity, dial) }()
	}
	var conflict error
	agreeingCount := 1
	for range volume.PeerClientURLs {
		if err := <-results; errors.Is(err, metadata.ErrDiverged) {
			conflict = fmt.Errorf("%w: %w", ErrOtherHistoryRuns, err)
		} else if err == nil {
			agreeingCount++
		}
		if 2*agreeingCount > len(volume.PeerClientURLs)+1 {
			return nil
		}
	}
	return conflict
}

func checkRunningMember(ctx context.Context, state metadata.MemberState, clientURL string, identity *tls.Config, dial DialFunc) error {
	connection, err := connectPeer(clientURL, identity, dial)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := state.CheckContinued(ctx, clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), nil)); err != nil {
		return fmt.Errorf("%s: %w", clientURL, err)
	}
	return nil
}
