package srt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	gosrt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/media"
)

// maxLatency is the time for which the receive buffer of 8,192 packets holds 10 Mbit/s.
const maxLatency = 8 * time.Second

var (
	errBadMode         = errors.New("ingress only accepts broadcasts")
	errWrongPassphrase = fmt.Errorf("%w: SRT passphrase is not in srt-passphrase-file", ingress.ErrUnauthorized)
	errNoPassphrase    = fmt.Errorf("%w: SRT caller has no passphrase, and srt-require-passphrase is set", ingress.ErrUnauthorized)
)

// connection is an ingress.Connection.
type connection struct {
	request  gosrt.ConnRequest
	listener *socket
	// closed ends at Close, which may precede the acceptance of request.
	closed context.Context
	cancel context.CancelFunc
}

func newConnection(request gosrt.ConnRequest, listener *socket) *connection {
	c := &connection{request: request, listener: listener}
	c.closed, c.cancel = context.WithCancel(context.Background())
	return c
}

func (c *connection) RemoteAddr() net.Addr { return c.request.RemoteAddr() }

func (c *connection) Close() error {
	c.cancel()
	return nil
}

func (c *connection) ReadStreamKey() (string, error) {
	isCorrect := func(passphrase []byte) bool { return c.request.SetPassphrase(string(passphrase)) == nil }
	if !c.request.IsEncrypted() && c.listener.encryption.IsRequired {
		return "", errNoPassphrase
	} else if c.request.IsEncrypted() && !slices.ContainsFunc(c.listener.encryption.Passphrases, isCorrect) {
		return "", errWrongPassphrase
	}
	return parseStreamID(c.request.StreamId())
}

func (c *connection) Reject(cause error) {
	reason := packet.REJX_DOWN
	switch {
	case errors.Is(cause, errWrongPassphrase):
		reason = packet.REJ_BADSECRET
	case errors.Is(cause, errNoPassphrase):
		reason = packet.REJ_UNSECURE
	case errors.Is(cause, errBadMode):
		reason = packet.REJX_BAD_MODE
	case errors.Is(cause, ingress.ErrUnauthorized):
		reason = packet.REJX_UNAUTHORIZED
	case errors.Is(cause, ingress.ErrStreamBusy):
		reason = packet.REJX_CONFLICT
	case errors.Is(cause, ingress.ErrOverloaded):
		reason = packet.REJX_OVERLOAD
	}
	c.request.Reject(reason)
}

func (c *connection) ReceiveMedia(sink ingress.Sink) error {
	socket, err := c.request.Accept()
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(c.closed, func() { socket.Close() })()
	var statistics gosrt.Statistics
	socket.Stats(&statistics)
	latency := time.Duration(statistics.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
	if latency > maxLatency {
		return fmt.Errorf("SRT latency is %v, expected at most %v", latency, maxLatency)
	}
	c.listener.shutdowns.latencies.Store(socket.SocketId(), latency)
	defer c.listener.shutdowns.latencies.Delete(socket.SocketId())
	isCleanStop := func() bool { return errors.Is(socket.CloseReason(), gosrt.ErrPeerShutdown) }
	if err := readPackets(isCleanStop, socket.ReadPacket, media.NewDemuxer(sink)); err != nil || isCleanStop() {
		return err
	}
	return errors.Join(io.ErrUnexpectedEOF, socket.CloseReason())
}

// readPackets returns nil once readPacket fails. It compares sequence numbers, because the library
// drops packets, both late ones and those that its queue cannot hold, without telling its reader.
func readPackets(isCleanStop func() bool, readPacket func() (packet.Packet, error), demuxer *media.Demuxer) error {
	var expectedNumber *uint32
	for next, _ := readPacket(); next != nil; next, _ = readPacket() {
		number := next.Header().PacketSequenceNumber
		if expectedNumber == nil {
			expectedNumber = new(uint32)
		} else if number.Val() != *expectedNumber {
			if err := demuxer.MarkLoss(); err != nil {
				return err
			}
		}
		*expectedNumber = number.Inc().Val()
		if err := demuxer.WriteInput(next.Data()); err != nil {
			return err
		}
		next.Decommission()
	}
	if !isCleanStop() {
		return nil // After an idle timeout, the sink would take the buffered frame for activity of the encoder.
	}
	return demuxer.Flush()
}
