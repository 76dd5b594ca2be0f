package srt

import (
	"encoding/binary"
	"hash/maphash"
	"net"
	"net/netip"
	"sync"

	srtnet "github.com/datarhei/gosrt/net"
	"github.com/datarhei/gosrt/packet"
)

const (
	headerBytes = 16
	// maxDatagramBytes is SRT's largest MTU.
	maxDatagramBytes = 1500
	handshakeWord    = 0x80000000
	handshakeVersion = 5
	// inductionMagic tells a caller that the listener has handshakeVersion.
	inductionMagic = 0x4A17
	// socketIDMask omits the bit that marks a group.
	socketIDMask = 1<<30 - 1
)

// route identifies a connection by the caller's address and a socket ID.
type route struct {
	remote   netip.AddrPort
	socketID uint32
}

// dispatcher assigns the datagrams of one socket to connections.
type dispatcher struct {
	encryption      Encryption
	serveConnection func(*connection)
	cookies         *srtnet.SYNCookie
	seed            maphash.Seed

	mu          sync.Mutex // Guards connections.
	connections map[route]*connection
}

// newDispatcher returns a dispatcher that passes each new connection to serveConnection, which must not block.
func newDispatcher(encryption Encryption, serveConnection func(*connection)) (*dispatcher, error) {
	cookies, err := srtnet.NewSYNCookie("", nil)
	return &dispatcher{
		encryption: encryption, serveConnection: serveConnection, cookies: cookies, seed: maphash.MakeSeed(), connections: make(map[route]*connection),
	}, err
}

func (d *dispatcher) findConnection(key route) *connection {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.connections[key]
}

// deliverDatagram returns false for a handshake. It drops any other datagram that belongs to no connection.
func (d *dispatcher) deliverDatagram(datagram []byte, remote netip.AddrPort) bool {
	if len(datagram) < headerBytes {
		return true
	} else if binary.BigEndian.Uint32(datagram) == handshakeWord {
		return false
	}
	if target := d.findConnection(route{remote, binary.BigEndian.Uint32(datagram[12:])}); target != nil {
		target.inbox.addDatagram(datagram)
	}
	return true
}

// answerHandshake takes a datagram that deliverDatagram has declined. send writes to remote, from any goroutine.
func (d *dispatcher) answerHandshake(datagram []byte, remote netip.AddrPort, send func([]byte)) error {
	var request packet.CIFHandshake
	if err := request.Unmarshal(datagram[headerBytes:]); err != nil {
		return err
	}
	request.PeerIP.FromNetAddr(net.UDPAddrFromAddrPort(remote))
	caller := newPeer(request.SRTSocketId, send)
	if request.HandshakeType == packet.HSTYPE_INDUCTION {
		request.Version, request.EncryptionField, request.ExtensionField = handshakeVersion, 0, inductionMagic
		request.SynCookie = d.cookies.Get(remote.String())
		caller.sendControl(packet.PacketHeader{ControlType: packet.CTRLTYPE_HANDSHAKE}, &request)
		return nil
	}
	if request.HandshakeType != packet.HSTYPE_CONCLUSION || !d.cookies.Verify(request.SynCookie, remote.String()) {
		return nil
	}
	// A repeated conclusion gives the same socket ID, which no other host can guess.
	key := route{remote, uint32(maphash.Comparable(d.seed, route{remote, request.SRTSocketId}))&socketIDMask | 1}
	if known := d.findConnection(key); known != nil {
		known.inbox.addDatagram(datagram)
		return nil
	}
	added := &connection{route: key, peer: caller, handshake: request, encryption: d.encryption, closed: make(chan struct{})}
	added.unregister = sync.OnceFunc(func() {
		close(added.closed)
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.connections, key)
	})
	d.mu.Lock()
	d.connections[key] = added
	d.mu.Unlock()
	d.serveConnection(added)
	return nil
}
