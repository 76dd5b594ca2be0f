package peer

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	heartbeatInterval = 4 * time.Second
	// silenceTimeout ends a session whose peer has sent nothing, or accepted nothing. It replaces
	// TCP's retransmission backoff, which would delay recovery after a long partition.
	silenceTimeout  = 15 * time.Second
	maxQueuedFrames = 1 << 16
	maxQueuedBytes  = MaxMessageBytes
	// While the sessions of a process together have maxNetworkQueuedBytes unsent, each may have maxCongestedQueuedBytes and one message.
	maxNetworkQueuedBytes   = 1 << 30
	maxCongestedQueuedBytes = 8 << 20
	bufferBytes             = 8 << 10
	// Each maxWriteBytes of a message have their own silenceTimeout.
	maxWriteBytes    = 1 << 20
	progressInterval = 500 * time.Millisecond
)

// session is the send queue and the connections of one peer. It writes to one connection, and
// also reads a second one if both nodes dialed at the same time.
type session struct {
	messenger *Messenger
	peer      cluster.NodeID
	accepted  *Conn // Nil if this node dials.
	createdAt time.Time
	ctx       context.Context
	cancel    context.CancelFunc
	done      chan struct{} // Closed after HandleDisconnect.
	queued    chan struct{} // Signals the writer.
	attached  chan *Conn    // Holds the peer's simultaneous dial.
	// lastReadAt and lastMessageAt are durations since createdAt.
	lastReadAt    atomic.Int64
	lastMessageAt atomic.Int64
	hasReceived   atomic.Bool
	// isSurplusForPeer is true if the last frame read is a frameSurplusHeartbeat.
	isSurplusForPeer atomic.Bool
	hasIdleSlot      bool // Of Messenger.idleSlots. Only the writer uses it.

	mu    sync.Mutex // Guards the fields below.
	queue []frame
	// unsentBytes has the queue, and the frames that the writer has taken from it and not yet written.
	unsentBytes      int
	isQueueDiscarded bool
	allowsAttach     bool
}

func newSession(messenger *Messenger, peer cluster.NodeID, accepted *Conn) *session {
	ctx, cancel := context.WithCancel(messenger.lifetime)
	return &session{
		messenger:    messenger,
		peer:         peer,
		accepted:     accepted,
		createdAt:    time.Now(),
		ctx:          ctx,
		cancel:       cancel,
		done:         make(chan struct{}),
		queued:       make(chan struct{}, 1),
		attached:     make(chan *Conn, 1),
		allowsAttach: accepted == nil,
	}
}

func (s *session) enqueueFrame(message frame) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isQueueDiscarded {
		return true // HandleDisconnect reports the loss.
	}
	if len(s.queue) >= maxQueuedFrames || s.unsentBytes+message.getSize() > maxQueuedBytes ||
		(s.unsentBytes > maxCongestedQueuedBytes && s.messenger.network.unsentBytes.Load() > maxNetworkQueuedBytes) {
		return false
	}
	s.queue = append(s.queue, message)
	s.addUnsentBytes(message.getSize())
	notify.SendSignal(s.queued)
	return true
}

func (s *session) takeQueue() []frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queue
	s.queue = nil
	return queue
}

// addUnsentBytes requires s.mu.
func (s *session) addUnsentBytes(byteCount int) {
	s.unsentBytes += byteCount
	s.messenger.network.unsentBytes.Add(int64(byteCount))
}

func (s *session) releaseFrame(written *frame) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addUnsentBytes(-written.getSize())
	*written = frame{}
}

func (s *session) discardQueue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.addUnsentBytes(-s.unsentBytes)
	s.queue, s.isQueueDiscarded = nil, true
}

// attachConnection reports whether connection can be the peer's half of a simultaneous dial,
// and takes it if so.
func (s *session) attachConnection(connection *Conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.allowsAttach || s.ctx.Err() != nil || time.Since(s.createdAt) > handshakeTimeout {
		return false
	}
	s.allowsAttach = false
	s.attached <- connection
	return true
}

func (s *session) runSession() {
	defer close(s.done)
	startedAt := time.Now()
	var readers sync.WaitGroup
	if s.accepted == nil {
		readers.Go(s.readAttachedConnection)
	}
	connection, err := s.openConnection()
	if err == nil {
		readers.Go(func() { s.readFrames(connection) })
		err = s.writeFrames(connection)
	}
	s.cancel()
	s.discardQueue()
	readers.Wait()
	s.messenger.network.options.Logger.Debug("peer session ended", "peer", s.peer, "protocol", s.messenger.protocol, "error", err)
	s.messenger.handler.HandleDisconnect(s.peer)
	if s.accepted == nil {
		s.waitForRedial(startedAt)
	}
}

