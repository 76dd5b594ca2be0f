package srt

import (
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/media"
)

const (
	minLatency = 120 * time.Millisecond
	// minLossTimeout and maxLossTimeout bound the wait for a missing packet. libsrt can repeat a packet for 1 s at any
	// latency, and giving one up costs the video until the next keyframe.
	minLossTimeout = time.Second
	maxLossTimeout = 8 * time.Second
	idleTimeout    = 8 * time.Second
	// announcedVersion is SRT 1.5.4, the first with the format of AES-GCM that the cipher has.
	announcedVersion = 0x010504
)

var (
	errBadMode         = errors.New("ingress only accepts broadcasts")
	errBadOptions      = errors.New("SRT caller is not supported, expected version 1.3 or later in live mode, without bonding")
	errWrongPassphrase = fmt.Errorf("%w: SRT passphrase is not in srt-passphrase-file", ingress.ErrUnauthorized)
	errNoPassphrase    = fmt.Errorf("%w: SRT caller has no passphrase, and srt-require-passphrase is set", ingress.ErrUnauthorized)
)

// connection is an ingress.Connection. Other goroutines use only inbox, unregister and answeredAt.
type connection struct {
	route      route
	peer       *peer
	encryption Encryption
	inbox      inbox
	// unregister closes closed. It may precede the acceptance.
	unregister func()
	closed     chan struct{}
	// answeredAt is the time of the latest datagram since the acceptance, or nil.
	answeredAt atomic.Pointer[time.Time]

	// handshake is the caller's conclusion, and then the answer to it.
	handshake  packet.CIFHandshake
	cipher     crypto.Crypto // nil without encryption.
	passphrase string
}

func (c *connection) RemoteAddr() net.Addr { return net.UDPAddrFromAddrPort(c.route.remote) }

// IsResponsive relies on the acknowledgement of each keepAliveInterval, which a caller answers even without media.
func (c *connection) IsResponsive() bool {
	answeredAt := c.answeredAt.Load()
	return answeredAt != nil && time.Since(*answeredAt) < 2*keepAliveInterval
}

func (c *connection) Close() error {
	c.unregister()
	return nil
}

func (c *connection) ReadStreamKey() (string, error) {
	request := c.handshake
	if request.Version != handshakeVersion || request.SRTHS == nil || request.SRTHS.SRTFlags.STREAM || !request.SRTHS.SRTFlags.REXMITFLG ||
		request.HasGroup || (request.HasCongestionCtl && request.CongestionCtl != "live") {
		return "", errBadOptions
	}
	if request.SRTKM != nil {
		if err := c.createCipher(request.SRTKM); err != nil {
			return "", err
		}
	} else if c.encryption.IsRequired {
		return "", errNoPassphrase
	}
	return parseStreamID(request.StreamId)
}

func (c *connection) createCipher(material *packet.CIFKeyMaterialExtension) error {
	mode, err := crypto.ModeOfKM(material)
	if err == nil {
		c.cipher, err = crypto.NewWithMode(int(material.KLen), mode)
	}
	if err != nil || (mode == crypto.ModeGCM && c.handshake.SRTHS.SRTVersion < announcedVersion) {
		return fmt.Errorf("%w, with AES-CTR, or AES-GCM of version 1.5.4", errBadOptions)
	}
	for _, passphrase := range c.encryption.Passphrases {
		if c.passphrase = string(passphrase); c.cipher.UnmarshalKM(material, c.passphrase) == nil {
			return nil
		}
	}
	return errWrongPassphrase
}

func (c *connection) Reject(cause error) {
	reason := packet.REJX_DOWN
	switch {
	case errors.Is(cause, errBadOptions):
		reason = packet.REJX_UNIMPLEMENTED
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
	c.handshake.HandshakeType = packet.HandshakeType(reason)
	c.sendHandshake()
}

func (c *connection) sendHandshake() {
	c.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_HANDSHAKE}, &c.handshake)
}

// acceptCaller sends the conclusion, without a packet filter, and returns how long to wait for a missing packet.
func (c *connection) acceptCaller() time.Duration {
	answer, requested := &c.handshake, c.handshake.SRTHS
	latency := max(time.Duration(requested.SendTSBPDDelay)*time.Millisecond, minLatency)
	answer.SRTSocketId, answer.SynCookie, answer.HasSID, answer.HasFilter = c.route.socketID, 0, false, false
	answer.MaxFlowWindowSize, answer.MaxTransmissionUnitSize = maxHeldCount, min(answer.MaxTransmissionUnitSize, maxDatagramBytes)
	answer.SRTHS = &packet.CIFHandshakeExtension{
		SRTVersion: announcedVersion, RecvTSBPDDelay: uint16(latency.Milliseconds()), SendTSBPDDelay: requested.RecvTSBPDDelay,
		SRTFlags: packet.CIFHandshakeExtensionFlags{TSBPDSND: true, TSBPDRCV: true, CRYPT: true, TLPKTDROP: true, PERIODICNAK: true, REXMITFLG: true},
	}
	c.inbox.takeDatagrams()
	c.sendHandshake()
	return min(max(latency, minLossTimeout), maxLossTimeout)
}

func (c *connection) ReceiveMedia(sink ingress.Sink) error {
	demuxer, firstNumber := media.NewDemuxer(sink), int64(c.handshake.InitialPacketSequenceNumber.Val())
	defer c.peer.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_SHUTDOWN}, &packet.CIFShutdown{})
	queue := newPayloadQueue()
	r := &receiver{
		connection: c, queue: queue, window: window{sink: queue, nextNumber: firstNumber}, lossTimeout: c.acceptCaller(), current: packet.NewPacket(nil),
		confirmedNumber: firstNumber, roundTrip: initialRoundTrip, roundTripVariance: initialRoundTrip / 2,
	}
	var protocol errgroup.Group
	protocol.Go(r.runProtocol)
	defer func() {
		close(queue.stopped)
		_ = protocol.Wait() // The error of the sink has precedence.
	}()
	// After an end other than a clean stop, the sink would take the buffered frame for activity of the encoder.
	if err := queue.copyPayloads(demuxer, c.closed); err != nil {
		return err
	} else if err := protocol.Wait(); err != nil {
		return err
	}
	return demuxer.Flush()
}
