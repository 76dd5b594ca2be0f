package srt

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/packet"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
)

func TestCallerWithoutMediaIsResponsiveWhileItAnswers(t *testing.T) {
	for _, answeringDuration := range []time.Duration{0, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c, startedAt := &connection{closed: make(chan struct{})}, time.Now()
			c.handshake.SRTHS = new(packet.CIFHandshakeExtension)
			c.peer = newPeer(1, func(datagram []byte) {
				if packet.CtrlType(datagram[1]) == packet.CTRLTYPE_ACK && time.Since(startedAt) < answeringDuration {
					header := packet.PacketHeader{IsControlPacket: true, ControlType: packet.CTRLTYPE_ACKACK}
					encoded := header.Marshal()
					c.inbox.addDatagram(append(encoded[:], 0, 0, 0, 0))
				}
			})
			go func() { _ = c.ReceiveMedia(ingresstest.NewRecorder()) }() // It ends with c.closed.
			defer close(c.closed)
			for range 4 {
				time.Sleep(1900 * time.Millisecond)
				if elapsed := time.Since(startedAt); c.IsResponsive() != (elapsed < answeringDuration) {
					t.Errorf("IsResponsive after %v = %t, with answers for %v", elapsed, c.IsResponsive(), answeringDuration)
				}
			}
		})
	}
}