func (s *session) openConnection() (net.Conn, error) {
	if s.accepted != nil {
		return s.accepted, nil
	}
	return s.messenger.network.Dial(s.ctx, s.peer, s.messenger.protocol)
}

func (s *session) readAttachedConnection() {
	select {
	case connection := <-s.attached:
		s.readFrames(connection)
	case <-s.ctx.Done():
		s.mu.Lock()
		s.allowsAttach = false
		s.mu.Unlock()
		if len(s.attached) > 0 {
			(<-s.attached).Close()
		}
	}
}

// readFrames closes connection when the session ends, and ends the session when connection fails.
func (s *session) readFrames(connection net.Conn) {
	defer s.cancel()
	context.AfterFunc(s.ctx, func() { connection.Close() })
	activity := &activityReader{connection: connection, session: s}
	reader := bufio.NewReaderSize(activity, bufferBytes)
	for {
		activity.isInsideFrame = false
		message, err := readFrame(reader)
		if err != nil || s.ctx.Err() != nil {
			return
		}
		s.hasReceived.Store(true)
		s.isSurplusForPeer.Store(message.kind == frameSurplusHeartbeat)
		if message.kind == frameMessage {
			s.recordTime(&s.lastMessageAt)
			s.messenger.handler.HandleMessage(s.peer, message.header, message.payload)
		}
	}
}

func (s *session) writeFrames(connection net.Conn) error {
	writer := bufio.NewWriterSize(activityWriter{connection}, bufferBytes)
	timer := time.NewTimer(getHeartbeatDelay())
	defer timer.Stop()
	defer s.releaseIdleSlot()
	var lastWriteAt time.Time
	for {
		var frames []frame
		select {
		case <-s.ctx.Done():
			return s.ctx.Err()
		case <-s.queued:
			frames = s.takeQueue()
			s.recordTime(&s.lastMessageAt)
		case <-timer.C:
			timer.Reset(getHeartbeatDelay())
			if time.Since(s.createdAt)-time.Duration(s.lastReadAt.Load()) > silenceTimeout {
				return errors.New("peer is silent")
			}
			heartbeatKind, err := s.checkIdleness()
			if err != nil {
				return err
			}
			if time.Since(lastWriteAt) > heartbeatInterval/2 {
				frames = []frame{{kind: heartbeatKind}}
			}
		}
		for index, message := range frames {
			lastWriteAt = time.Now()
			if handler, isObserved := s.messenger.handler.(WriteHandler); isObserved && len(message.payload) > 0 {
				handler.HandleWrite(s.peer, len(message.payload))
			}
			if err := writeFrame(writer, message); err != nil {
				return err
			}
			s.releaseFrame(&frames[index])
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

// getHeartbeatDelay returns at most heartbeatInterval. All sessions of a process share a few instants, and so their wake-ups.
func getHeartbeatDelay() time.Duration {
	const step = heartbeatInterval / 8
	return heartbeatInterval - step + timing.GetTimeUntilTick(step)
}

func (s *session) recordTime(timestamp *atomic.Int64) {
	timestamp.Store(int64(time.Since(s.createdAt)))
}

// activityReader records each read, so a large message on a slow link does not count as silence.
type activityReader struct {
	connection net.Conn
	session    *session
	// isInsideFrame is true after the first read of a frame, which is the only one of a heartbeat.
	isInsideFrame bool
	progressAt    time.Time
}

func (r *activityReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.connection.Read(buffer)
	r.session.recordTime(&r.session.lastReadAt)
	if handler, isObserved := r.session.messenger.handler.(ProgressHandler); isObserved && r.isInsideFrame && err == nil && time.Since(r.progressAt) >= progressInterval {
		r.progressAt = time.Now()
		handler.HandleProgress(r.session.peer)
	}
	r.isInsideFrame = true
	return byteCount, err
}

// activityWriter is the counterpart of activityReader: it renews the write deadline while the peer accepts bytes.
type activityWriter struct{ connection net.Conn }

func (w activityWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, maxWriteBytes) {
		if err := w.connection.SetWriteDeadline(time.Now().Add(silenceTimeout)); err != nil {
			return writtenCount, err
		}
		byteCount, err := w.connection.Write(chunk)
		if writtenCount += byteCount; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
