package srt

import (
	"net"

	"bitlark.example/bitlark/internal/notify"
)

// payloadQueue is a byteSink that passes its input to another goroutine, so that acknowledgements continue while the
// ingress paces a burst of media.
type payloadQueue struct {
	// pending has a record for each payload, and an empty one for each loss. sent is the batch that the reader has.
	pending, sent []byte
	// batches is unbuffered, so a send proves that the reader has finished the previous batch.
	batches chan []byte
	// stopped is closed once there is no reader.
	stopped chan struct{}
}

func newPayloadQueue() *payloadQueue {
	return &payloadQueue{batches: make(chan []byte), stopped: make(chan struct{})}
}

func (q *payloadQueue) WriteInput(input []byte) error {
	if len(input) > 0 {
		q.pending = appendRecord(q.pending, input)
	}
	return nil
}

func (q *payloadQueue) MarkLoss() error {
	q.pending = appendRecord(q.pending, nil)
	return nil
}

func (q *payloadQueue) isFull() bool { return len(q.pending) >= maxInboxBytes }

// offerBatch keeps the pending payloads if the reader is busy.
func (q *payloadQueue) offerBatch() {
	if len(q.pending) == 0 {
		return
	}
	select {
	case q.batches <- q.pending:
		q.pending, q.sent = q.sent[:0], q.pending
	default:
	}
}

// sendBatch blocks until the reader takes the pending payloads or stops.
func (q *payloadQueue) sendBatch() {
	select {
	case q.batches <- q.pending:
		q.pending, q.sent = q.sent[:0], q.pending
	case <-q.stopped:
	}
}

// copyPayloads is the reader. It returns nil once batches is closed.
func (q *payloadQueue) copyPayloads(sink byteSink, closed chan struct{}) (err error) {
	for batch := range q.batches {
		for payload := range splitRecords(batch) {
			switch {
			case notify.IsClosed(closed):
				err = net.ErrClosed
			case len(payload) == 0:
				err = sink.MarkLoss()
			default:
				err = sink.WriteInput(payload)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
