package srt

import (
	"encoding/binary"
	"errors"
	"io"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/packet"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
)

// The caller answers each acknowledgement for 6 s, and none during silence, in which its own packets still arrive. It then shuts down.
func TestShutdownIsACleanStopOnlyIfTheCallerIsReached(t *testing.T) {
	for silence, expected := range map[time.Duration]error{0: nil, time.Second: nil, 5 * time.Second: io.ErrUnexpectedEOF} {
		synctest.Test(t, func(t *testing.T) {
			c, startedAt := &connection{closed: make(chan struct{})}, time.Now()
			c.handshake.SRTHS = new(packet.CIFHandshakeExtension)
			encodeControl := func(controlType packet.CtrlType, count uint32) []byte {
				header := packet.PacketHeader{IsControlPacket: true, ControlType: controlType, TypeSpecific: count}
				encoded := header.Marshal()
				return append(encoded[:], 0, 0, 0, 0)
			}
			c.peer = newPeer(1, func(datagram []byte) {
				c.inbox.addDatagram(encodeControl(packet.CTRLTYPE_KEEPALIVE, 0))
				if packet.CtrlType(datagram[1]) == packet.CTRLTYPE_ACK && time.Since(startedAt) < 6*time.Second {
					c.inbox.addDatagram(encodeControl(packet.CTRLTYPE_ACKACK, binary.BigEndian.Uint32(datagram[4:])))
				}
			})
			time.AfterFunc(6*time.Second+silence, func() { c.inbox.addDatagram(encodeControl(packet.CTRLTYPE_SHUTDOWN, 0)) })
			if err := c.ReceiveMedia(ingresstest.NewRecorder()); !errors.Is(err, expected) {
				t.Errorf("error after a silence of %v = %v, expected %v", silence, err, expected)
			}
		})
	}
}

func TestSecondListenerCannotShareThePort(t *testing.T) {
	first, err := Listen(t.Context(), "127.0.0.1:0", Encryption{})
	if err != nil {
		t.Fatal(err)
	}
	defer first.closeSockets()
	if _, err := Listen(t.Context(), first.Addr().String(), Encryption{}); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("error = %v, expected %v", err, syscall.EADDRINUSE)
	}
}
