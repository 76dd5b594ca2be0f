package peer

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
)

// Handler receives the events of a Messenger. A call blocks later messages of the same peer.
// Its methods may call SendMessage and DisconnectPeer, and may keep header and payload.
type Handler interface {
	HandleMessage(from cluster.NodeID, header, payload []byte)
	// HandleDisconnect reports that the session with peer failed to open or has ended, so
	// messages in either direction may be lost. It follows every message of that session and
	// precedes every message of the next. A session without messages ends after idleTimeout, or sooner with a RetentionHandler.
	HandleDisconnect(peer cluster.NodeID)
}

// ProgressHandler is a Handler that must tell a slow message from silence.
type ProgressHandler interface {
	// HandleProgress reports, up to twice a second for each connection, that more bytes of a message have arrived.
	HandleProgress(from cluster.NodeID)
}

// WriteHandler is a Handler that accounts for the bytes that leave this node, which a discarded queue never does.
type WriteHandler interface {
	// HandleWrite precedes the write of each message with a payload, and may delay it briefly.
	HandleWrite(to cluster.NodeID, payloadByteCount int)
}

// Messenger exchanges messages of one protocol with other nodes. Messages arrive at most once,
// and in order within a session. A pair of nodes uses one connection in both directions.
type Messenger struct {
	network   *Network
	protocol  string
	handler   Handler
	idleSlots *semaphore.Weighted

	lifetime    context.Context // Ends when Run stops.
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup

	mu           sync.Mutex // Guards the maps, and orders goroutines.Go before goroutines.Wait.
	sessions     map[cluster.NodeID]*session
	dialFailures map[cluster.NodeID]dialFailure
}

// NewMessenger returns a Messenger. The caller must call Run.
func NewMessenger(network *Network, protocol string, handler Handler) *Messenger {
	lifetime, endLifetime := context.WithCancel(context.Background())
	return &Messenger{
		network:      network,
		protocol:     protocol,
		handler:      handler,
		idleSlots:    semaphore.NewWeighted(maxIdleSessions),
		lifetime:     lifetime,
		endLifetime:  endLifetime,
		sessions:     make(map[cluster.NodeID]*session),
		dialFailures: make(map[cluster.NodeID]dialFailure),
	}
}

// SendMessage queues a message for node to, and dials if there is no session. It never blocks. It
// returns false if the queue of to is full or Run has stopped. The payload is not copied and
// must not change afterwards.
func (m *Messenger) SendMessage(to cluster.NodeID, header proto.Message, payload []byte) bool {
	return m.SendExpiringMessage(to, header, payload, nil)
}

// SendExpiringMessage is SendMessage for a message that is dropped if isExpired returns true at the head of the queue.
// isExpired may be nil. It must not block.
func (m *Messenger) SendExpiringMessage(to cluster.NodeID, header proto.Message, payload []byte, isExpired func() bool) bool {
	encoded, err := encodeHeader(header)
	if err != nil {
		m.network.options.Logger.Error("peer message cannot be encoded", "protocol", m.protocol, "error", err)
		return false
	}
	m.mu.Lock()
	current := m.sessions[to]
	if current == nil || current.ctx.Err() != nil {
		current = m.startSession(to, nil)
	}
	m.mu.Unlock()
	return current != nil && current.enqueueFrame(frame{kind: frameMessage, header: encoded, payload: payload, isExpired: isExpired})
}

// encodeHeader prefers the encoder that protoc-gen-go-vtproto has generated, which uses no reflection.
func encodeHeader(header proto.Message) ([]byte, error) {
	if generated, found := header.(interface{ MarshalVT() ([]byte, error) }); found {
		return generated.MarshalVT()
	}
	return proto.Marshal(header)
}

// CountUnsentBytes returns the size of the messages for peer that are queued or being written.
func (m *Messenger) CountUnsentBytes(peer cluster.NodeID) int {
	m.mu.Lock()
	current := m.sessions[peer]
	m.mu.Unlock()
	if current == nil {
		return 0
	}
	current.mu.Lock()
	defer current.mu.Unlock()
	return current.unsentBytes
}

// DisconnectPeer ends the session with peer, if there is one, and discards its queue.
func (m *Messenger) DisconnectPeer(peer cluster.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if current := m.sessions[peer]; current != nil {
		current.cancel(nil)
	}
}

// Run accepts connections until ctx ends, and then ends all sessions.
func (m *Messenger) Run(ctx context.Context) error {
	listener := m.network.getListener(m.protocol)
	defer m.stopSessions()
	defer listener.Close()
	for {
		select {
		case connection := <-listener.connections:
			m.adoptConnection(connection)
		case <-listener.closed:
			return fmt.Errorf("listener of protocol %q is closed", m.protocol)
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *Messenger) stopSessions() {
	m.mu.Lock()
	m.endLifetime()
	m.mu.Unlock()
	m.goroutines.Wait()
}

// adoptConnection adds connection to the current session if both nodes dialed at the same time.
// Otherwise the peer has lost the current session, and connection replaces it.
func (m *Messenger) adoptConnection(connection *Conn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.dialFailures, connection.Peer)
	if current := m.sessions[connection.Peer]; current == nil || !current.attachConnection(connection) {
		m.startSession(connection.Peer, connection)
	}
}

// startSession replaces the session with peer. It dials if accepted is nil. It returns nil after
// Run has stopped. The caller holds m.mu.
func (m *Messenger) startSession(peer cluster.NodeID, accepted *Conn) *session {
	if m.lifetime.Err() != nil {
		return nil
	}
	previous := m.sessions[peer]
	if previous != nil {
		previous.cancel(nil)
	}
	current := newSession(m, peer, accepted)
	m.sessions[peer] = current
	m.goroutines.Go(func() {
		if previous != nil {
			<-previous.done
			previous = nil // Keeps ended sessions from forming a chain in memory.
		}
		current.runSession()
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.sessions[peer] == current {
			delete(m.sessions, peer)
		}
	})
	return current
}
