// Package etcdserver runs an embedded etcd member.
package etcdserver

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/batching"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/transport/credentials"
)

const (
	// The election timeout is two of the longest round trips, although etcd advises ten. Takeovers
	// wait for an election, and must end before freshness proofs do (journal/etcd-access.md).
	heartbeatMilliseconds = 50
	electionMilliseconds  = 500
	historyRetention      = "10m"
	backendQuotaBytes     = 8 << 30
	// handshakeTimeout also limits how long a silent connection delays Close.
	handshakeTimeout = 5 * time.Second
	// peerTimeout is etcd's own read timeout of raft streams, which has no effect in 3.7.4 (journal/bug-etcd-member-stalls.md).
	peerTimeout = 5 * time.Second
)

// Member is a running etcd member.
type Member struct {
	*embed.Etcd
	clientServer  atomic.Pointer[grpc.Server] // Nil until the member serves clients.
	started       chan struct{}               // Closed once Etcd is set.
	writes        *batching.Queue[*etcdserverpb.TxnRequest, *etcdserverpb.TxnResponse]
	directoryLock *fileutil.LockedFile
	agreement     *agreement
	divergence    chan error
	coldStart     coldStart
	// uncheckedPeers get no raft message until admitPeer has checked them. It is immutable after the start.
	uncheckedPeers []peerMember
	// refusedEndpointCount is that of the last caller that admitCaller has refused.
	refusedEndpointCount atomic.Int64
}

// Close stops the member. It closes the client connections first, because etcd would wait 6 s for
// their watches to end, and accept no request in that time.
func (m *Member) Close() {
	if !notify.IsClosed(m.Server.ReadyNotify()) {
		m.Server.HardStop() // Etcd.Close waits for its client listener, which starts only with a quorum.
	}
	if server := m.clientServer.Load(); server != nil {
		server.Stop()
	}
	m.Etcd.Close()
	m.directoryLock.Close()
}

