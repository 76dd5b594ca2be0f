package httpserver

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

const (
	busyAddress, otherAddress, proxyAddress = "198.51.100.1", "198.51.100.2", "198.51.100.3"
	shareTestLimit                          = 96
)

type addressedSocket struct {
	net.Conn
	address string
}

func (s addressedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.address)} }

func newShareTestServer() *server {
	return &server{Options: Options{Connections: &ConnectionTable{
		maxCount: shareTestLimit, minIdleTime: time.Hour, isTrustedProxy: func(address netip.Addr) bool { return address.String() == proxyAddress },
	}}}
}

// addTestConnection returns the new connection, which is in state unless it is evicted.
func (s *server) addTestConnection(address string, state connectionState) (added, evicted *connection) {
	added = s.newConnection(addressedSocket{address: address})
	if evicted = s.Connections.addConnection(added); state != stateNew {
		s.Connections.setState(added, state)
	}
	return added, evicted
}

func TestOneAddressKeepsOnlyTheConnectionsThatOthersDoNotNeed(t *testing.T) {
	for _, state := range []connectionState{stateNew, stateIdle, stateActive} {
		s := newShareTestServer()
		for range shareTestLimit {
			if _, evicted := s.addTestConnection(busyAddress, state); evicted != nil {
				t.Fatalf("state %d: a connection was closed below the limit", state)
			}
		}
		if s.Connections.IsFull() {
			t.Errorf("state %d: one address has made the server refuse redirects", state)
		}
		var others []*connection
		for range shareTestLimit / 3 {
			added, _ := s.addTestConnection(otherAddress, stateNew)
			others = append(others, added)
		}
		for range 2 * shareTestLimit {
			s.addTestConnection(busyAddress, state)
		}
		for index, other := range others {
			if other.entry.state == stateClosed {
				t.Fatalf("state %d: connection %d of the other address was closed", state, index)
			}
		}
	}
}

func TestConnectionsWithoutRequestDoNotBlockBusyAddress(t *testing.T) {
	for _, state := range []connectionState{stateNew, stateIdle, stateActive} {
		s := newShareTestServer()
		var busy []*connection
		for range 20 {
			added, _ := s.addTestConnection(busyAddress, state)
			busy = append(busy, added)
		}
		for index := range shareTestLimit {
			s.addTestConnection(fmt.Sprintf("203.0.113.%d", index), stateNew)
		}
		if state == stateNew {
			busy = nil // They were the oldest without a request.
		}
		for range 12 {
			added, _ := s.addTestConnection(busyAddress, stateNew)
			busy = append(busy, added)
		}
		for index, c := range busy {
			if c.entry.state == stateClosed {
				t.Fatalf("state %d: connection %d of the busy address was closed", state, index)
			}
		}
	}
}

func TestLargestClientLosesIdleConnectionBeforeNewOne(t *testing.T) {
	s := newShareTestServer()
	oldest, _ := s.addTestConnection(busyAddress, stateIdle)
	for range shareTestLimit - 1 {
		s.addTestConnection(busyAddress, stateIdle)
	}
	if _, evicted := s.addTestConnection(busyAddress, stateNew); evicted != oldest {
		t.Error("expected the oldest idle connection to be replaced")
	}
}

func TestNewcomerReplacesNoViewerUploadOrProxy(t *testing.T) {
	for name, test := range map[string]struct {
		address      string
		startRequest func(c *connection, index int)
	}{
		"viewers": {busyAddress, func(c *connection, _ int) { new(ConnectionPins).PinConnection(c.ctx) }},
		"uploads": {busyAddress, func(c *connection, index int) { ChargeConnection(c.ctx, []string{"a", "b"}[index%2]) }},
		"proxy":   {proxyAddress, func(*connection, int) {}},
	} {
		s := newShareTestServer()
		for index := range shareTestLimit {
			added, _ := s.addTestConnection(test.address, stateActive)
			test.startRequest(added, index)
		}
		if added, evicted := s.addTestConnection(otherAddress, stateNew); evicted != added || !s.Connections.IsFull() {
			t.Errorf("%s: expected a full table that closes the newcomer", name)
		}
	}
}

func TestViewerPinsOnlyItsLatestConnections(t *testing.T) {
	s := newShareTestServer()
	var pins ConnectionPins
	first, _ := s.addTestConnection(busyAddress, stateActive)
	for range shareTestLimit - 1 {
		pins.PinConnection(first.ctx)
		added, _ := s.addTestConnection(busyAddress, stateIdle)
		pins.PinConnection(added.ctx)
	}
	countPinned := func() (pinnedCount int) {
		for _, c := range s.Connections.listConnections(stateActive, stateIdle) {
			if c.share.counted == nil {
				pinnedCount++
			}
		}
		return pinnedCount
	}
	if actual := countPinned(); actual != maxPinCount || first.share.pinCount != 1 {
		t.Errorf("%d connections are pinned, and the one in use has %d pins, expected %d and 1", actual, first.share.pinCount, maxPinCount)
	}
	if pins.ReleaseConnections(); countPinned() != 0 {
		t.Errorf("%d connections are pinned after the release, expected none", countPinned())
	}
}
