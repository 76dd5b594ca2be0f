package srt

import (
	"bytes"
	"time"

	"github.com/datarhei/gosrt/packet"
)

// peer sends control packets to one caller. It is not safe for concurrent use.
type peer struct {
	socketID  uint32
	send      func(datagram []byte)
	startedAt time.Time
	buffer    bytes.Buffer
}

func newPeer(socketID uint32, send func([]byte)) *peer {
	return &peer{socketID: socketID, send: send, startedAt: time.Now()}
}

// sendControl completes header. A packet without information has the four zero bytes of packet.CIFShutdown.
func (p *peer) sendControl(header packet.PacketHeader, information packet.CIF) {
	header.IsControlPacket, header.DestinationSocketId, header.Timestamp = true, p.socketID, uint32(time.Since(p.startedAt).Microseconds())
	encoded := header.Marshal()
	p.buffer.Reset()
	if p.buffer.Write(encoded[:]); information.Marshal(&p.buffer) == nil {
		p.send(p.buffer.Bytes())
	}
}