// StartMember starts the member that settings describe. It serves while a quorum has its history.
// After ErrOtherHistoryRuns etcd's data is unchanged, and a later call may succeed.
func StartMember(settings config.Metadata, secrets credentials.Secrets, dial DialFunc) (*Member, error) {
	if err := os.MkdirAll(settings.DataDir, 0o700); err != nil {
		return nil, fmt.Errorf("data-dir: %w", err)
	}
	// etcd would wait for its own lock without a limit, and without regard to signals.
	lock, err := fileutil.TryLockFile(filepath.Join(settings.DataDir, "metadata.lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("data-dir: only one metadata node can use %q: %w", settings.DataDir, err)
	}
	member, err := startLockedMember(settings, secrets, dial, lock)
	if err != nil {
		lock.Close()
	}
	return member, err
}

func startLockedMember(settings config.Metadata, secrets credentials.Secrets, dial DialFunc, lock *fileutil.LockedFile) (*Member, error) {
	files, err := secrets.WriteClusterCertificate(settings.DataDir)
	if err != nil {
		return nil, err
	}
	clusterTLS, err := secrets.NewClusterTLS()
	if err != nil {
		return nil, err
	}
	options := embed.NewConfig()
	options.Name = settings.ID
	options.Dir = filepath.Join(settings.DataDir, "etcd")
	if err := checkNotDiverged(options.Dir); err != nil {
		return nil, err
	}
	volume, err := readVolumeState(options.Dir)
	if err != nil {
		return nil, err
	}
	compatibleURLs, hasQuorum, err := volume.checkRunningMembers(clusterTLS, dial)
	if err != nil {
		return nil, err
	}
	options.ListenClientUrls = types.MustNewURLs([]string{settings.ClientListenURL})
	// Without a separate HTTP listener, etcd passes gRPC over TLS through net/http, which costs more
	// CPU time (journal/etcd-access.md). Nothing connects to this listener.
	options.ListenClientHttpUrls = types.MustNewURLs([]string{options.ListenClientUrls[0].Scheme + "://127.0.0.1:0"})
	options.AdvertiseClientUrls = types.MustNewURLs([]string{settings.ClientURL})
	options.ListenPeerUrls = types.MustNewURLs([]string{settings.PeerListenURL})
	options.AdvertisePeerUrls = types.MustNewURLs([]string{settings.PeerURL})
	options.InitialCluster = settings.InitialCluster
	if options.InitialCluster == "" {
		options.InitialCluster = options.InitialClusterFromName(settings.ID)
	}
	if settings.JoinExisting {
		options.ClusterState = embed.ClusterStateFlagExisting
	}
	identity := transport.TLSInfo{
		CertFile:            files.Certificate,
		KeyFile:             files.Key,
		TrustedCAFile:       files.Authority,
		ClientCertAuth:      true,
		ServerName:          credentials.ClusterServerName,
		SkipClientSANVerify: true, // The certificate names the cluster, not a host.
	}
	if options.ListenClientUrls[0].Scheme == "https" {
		options.ClientTLSInfo = identity
	}
	if options.ListenPeerUrls[0].Scheme == "https" {
		options.PeerTLSInfo = identity
	}
	options.EnableGRPCGateway = false
	options.TickMs = heartbeatMilliseconds
	options.ElectionMs = electionMilliseconds
	options.AutoCompactionMode = embed.CompactorModePeriodic
	options.AutoCompactionRetention = historyRetention
	options.QuotaBackendBytes = backendQuotaBytes
	options.WatchProgressNotifyInterval = time.Minute // Keeps quiet watches ahead of compaction.
	options.WarningApplyDuration = 2 * time.Second
	options.WarningUnaryRequestDuration = 5 * time.Second
	options.LogLevel = "error"
	member := &Member{started: make(chan struct{}), directoryLock: lock, agreement: newAgreement(), divergence: make(chan error, 1)}
	member.coldStart.lock = semaphore.NewWeighted(1)
	member.coldStart.isPending.Store(!hasQuorum && wal.Exist(datadir.ToWALDir(options.Dir)))
	member.writes = batching.NewQueue(batching.Limits{
		Delay: groupDelay, MaxBatchSize: maxGroupBytes, MaxInFlightCount: maxGroupsInFlight,
	}, member.commitGroup)
	options.GRPCAdditionalServerOptions = []grpc.ServerOption{
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.StaticStreamWindowSize(store.WindowBytes), grpc.StaticConnWindowSize(store.WindowBytes),
		grpc.ChainUnaryInterceptor(member.holdRequest, member.interceptRequest, newStatusGuard(member.isRemovedFromCluster)),
		grpc.ChainStreamInterceptor(member.holdStream),
	}
	options.ServiceRegister = member.clientServer.Store
	if member.Etcd, err = embed.StartEtcd(options); err != nil {
		return nil, fmt.Errorf("start etcd member %q: %w", settings.ID, err)
	}
	close(member.started)
	if len(volume.PeerClientURLs) > 0 {
		member.uncheckedPeers = slices.DeleteFunc(member.listPeers(), func(peer peerMember) bool {
			return slices.Contains(compatibleURLs, peer.clientURL)
		})
		for _, peer := range member.uncheckedPeers {
			member.Server.CutPeer(peer.id)
		}
		for _, listener := range member.Clients {
			go member.serveStateUntilReady(listener, volume.State, clusterTLS)
		}
	}
	if err := setPeerTimeout(member.Peers[0].Addr()); err != nil {
		member.Close()
		return nil, fmt.Errorf("set the timeout of etcd's peer connections: %w", err)
	}
	member.Server.GoAttach(func() { member.comparePeers(clusterTLS, dial) }) // etcd waits for it before it closes its store.
	member.Server.GoAttach(member.recordVolumeState)
	member.Server.GoAttach(member.promoteSelf)
	return member, nil
}
