package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/access/privacy"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/cpu"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/clientaddress"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/peer"
)

// member is what a server and a directory node have in common.
type member struct {
	Environment
	keyring
	signer   *token.Signer
	self     cluster.Member
	metadata *metadata.Client
	network  *peer.Network
	uploads  *health.Tracker
	traffic  *trafficMeter

	requests    *requestServers
	addresses   *clientaddress.Resolver
	connections *httpserver.ConnectionTable
	cpuQueue    *cpu.Queue
	cpuMonitor  *cpu.Monitor
	// priorityAddress is "" if the node has no such listener.
	publicAddress, priorityAddress string
	// serving is closed once the public listener is open, and the services answer its requests.
	serving chan struct{}
	// expectsResumes is true if the node had HTTPS viewers before its restart.
	expectsResumes bool
	privacy        *privacy.Policy
	// waitUntilReady returns once the services can answer public requests.
	waitUntilReady func(context.Context)
	// waitForDetachedFiles returns once the server has no file of ffmpeg that has outlasted its response, or when its context ends.
	waitForDetachedFiles func(context.Context)
	// isRecovering reports whether the server has started after a loss of etcd's data, and has had no lease from etcd since.
	isRecovering func() bool
	isEtcdFull   atomic.Bool
	tcp          tcpSettings
	// services run until the node stops; an error in one stops all.
	services []func(context.Context) error
}

// identity is what distinguishes the members of the two roles.
type identity struct {
	role          cluster.Role
	capacityBps   int64
	failureDomain string
	dataDirectory string
	// position is metadata.Options.Position.
	position metadata.Position
	// congestionControl is peer.Options.CongestionControl.
	congestionControl string
	links             []string
}

// newMember opens the internal listener of a node. It stays open until runServices returns or ctx ends.
func newMember(ctx context.Context, own identity, settings config.Node, environment Environment) (*member, error) {
	m := &member{
		Environment:     environment.applyDefaults(settings.ID),
		cpuQueue:        cpu.NewQueue(),
		publicAddress:   settings.Listen,
		priorityAddress: settings.PriorityListen,
		serving:         make(chan struct{}),
		isRecovering:    func() bool { return false },
		self: cluster.Member{
			ID:            cluster.NodeID(settings.ID),
			Role:          own.role,
			Region:        settings.Region,
			Coordinates:   cluster.Coordinates{Latitude: settings.Latitude, Longitude: settings.Longitude},
			BootID:        cluster.BootID(rand.Uint64()),
			PublicURL:     strings.TrimSuffix(settings.PublicURL, "/"),
			PriorityURL:   strings.TrimSuffix(settings.PriorityURL, "/"),
			PeerAddress:   settings.PeerAddress,
			CapacityBps:   own.capacityBps,
			FailureDomain: own.failureDomain,
			Links:         strings.Join(own.links, " "),
			Live:          true,
		},
	}
	m.requests, m.waitForDetachedFiles = newRequestServers(ctx, m.Frontend), func(context.Context) {}
	m.uploads = health.NewTracker(m.self.ID, m.Logger)
	var err error
	if m.keyring, err = m.Files.loadKeyring(settings); err != nil {
		return nil, err
	}
	if m.signer, err = token.NewClusterSigner(m.secrets); err != nil {
		return nil, err
	}
	m.self.Privacy = privacy.DeclareSettings(time.Now(), settings.PrivateStreams, m.playbackSecrets, m.secrets)
	m.addServices(m.publishCertificateState)
	m.cpuMonitor = cpu.NewMonitor(m.Logger, m.cpuQueue, m.signer.RecordOutage)
	var minIdleTime time.Duration
	if own.role == cluster.RoleServer {
		minIdleTime = timeouts.SlotLease // Until then the connection may be an admitted viewer's.
	}
	if m.addresses, err = clientaddress.NewResolver(settings.TrustedProxies, nil); err != nil {
		return nil, err
	}
	if m.connections, err = httpserver.NewConnectionTable(minIdleTime, m.addresses.IsTrustedProxy); err != nil {
		return nil, err
	}
	if err := m.checkListenAddresses(ctx); err != nil {
		return nil, err
	}
	if err := m.connectCluster(ctx, settings, own); err != nil {
		return nil, err
	}
	m.privacy, err = privacy.NewPolicy(privacy.Options{
		Self: m.self, Metadata: m.metadata, ClusterSecrets: m.secrets, DataDirectory: own.dataDirectory, Logger: m.Logger,
	})
	m.addServices(m.privacy.Run)
	return m, err
}

func (m *member) connectCluster(ctx context.Context, settings config.Node, own identity) error {
	peerListener, err := openListener(ctx, m.Environment, "peer-listen", settings.PeerListen)
	if err != nil {
		return err
	}
	peerOptions := peer.Options{CongestionControl: own.congestionControl, Self: m.self.ID, Secrets: m.secrets, Listener: peerListener, Dial: m.Dial, TLS: m.peerTLS, Logger: m.Logger}
	var keyTable []metadata.KeyTableRecord
	var retainedHistory metadata.RetainedHistory
	historyPath := filepath.Join(own.dataDirectory, retainedHistoryFileName)
	if own.role == cluster.RoleServer {
		if keyTable, err = readKeyTable(own.dataDirectory); err != nil {
			return err
		}
		if retainedHistory, err = readState[metadata.RetainedHistory](historyPath); err != nil {
			return err
		}
		m.addServices(func(ctx context.Context) error {
			return newStateFile(historyPath, m.metadata.GetRetainedHistory, m.Logger).saveChanges(ctx)
		})
	}
	m.metadata, err = metadata.NewClient(metadata.Options{
		Self: m.self, Endpoints: settings.EtcdEndpoints, TLS: m.etcdTLS, Dial: m.Dial, Logger: m.Logger,
		Secrets: m.secrets, Position: own.position, KeyTable: keyTable, RetainedHistory: retainedHistory,
		IsExternal: !m.HasEmbeddedEtcd && config.IsEtcdExternal(settings.EtcdEndpoints, settings.EtcdTLS),
		IsRunning:  newBootProbe(peerOptions), HasStopped: newStopProbe(peerOptions), DialMember: peerOptions.DialMember,
	})
	if err != nil {
		return err
	}
	peerOptions.Roster = m.metadata
	m.network = peer.NewNetwork(peerOptions)
	m.startTrafficMeter()
	m.registerMetrics()
	m.registerCertificateMetrics(m.Metrics)
	return nil
}

// openListener listens on the address of the setting key until ctx ends.
func openListener(ctx context.Context, environment Environment, key, address string) (net.Listener, error) {
	listener, err := environment.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	return listener, nil
}

func (m *member) addServices(services ...func(context.Context) error) {
	m.services = append(m.services, services...)
}

// addInternalRoutes serves handler to other nodes, on protocol.
func (m *member) addInternalRoutes(protocol string, handler http.Handler) {
	m.addServices(func(ctx context.Context) error {
		return httpserver.Serve(ctx, m.network.Listen(protocol), handler, httpserver.Options{Logger: m.Logger})
	})
}
