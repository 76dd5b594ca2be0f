package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.etcd.io/etcd/server/v3/proxy/grpcproxy/adapter"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/connectivity"
	grpccredentials "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"bitlark.example/bitlark/internal/jsonfile"
	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/timing"
)

const (
	comparisonInterval = time.Second
	// comparisonTimeout covers an election, so that one does not close a member to its clients.
	comparisonTimeout = 5 * time.Second
	// pollInterval is the delay before a failed comparison is repeated, and before a new member is noticed.
	pollInterval = heartbeatMilliseconds * time.Millisecond
	// divergenceFileName keeps a diverged member out of the cluster. It would vote, and could become the leader.
	divergenceFileName = "diverged.json"
)

// ErrMinorityHistory indicates that a member must be replaced.
var ErrMinorityHistory = errors.New("this etcd member has another history than the majority; " +
	"see `bitlark etcd remove-member` and `add-member`, and start it with an empty data-dir")

// DialFunc opens the connections to the client URLs of the other members.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// peerMember is another member of the cluster.
type peerMember struct {
	id        types.ID
	clientURL string
	peerURL   string
}

func checkNotDiverged(etcdDirectory string) error {
	_, err := os.Stat(filepath.Join(etcdDirectory, divergenceFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	return ErrMinorityHistory
}

// GetDivergence returns a channel that receives ErrMinorityHistory once that applies. The caller must then close m.
func (m *Member) GetDivergence() <-chan error { return m.divergence }

// listPeers returns the other voting members that have ever started, ascending by ID.
func (m *Member) listPeers() (peers []peerMember) {
	for _, member := range m.listVoters() {
		if member.ID != m.Server.MemberID() && len(member.ClientURLs) > 0 {
			peers = append(peers, peerMember{member.ID, member.ClientURLs[0], member.PeerURLs[0]})
		}
	}
	return peers
}

// newLocalKV returns a client of this member whose requests are never held.
func (m *Member) newLocalKV() clientv3.KV {
	return clientv3.NewKVFromKVClient(adapter.KvServerToKvClient(v3rpc.NewKVServer(m.Server)), nil)
}

// comparePeers keeps m.agreement current until the member stops or has diverged.
func (m *Member) comparePeers(identity *tls.Config, dial DialFunc) {
	var comparisons sync.WaitGroup
	defer comparisons.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	stopComparison := make(map[peerMember]context.CancelFunc)
	for {
		members, peers := m.listVoters(), m.listPeers()
		for _, peer := range peers {
			if stopComparison[peer] == nil {
				peerContext, stop := context.WithCancel(ctx)
				stopComparison[peer] = stop
				comparisons.Go(func() { m.comparePeer(peerContext, peer, identity, dial) })
			}
		}
		m.agreement.updateState(func() {
			m.agreement.memberCount = len(members)
			for peer, stop := range stopComparison {
				if !slices.Contains(peers, peer) {
					stop()
					delete(stopComparison, peer)
					delete(m.agreement.results, peer)
				}
			}
		})
		select {
		case <-m.Server.StoppingNotify():
			return
		case <-m.agreement.diverged:
			err := jsonfile.WriteValue(filepath.Join(m.Config().Dir, divergenceFileName), time.Now())
			m.divergence <- errors.Join(ErrMinorityHistory, err)
			return
		case <-time.After(pollInterval):
		}
	}
}

// comparePeer records the comparisons with peer. A result ends with its connection, because only a restart can
// replace a member's data.
func (m *Member) comparePeer(ctx context.Context, peer peerMember, identity *tls.Config, dial DialFunc) {
	recordResult := func(result error) {
		m.agreement.updateState(func() {
			if ctx.Err() == nil {
				m.agreement.results[peer] = result
			}
		})
	}
	if slices.Contains(m.uncheckedPeers, peer) {
		m.admitPeer(ctx, peer, identity, dial, recordResult)
	}
	connection, err := connectPeer(peer.clientURL, identity, dial)
	if err != nil {
		recordResult(err)
		return
	}
	defer connection.Close()
	local := m.newLocalKV()
	remote := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(connection), nil)
	for ok := true; ok; ok = timing.SleepFor(ctx, pollInterval) {
		comparisonContext, cancel := context.WithTimeout(ctx, comparisonTimeout)
		result := recovery.CompareHistories(comparisonContext, local, remote)
		cancel()
		recordResult(result)
		if result == nil {
			intervalContext, cancel := context.WithTimeout(ctx, comparisonInterval)
			if connection.WaitForStateChange(intervalContext, connectivity.Ready) {
				recordResult(errUnconfirmed)
			}
			cancel()
		}
	}
}

func connectPeer(clientURL string, identity *tls.Config, dial DialFunc) (*grpc.ClientConn, error) {
	address, err := url.Parse(clientURL)
	if err != nil {
		return nil, err
	}
	security := insecure.NewCredentials()
	if address.Scheme == "https" {
		security = grpccredentials.NewTLS(identity)
	}
	return grpc.NewClient("passthrough:///"+address.Host,
		grpc.WithTransportCredentials(security), grpc.WithAuthority(identity.ServerName), grpc.WithContextDialer(dial),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 2 * comparisonTimeout, Timeout: comparisonTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: 2 * pollInterval, Multiplier: 1, MaxDelay: 2 * pollInterval}, MinConnectTimeout: comparisonTimeout,
		}))
}
