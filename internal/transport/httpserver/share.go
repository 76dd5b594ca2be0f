package httpserver

import (
	"context"
	"net"
	"slices"

	"bitlark.example/bitlark/internal/transport/fairshare"
)

// maxPinCount covers the concurrent requests of a low-latency HLS player: a playlist, a hinted part and two files.
const maxPinCount = 4

// shareEntry is a connection's part in the shares of a ConnectionTable, whose mutex guards it.
type shareEntry struct {
	client fairshare.Client
	// pinCount is the number of ConnectionPins that have the connection. It counts against client only without any.
	pinCount int
	counted  *fairshare.Entry[*connection]
	// countedClient is the holder of counted.
	countedClient fairshare.Client
}

// identifyClient returns the client of a new connection. A trusted proxy is exempt, because it stands for many.
func (t *ConnectionTable) identifyClient(socket net.Conn) fairshare.Client {
	remote, _ := socket.RemoteAddr().(*net.TCPAddr)
	address := remote.AddrPort().Addr().Unmap()
	if t.isTrustedProxy != nil && t.isTrustedProxy(address) {
		return fairshare.Client{}
	}
	return fairshare.NewAddressClient(address)
}

// computeRank orders the connections of a client for replacement: the idle ones, and then the others.
// Within each state the oldest is first. It requires t.mu.
func (t *ConnectionTable) computeRank(state connectionState) int64 {
	const changeCountBits = 60
	t.changeCount++
	return [...]int64{stateNew: 0, stateIdle: 0, stateActive: 1}[state]<<changeCountBits | t.changeCount
}

// updateShare follows each change of the state, the client or the pins of c. It requires t.mu.
func (t *ConnectionTable) updateShare(c *connection) {
	client := c.share.client
	if c.entry.state == stateNew {
		client = client.MarkPending()
	}
	switch share := &c.share; {
	case share.pinCount > 0 || c.entry.state == stateClosed:
		t.shares.RemoveEntry(share.counted)
		share.counted = nil
	case share.counted == nil || share.countedClient != client:
		t.shares.RemoveEntry(share.counted)
		share.counted, share.countedClient = t.shares.AddItem(client, c, t.computeRank(c.entry.state)), client
	default:
		share.counted.SetRank(t.computeRank(c.entry.state))
	}
}

// ChargeConnection counts the connection of the request with ctx against stream instead of its address, because one address may
// publish many streams. The request must have a verified key.
func ChargeConnection(ctx context.Context, stream string) {
	c := getConnection(ctx)
	if c == nil {
		return
	}
	t, client := c.server.Connections, fairshare.NewStreamClient(stream)
	t.mu.Lock()
	defer t.mu.Unlock()
	if isExempt := c.share.client == (fairshare.Client{}); !isExempt && c.share.client != client {
		c.share.client = client
		t.updateShare(c)
	}
}

// ConnectionPins has the latest connections of an admitted viewer. They count against no share, so a newcomer never replaces one
// that is in use. The zero value is empty. It is not safe for concurrent use.
type ConnectionPins struct {
	// connections has the most recently used first.
	connections [maxPinCount]*connection
}

// PinConnection adds the connection of the request with ctx, and releases the closed ones or else the least recently used.
func (p *ConnectionPins) PinConnection(ctx context.Context) {
	c := getConnection(ctx)
	if c == nil || c == p.connections[0] {
		return
	}
	index := slices.Index(p.connections[:], c)
	if index < 0 {
		c.addPins(1)
		open := slices.DeleteFunc(p.connections[:], func(pinned *connection) bool {
			isClosed := pinned == nil || pinned.ctx.Err() != nil
			if isClosed {
				pinned.addPins(-1)
			}
			return isClosed
		})
		index = min(len(open), maxPinCount-1)
		p.connections[index].addPins(-1)
	}
	copy(p.connections[1:], p.connections[:index])
	p.connections[0] = c
}

// ReleaseConnections empties p.
func (p *ConnectionPins) ReleaseConnections() {
	for _, pinned := range p.connections {
		pinned.addPins(-1)
	}
	*p = ConnectionPins{}
}

// addPins does nothing if c is nil.
func (c *connection) addPins(change int) {
	if c == nil {
		return
	}
	t := c.server.Connections
	t.mu.Lock()
	defer t.mu.Unlock()
	c.share.pinCount += change
	t.updateShare(c)
}
