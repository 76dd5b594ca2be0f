package streamlog

import (
	"context"
	"log/slog"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	// repairGrantTimeout is below the silence after which the requester asks another source.
	repairGrantTimeout = 2300 * time.Millisecond
	// maxStoredSends bounds the segments that wait to be read from disk and sent. It exceeds the egress queue of
	// repair, so a busy link refuses a fetch instead of dropping it, and leaves room for the tails of takeovers.
	maxStoredSends = 8192
)

// effects implements ownership.Effects. Its methods run while Service.mu is held.
type effects struct {
	ownership.Origin
	service *Service
}

func (e effects) SendMessage(to cluster.NodeID, message *logpb.Message, payload []byte) {
	if len(payload) > 0 {
		e.service.options.Egress.ChargeBytes(len(payload))
	}
	e.service.sendMessage(to, message, payload)
}

func (s *Service) sendMessage(to cluster.NodeID, message *logpb.Message, payload []byte) {
	var messenger *peer.Messenger
	switch message.Kind.(type) {
	case *logpb.Message_Append, *logpb.Message_TailReport:
		messenger = s.getSaveMessenger(message.Stream, s.options.Self.ID, to)
	case *logpb.Message_AppendAck:
		messenger = s.getSaveMessenger(message.Stream, to, s.options.Self.ID)
	case *logpb.Message_Prepare:
		// The copy on the save connection opens it. The other does not wait behind segment bodies.
		messenger = s.getSaveMessenger(message.Stream, s.options.Self.ID, to)
		if len(payload) == 0 {
			s.control.SendMessage(to, message, nil)
		}
	case *logpb.Message_Fetch, *logpb.Message_Fetched:
		messenger = s.repairs[message.GetFetched().GetConnectionIndex()]
	default:
		messenger = s.control
	}
	if !messenger.SendMessage(to, message, payload) {
		s.metrics.droppedMessages.Inc()
	}
}

func (e effects) SendStored(to cluster.NodeID, message *logpb.Message, key segmentlog.Key) {
	s := e.service
	if !s.storedSends.TryAcquire(1) {
		s.metrics.droppedMessages.Inc()
		return
	}
	s.tasks.Go(func() {
		defer s.storedSends.Release(1)
		if fetched := message.GetFetched(); fetched != nil {
			size := logpb.DecodeSegment(fetched.Segment).GetBodySize()
			if s.options.Egress.AcquireGrant(s.lifetime, egress.ClassRepair, size, time.Now().Add(repairGrantTimeout)) != nil {
				fetched.Segment, fetched.Busy = nil, true
				s.sendMessage(to, message, nil)
				return
			}
			s.metrics.repairBytes.Add(float64(size))
		}
		body, isReadable := s.readBody(s.lifetime, key)
		if fetched, report := message.GetFetched(), message.GetTailReport(); !isReadable {
			switch {
			case fetched != nil: // The requester asks the next source at once.
				fetched.Segment = nil
			case report != nil: // The other holder may have the body.
				report.StateId = 0
			default:
				return
			}
		}
		switch {
		case to == s.options.Self.ID:
			s.postToNode(classProgress, func(node *ownership.Node, now time.Time) { node.HandleMessage(now, to, message, body) })
		case message.GetFetched() != nil: // Its grant has charged the bytes.
			s.sendMessage(to, message, body)
		default:
			e.SendMessage(to, message, body)
		}
	})
}

func (e effects) WriteEntry(entry segmentlog.Entry) {
	s := e.service
	s.tasks.Go(func() {
		var err error
		if s.options.SaveRecord != nil {
			err = s.options.SaveRecord(entry.Stream, entry.Epoch)
		}
		if err == nil {
			err = s.options.Log.AppendEntries(entry)
		}
		if err != nil {
			s.options.Logger.Error("segment write failed", "stream", entry.Stream, "number", entry.Number, "error", err)
		}
		s.postToNode(classProgress, func(node *ownership.Node, now time.Time) { node.HandleWriteResult(now, entry.Key, err) })
	})
}

func (e effects) DeleteEntry(key segmentlog.Key) { e.service.options.Log.DeleteEntry(key) }

func (e effects) ReadRecord(stream string) {
	s := e.service
	s.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(s.lifetime, getMetadataTimeout(s.options.Metadata, metadataTimeout))
		defer cancel()
		record, err := s.readRecord(ctx, stream)
		s.metrics.countMetadataCall("read", err)
		s.postToNode(classMessage, func(node *ownership.Node, now time.Time) { node.HandleReadResult(now, stream, record, err) })
	})
}

func (e effects) SwapRecord(record metadata.StreamRecord, options metadata.SwapOptions) {
	s := e.service
	s.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(s.lifetime, getMetadataTimeout(s.options.Metadata, minSwapTimeout))
		defer cancel()
		current, swapped, err := s.options.Metadata.SwapStream(ctx, record, options)
		s.metrics.countMetadataCall("swap", err)
		s.postToNode(classMessage, func(node *ownership.Node, now time.Time) {
			node.HandleSwapResult(now, record.Stream, current, swapped, err)
		})
	})
}

func (e effects) RequireCheckpoint(checkpoint metadata.Checkpoint) {
	e.service.options.Metadata.RequireCheckpoint(checkpoint)
}

func (e effects) ReportEpoch(record metadata.StreamRecord, reason ownership.Reason) {
	s := e.service
	s.metrics.epochs.WithLabelValues(string(reason)).Inc()
	level := slog.LevelInfo
	if reason == ownership.ReasonBroadcast || reason == ownership.ReasonRetire {
		level = slog.LevelDebug
	}
	s.tasks.Go(func() {
		s.options.Logger.Log(s.lifetime, level, "new epoch", "stream", record.Stream, "epoch", record.Epoch, "reason", reason,
			"owner", record.Owner.ID, "backup", record.Backup.ID, "first_number", record.FirstNumber)
	})
}
