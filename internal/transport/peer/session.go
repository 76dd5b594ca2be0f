package peer

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/notify"
)

const (
	maxQueuedFrames = 1 << 16
	maxQueuedBytes  = MaxMessageBytes
	// While the sessions of a process together have maxNetworkQueuedBytes unsent, each may have maxCongestedQueuedBytes and one message.
	maxNetworkQueuedBytes   = 1 << 30
	maxCongestedQueuedBytes = 8 << 20
	bufferBytes             = 8 << 10
	// Each maxWriteBytes of a message have their own silenceTimeout.
	maxWriteBytes    = 1 << 20
	progressInterval = 500 * time.Millisecond
	// maxReusedFrames bounds the capacity of a queue that is kept after a burst.
	maxReusedFrames = 16
)

// writers has *bufio.Writer values. A session holds one only while it writes, so all sessions share a few warm buffers.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferBytes) }}

// session is the send queue and the connections of one peer. It writes to one connection, and
// also reads a second one if both nodes dialed at the same time.
type session struct {
	messenger *Messenger
	peer      cluster.NodeID
	accepted  *Conn // Nil if this node dials.
	createdAt time.Time
	ctx       context.Context
	cancel    context.CancelCauseFunc
	done      chan struct{} // Closed after HandleDisconnect.
	queued    chan struct{} // Signals the writer.
	attached  chan *Conn    // Holds the peer's simultaneous dial.
	// These are values of type instant. unansweredSince and writingSince are 0 while nothing is pending.
	lastReadAt, lastWriteAt, lastMessageAt atomic.Int64
	unansweredSince, writingSince          atomic.Int64
	// owesAnswer is true if bytes of a message have arrived since the last write.
	owesAnswer  atomic.Bool
	hasReceived atomic.Bool
	// isSurplus is what the heartbeats say, and isSurplusForPeer what the last frame read has said.
	isSurplus, isSurplusForPeer atomic.Bool
	hasIdleSlot                 bool // Of Messenger.idleSlots. It requires monitor.mu.
	// probedAt is the check that has found no read within probeAge, or 0. It requires monitor.mu.
	probedAt instant

	mu    sync.Mutex // Guards the fields below.
	queue []frame
	// unsentBytes has the queue, and the frames that the writer has taken from it and not yet written.
	unsentBytes      int
	isQueueDiscarded bool
	allowsAttach     bool
}

func newSession(messenger *Messenger, peer cluster.NodeID, accepted *Conn) *session {
	ctx, cancel := context.WithCancelCause(messenger.lifetime)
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

// takeQueue continues the queue in the array of written, its previous result.
func (s *session) takeQueue(written []frame) []frame {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queue
	if s.queue = written[:0]; cap(written) > maxReusedFrames {
		s.queue = nil
	}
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
		s.messenger.network.monitor.addSession(s)
		readers.Go(func() { s.readFrames(connection) })
		err = s.writeFrames(connection)
		s.messenger.network.monitor.removeSession(s)
	}
	s.cancel(err)
	s.discardQueue()
	readers.Wait()
	s.messenger.network.options.Logger.Debug("peer session ended", "peer", s.peer, "protocol", s.messenger.protocol,
		"error", context.Cause(s.ctx))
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
	if connection := s.waitForAttachedConnection(); connection != nil {
		s.readFrames(connection)
	}
}

// waitForAttachedConnection returns nil once no connection can be attached.
func (s *session) waitForAttachedConnection() *Conn {
	select {
	case connection := <-s.attached:
		return connection
	case <-s.ctx.Done():
	case <-time.After(handshakeTimeout):
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.allowsAttach = false; len(s.attached) > 0 {
		return <-s.attached
	}
	return nil
}

// readFrames closes connection when the session ends, and ends the session when connection fails.
func (s *session) readFrames(connection net.Conn) {
	context.AfterFunc(s.ctx, func() { connection.Close() })
	activity := &activityReader{connection: connection, session: s}
	reader := bufio.NewReaderSize(activity, bufferBytes)
	var prefix [framePrefixBytes]byte
	for {
		activity.isInsideFrame = false
		message, err := readFrame(reader, &prefix)
		if err != nil || s.ctx.Err() != nil {
			s.cancel(err)
			return
		}
		s.hasReceived.Store(true)
		s.isSurplusForPeer.Store(message.kind&flagSurplus != 0)
		if message.kind&flagProbe != 0 {
			s.sendHeartbeat(false)
		}
		if message.kind == frameMessage {
			s.owesAnswer.Store(true)
			s.lastMessageAt.Store(s.lastReadAt.Load())
			s.messenger.handler.HandleMessage(s.peer, message.header, message.payload)
		}
	}
}

// writeFrames waits on one channel and uses no timer, because a select with a timer costs as much as the rest of a message.
func (s *session) writeFrames(connection net.Conn) error {
	defer context.AfterFunc(s.ctx, func() { notify.SendSignal(s.queued) })()
	activity := &activityWriter{connection, s}
	var frames []frame
	for {
		if <-s.queued; s.ctx.Err() != nil {
			return s.ctx.Err()
		}
		if frames = s.takeQueue(frames); len(frames) > 0 {
			if err := s.writeBatch(activity, frames); err != nil {
				return err
			}
		}
	}
}

func (s *session) writeBatch(activity *activityWriter, frames []frame) error {
	writer := writers.Get().(*bufio.Writer)
	writer.Reset(activity)
	defer writers.Put(writer)
	defer writer.Reset(nil)
	now := s.getTime()
	for index, message := range frames {
		if message.isExpired != nil && message.isExpired() {
			s.releaseFrame(&frames[index])
			continue
		}
		s.lastWriteAt.Store(now)
		s.owesAnswer.Store(false)
		if message.kind == frameMessage {
			s.lastMessageAt.Store(now)
		}
		if message.kind == frameMessage || message.kind&flagProbe != 0 {
			s.unansweredSince.CompareAndSwap(0, max(now, s.lastReadAt.Load()))
		}
		if handler, isObserved := s.messenger.handler.(WriteHandler); isObserved && len(message.payload) > 0 {
			handler.HandleWrite(s.peer, len(message.payload))
		}
		if err := writeFrame(writer, message); err != nil {
			return err
		}
		s.releaseFrame(&frames[index])
	}
	return writer.Flush()
}

func (s *session) getTime() int64 { return int64(s.messenger.network.monitor.getTime()) }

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
	r.session.lastReadAt.Store(r.session.getTime())
	r.session.unansweredSince.Store(0)
	if r.isInsideFrame {
		r.session.owesAnswer.Store(true)
	}
	if handler, isObserved := r.session.messenger.handler.(ProgressHandler); isObserved && r.isInsideFrame && err == nil && time.Since(r.progressAt) >= progressInterval {
		r.progressAt = time.Now()
		handler.HandleProgress(r.session.peer)
	}
	r.isInsideFrame = true
	return byteCount, err
}

// activityWriter is the counterpart of activityReader. The monitor ends a write that makes no progress, so it sets no deadline.
type activityWriter struct {
	connection net.Conn
	session    *session
}

func (w *activityWriter) Write(data []byte) (writtenCount int, err error) {
	defer w.session.writingSince.Store(0)
	for chunk := range slices.Chunk(data, maxWriteBytes) {
		w.session.writingSince.Store(w.session.getTime())
		byteCount, err := w.connection.Write(chunk)
		if writtenCount += byteCount; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}
