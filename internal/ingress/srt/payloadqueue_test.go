package srt

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/packet"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/media/mediatest"
)

// blockingSink sleeps for 5 s at the first frame, as the pacer does after a burst.
type blockingSink struct {
	ingress.Sink
	frameCount int
}

func (s *blockingSink) WriteFrame(elementary.Frame) error {
	if s.frameCount++; s.frameCount == 1 {
		time.Sleep(5 * time.Second)
	}
	return nil
}

func TestAcknowledgementsContinueWhileTheSinkBlocks(t *testing.T) {
	input := mediatest.RunFFmpeg(t, nil, strings.Fields("-v error -f lavfi -i testsrc2=s=96x64:r=25 -t 2 -c:v libx264 -f mpegts -")...)
	synctest.Test(t, func(t *testing.T) {
		c, sink := &connection{closed: make(chan struct{})}, &blockingSink{Sink: ingresstest.NewRecorder()}
		c.handshake.SRTHS = new(packet.CIFHandshakeExtension)
		addPacket := func(header packet.PacketHeader, payload []byte) {
			encoded := header.Marshal()
			c.inbox.addDatagram(append(encoded[:], payload...))
		}
		c.peer = newPeer(1, func(datagram []byte) {
			if packet.CtrlType(datagram[1]) == packet.CTRLTYPE_ACK {
				addPacket(packet.PacketHeader{IsControlPacket: true, ControlType: packet.CTRLTYPE_ACKACK, TypeSpecific: binary.BigEndian.Uint32(datagram[4:])}, make([]byte, 4))
			}
		})
		var caller sync.WaitGroup
		defer caller.Wait()
		caller.Go(func() {
			for index, payload := range slices.Collect(slices.Chunk(input, 1316)) {
				time.Sleep(2 * tickInterval)
				addPacket(packet.PacketHeader{PacketSequenceNumber: wrapNumber(int64(index)), MessageNumber: 1}, payload)
			}
			time.Sleep(3 * time.Second)
			if !c.IsResponsive() {
				t.Error("IsResponsive = false while the sink blocks, expected true")
			}
			addPacket(packet.PacketHeader{IsControlPacket: true, ControlType: packet.CTRLTYPE_SHUTDOWN}, make([]byte, 4))
		})
		if err := c.ReceiveMedia(sink); err != nil || sink.frameCount != 50 {
			t.Errorf("error %v after %d frames, expected a clean stop after 50", err, sink.frameCount)
		}
	})
}
