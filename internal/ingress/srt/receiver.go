package srt

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/datarhei/gosrt/packet"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// tickInterval is SRT's period of acknowledgements. A connection reads its inbox only that often, which saves most wake-ups.
	tickInterval       = 10 * time.Millisecond
	keepAliveInterval  = 500 * time.Millisecond
	minRequestInterval = 2 * tickInterval
	initialRoundTrip   = 100 * time.Millisecond
	// maxAnswerAge separates a clean stop from a broken link. libsrt also sends a shutdown packet after 5 s without a packet
	// from its peer, and that packet has no reason.
	maxAnswerAge = 2500 * time.Millisecond
	// maxBytesPerSecond bounds the CPU time that one connection can use with input that yields no media.
	maxBytesPerSecond = 25 << 20
)

var errCallerShutdown = errors.New("SRT caller has shut down")

// receiver runs the protocol of an accepted connection.
type receiver struct {
	*connection
	window window
	// queue is the sink of window.
	queue       *payloadQueue
	lossTimeout time.Duration
	// current is reused for each datagram.
	current packet.Packet
	// keyMaterial is that of the latest key refresh.
	keyMaterial []byte

	acknowledgementCount uint32
	// acknowledgements has the recent ones, by their count modulo its length.
	acknowledgements [256]acknowledgement
	// confirmedNumber is in the latest acknowledgement that the caller has answered.
	confirmedNumber              int64
	roundTrip, roundTripVariance time.Duration
	keptAliveAt                  time.Time
	// reachedAt is when the latest acknowledgement that the caller has answered was sent, or zero.
	reachedAt time.Time
}

type acknowledgement struct {
	number int64
	sentAt time.Time
}

// runProtocol returns nil after a clean stop. It ends once the reader of queue has taken all payloads or has stopped.
func (r *receiver) runProtocol() (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("SRT receiver has panicked: %v", cause)
		}
		r.queue.sendBatch()
		close(r.queue.batches)
	}()
	if err := r.receiveDatagrams(); !errors.Is(err, errCallerShutdown) {
		return err
	}
	return r.window.writeHeld(time.Now())
}

// receiveDatagrams returns errCallerShutdown after a clean stop.
func (r *receiver) receiveDatagrams() error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	limiter := rate.NewLimiter(maxBytesPerSecond, maxBytesPerSecond)
	for receivedAt := time.Now(); ; {
		select {
		case <-r.closed:
			return net.ErrClosed
		case <-r.queue.stopped:
			return net.ErrClosed
		case <-ticker.C:
		}
		now := time.Now()
		for datagram := range r.inbox.takeDatagrams() {
			if notify.IsClosed(r.closed) {
				return net.ErrClosed
			} else if !limiter.AllowN(now, len(datagram)) {
				return fmt.Errorf("SRT caller sends over %d bytes/s, expected a bitrate in real time (ffmpeg: -re)", maxBytesPerSecond)
			} else if err := r.handleDatagram(datagram, now); err != nil {
				return err
			}
			receivedAt = now
		}
		if receivedAt.Equal(now) {
			r.answeredAt.Store(new(now))
		}
		if now.Sub(receivedAt) > idleTimeout {
			return fmt.Errorf("SRT caller has sent nothing for %v: %w", idleTimeout, io.ErrUnexpectedEOF)
		} else if err := r.handleTick(now); err != nil {
			return err
		}
		if r.queue.isFull() {
			r.queue.sendBatch()
			r.reachedAt = time.Time{} // The caller has had no acknowledgement to answer.
		} else {
			r.queue.offerBatch()
		}
	}
}

func (r *receiver) handleDatagram(datagram []byte, now time.Time) error {
	if err := r.current.Unmarshal(datagram); err != nil {
		return err
	}
	switch header := r.current.Header(); {
	case !header.IsControlPacket:
		// Message 0 is forward error correction. A packet that cannot be decrypted counts as missing.
		isEncrypted := header.KeyBaseEncryptionFlag != packet.UnencryptedPacket
		if header.MessageNumber != 0 && isEncrypted == (r.cipher != nil) && (!isEncrypted || r.cipher.DecryptPacket(r.current) == nil) {
			return r.window.addPacket(header.PacketSequenceNumber.Val(), r.current.Data(), now)
		}
	case header.ControlType == packet.CTRLTYPE_SHUTDOWN:
		if age := now.Sub(r.reachedAt); !r.reachedAt.IsZero() && age > maxAnswerAge {
			return fmt.Errorf("SRT caller has shut down %v after the last packet that has reached it: %w", age.Round(tickInterval), io.ErrUnexpectedEOF)
		}
		return errCallerShutdown
	case header.ControlType == packet.CTRLTYPE_HANDSHAKE:
		r.sendHandshake()
	case header.ControlType == packet.CTRLTYPE_ACKACK:
		r.confirmAcknowledgement(header.TypeSpecific, now)
	case header.ControlType == packet.CTRLTYPE_USER && header.SubType == packet.EXTTYPE_KMREQ && r.cipher != nil:
		return r.refreshKey(r.current.Data())
	}
	return nil
}

func (r *receiver) confirmAcknowledgement(count uint32, now time.Time) {
	sent := r.acknowledgements[uint8(count)]
	if r.acknowledgementCount-count >= uint32(len(r.acknowledgements)) || sent.sentAt.IsZero() {
		return
	}
	sample := max(now.Sub(sent.sentAt)-tickInterval/2, time.Millisecond) // The answer has waited in the inbox.
	r.roundTripVariance += ((sample - r.roundTrip).Abs() - r.roundTripVariance) / 4
	r.roundTrip += (sample - r.roundTrip) / 8
	r.confirmedNumber, r.reachedAt = max(r.confirmedNumber, sent.number), timing.GetLater(r.reachedAt, sent.sentAt)
}

func (r *receiver) refreshKey(encoded []byte) error {
	var material packet.CIFKeyMaterialExtension
	if err := material.Unmarshal(encoded); err != nil {
		return err
	}
	if !bytes.Equal(encoded, r.keyMaterial) { // The caller repeats its request until it is answered.
		if err := r.cipher.UnmarshalKM(&material, r.passphrase); err != nil {
			return err
		}
		r.keyMaterial = bytes.Clone(encoded)
	}
	r.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_USER, SubType: packet.EXTTYPE_KMRSP}, &material)
	return nil
}

// handleTick marks the expired gaps, and sends the control packets that are due.
func (r *receiver) handleTick(now time.Time) error {
	if err := r.window.writeHeld(now.Add(-r.lossTimeout)); err != nil {
		return err
	}
	if bounds := r.window.takeRequests(now, max((r.roundTrip+4*r.roundTripVariance)/2, minRequestInterval)); bounds != nil {
		r.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_NAK}, &packet.CIFNAK{LostPacketSequenceNumber: bounds})
	}
	// An idle connection is kept alive by acknowledgements, because the caller answers those.
	if number := r.window.nextNumber; number != r.confirmedNumber || now.Sub(r.keptAliveAt) >= keepAliveInterval {
		r.acknowledgementCount++
		r.acknowledgements[uint8(r.acknowledgementCount)], r.keptAliveAt = acknowledgement{number, now}, now
		r.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_ACK, TypeSpecific: r.acknowledgementCount}, &packet.CIFACK{
			LastACKPacketSequenceNumber: wrapNumber(number), AvailableBufferSize: maxHeldCount,
			RTT: uint32(r.roundTrip.Microseconds()), RTTVar: uint32(r.roundTripVariance.Microseconds()),
		})
	}
	return nil
}
