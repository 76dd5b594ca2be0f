package egress

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

const (
	// A grant covers at least minChunkSize and chunkLinkTime. At 25 Gbit/s that is a whole segment.
	minChunkSize  = 64 << 10
	chunkLinkTime = 2 * time.Millisecond
	// Write timeouts of one body, from its first grant.
	liveWriteTimeout   = 15 * time.Second
	windowWriteTimeout = 60 * time.Second
)

// ErrExpired means that nothing was sent, because Transfer.ExpiresAt had passed.
var ErrExpired = errors.New("the transfer expired before its headers were sent")

// Transfer describes how a response body is scheduled.
type Transfer struct {
	Class Class
	// Deadline is the latest start, as in AcquireGrant.
	Deadline time.Time
	// FlushAt, unless zero, is when the headers are sent if the body still waits.
	// The client then never waits more than maxSilence for a byte.
	FlushAt time.Time
	// ExpiresAt, unless zero, is the last instant at which the headers may be sent. It is later than
	// Deadline, so only a process that was paused misses it.
	ExpiresAt time.Time
	// RefuseAt, unless zero, is when a transfer without headers fails with ErrNoProcessor while IsOverloaded.
	// Any other then ends its wait at Deadline, without an idle processor.
	RefuseAt time.Time
	// GrantedBytes is how much of the body AcquireGrant or WaitForChange has granted already.
	GrantedBytes int
	// PrepareHeaders, unless nil, is called once, just before the headers are sent, with the
	// latest start of the body. It returns the Deadline of the later chunks.
	PrepareHeaders func(latestStart time.Time) time.Time
	// IsPart is true if the body is one of several in a chunked response. It is flushed at once, by WriteDeadline.
	IsPart        bool
	WriteDeadline time.Time

	isContinuation bool
	// isUnreserved omits a ClassWindow transfer from GetWindowBps.
	isUnreserved bool
}

func computeChunkSize(capacityBps int64) int {
	return max(minChunkSize, int(float64(capacityBps)/8*chunkLinkTime.Seconds()))
}

// WriteBody sets Content-Length and sends body, which must never change, as a 200 response.
// After ErrLinkBusy or ErrNoProcessor nothing has been sent, and the caller may send an error response. After any
// other error it must not write.
func (s *Scheduler) WriteBody(ctx context.Context, writer http.ResponseWriter, class Class, body []byte, deadline time.Time) error {
	return s.WriteTransfer(ctx, writer, Transfer{Class: class, Deadline: deadline}, body)
}

// WriteTransfer is WriteBody with more control.
func (s *Scheduler) WriteTransfer(ctx context.Context, writer http.ResponseWriter, transfer Transfer, body []byte) error {
	controller := http.NewResponseController(writer)
	if !transfer.IsPart {
		writer.Header()["Content-Length"] = []string{strconv.Itoa(len(body))}
	}
	prepareHeaders := func(latestStart time.Time) (maySend bool) {
		if !transfer.ExpiresAt.IsZero() && time.Until(transfer.ExpiresAt) < 0 {
			return false
		}
		transfer.ExpiresAt = (time.Time{})
		if transfer.PrepareHeaders != nil {
			transfer.Deadline, transfer.PrepareHeaders = transfer.PrepareHeaders(latestStart), nil
		}
		return true
	}
	var flush func()
	if !transfer.FlushAt.IsZero() {
		flush = func() {
			if prepareHeaders(timing.GetEarlier(transfer.Deadline, time.Now().Add(maxSilence))) {
				_ = controller.Flush() // The write of the body reports a failure.
			}
		}
	}
	chunk := s.cutChunk(body)
	if transfer.Class == ClassCatchUp { // The chunks of many such bodies would alternate, and all would expire.
		chunk = body
	}
	if err := s.waitForGrant(ctx, transfer, len(chunk), flush); err != nil {
		if errors.Is(err, ErrLinkBusy) || errors.Is(err, ErrNoProcessor) {
			writer.Header().Del("Content-Length")
		}
		return err
	}
	startedAt := time.Now()
	if !prepareHeaders(startedAt) {
		return ErrExpired
	}
	writeDeadline := startedAt.Add(liveWriteTimeout)
	if transfer.Class >= ClassWindow {
		writeDeadline = startedAt.Add(windowWriteTimeout)
		transfer.Deadline = writeDeadline
	} else if transfer.IsPart {
		writeDeadline = transfer.WriteDeadline
	}
	transfer.isContinuation = transfer.Class != ClassFirst // The chunks of a first segment have their own priority.
	if err := controller.SetWriteDeadline(writeDeadline); err != nil && !errors.Is(err, http.ErrNotSupported) {
		return fmt.Errorf("set write deadline: %w", err)
	}
	for {
		if err := httpserver.WriteShared(writer, chunk); err != nil {
			return fmt.Errorf("write %d body bytes: %w", len(chunk), err)
		}
		body = body[len(chunk):]
		if len(body) == 0 && transfer.IsPart {
			return controller.Flush()
		} else if len(body) == 0 {
			return nil
		}
		transfer.GrantedBytes -= len(chunk)
		chunk = s.cutChunk(body)
		transfer.FlushAt, transfer.RefuseAt = time.Now(), time.Time{}
		if err := s.waitForGrant(ctx, transfer, len(chunk), flush); err != nil {
			// The response has begun, so the error must not match ErrLinkBusy.
			return fmt.Errorf("wait to send the last %d body bytes: %s", len(body), err.Error())
		}
	}
}

// cutChunk returns the prefix of body that the next grant covers. It leaves no short remainder.
func (s *Scheduler) cutChunk(body []byte) []byte {
	if s.fairShare || len(body) < 2*s.chunkSize {
		return body
	}
	return body[:s.chunkSize]
}
