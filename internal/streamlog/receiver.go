package streamlog

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// receiver implements peer.Handler for one protocol, whose messages have class.
type receiver struct {
	service *Service
	class   eventClass
}

func (r receiver) HandleMessage(from cluster.NodeID, header, payload []byte) {
	s, message := r.service, &logpb.Message{}
	if err := decodeMessage(header, message); err != nil {
		s.options.Logger.Warn("ingest message cannot be decoded", "peer", from, "error", err)
		return
	}
	switch kind := message.Kind.(type) {
	case *logpb.Message_LeaseRequest:
		s.answerLeaseRequest(from, kind.LeaseRequest)
	case *logpb.Message_LeaseAnswer:
		s.handleLeaseAnswer(from, kind.LeaseAnswer)
	case *logpb.Message_Ping, *logpb.Message_Pong:
		s.postHeartbeat(from, message)
	case *logpb.Message_AppendAck: // It ends a save, although its connection carries bodies.
		s.postToNode(classMessage, func(node *ownership.Node, now time.Time) { node.HandleMessage(now, from, message, nil) })
	default:
		s.postToNode(r.class, func(node *ownership.Node, now time.Time) { node.HandleMessage(now, from, message, payload) })
	}
}

// maxGeneratedDecoderBytes bounds the nesting of Segment, and so the stack, because the generated decoder has no limit of depth.
const maxGeneratedDecoderBytes = 256 << 10

// decodeMessage rejects an open segment that this server could not continue after a takeover.
func decodeMessage(header []byte, message *logpb.Message) error {
	decode := message.UnmarshalVT
	if len(header) > maxGeneratedDecoderBytes {
		decode = func(header []byte) error { return proto.Unmarshal(header, message) }
	}
	if err := decode(header); err != nil {
		return err
	}
	entry := cmp.Or(message.GetAppend().GetSegment(), message.GetPrepare().GetTail(), message.GetTailReport().GetNewest(),
		message.GetFetched().GetSegment())
	for _, section := range append([]*logpb.Segment{entry}, entry.GetRenditionTails()...) {
		if err := (segment.HashState{SHA256: section.GetOpen().GetSha256State()}).ValidateState(); err != nil {
			return err
		}
	}
	return nil
}

// HandleDisconnect follows the heartbeats of the session, but may overtake its other messages.
func (r receiver) HandleDisconnect(id cluster.NodeID) {
	class, isHeartbeat := r.class, r.class == classMessage
	if isHeartbeat {
		class = classControl
		r.service.heartbeats.Delete(heartbeatKey{id, true})
		r.service.heartbeats.Delete(heartbeatKey{id, false})
	}
	r.service.postToNode(class, func(node *ownership.Node, now time.Time) { node.HandleDisconnect(now, id, isHeartbeat) })
}

// NeedsSession implements peer.RetentionHandler. A connection for segments keeps its congestion window for the next takeover.
func (r receiver) NeedsSession(cluster.NodeID) bool { return r.class != classMessage }

// heartbeatTable has an *atomic.Pointer[logpb.Message] for each heartbeatKey of a session. It is nil unless an event waits.
type heartbeatTable = sync.Map

type heartbeatKey struct {
	from   cluster.NodeID
	isPing bool
}

// postHeartbeat replaces a waiting ping or pong of the same sender, because each describes all streams. So their work does
// not grow with the time for which this server, or the path, has stalled.
func (s *Service) postHeartbeat(from cluster.NodeID, message *logpb.Message) {
	value, _ := s.heartbeats.LoadOrStore(heartbeatKey{from, message.GetPing() != nil}, new(atomic.Pointer[logpb.Message]))
	if newest := value.(*atomic.Pointer[logpb.Message]); newest.Swap(message) == nil {
		s.postToNode(classControl, func(node *ownership.Node, now time.Time) { node.HandleMessage(now, from, newest.Swap(nil), nil) })
	}
}
