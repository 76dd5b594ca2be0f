package replica

import (
	"bytes"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	oneWayDelay   = 50 * time.Millisecond
	roundTrip     = 2 * oneWayDelay
	regionalDelay = 250 * time.Microsecond
)

// blockRule reports whether bytes from one server to another are held back.
type blockRule func(from, to cluster.NodeID, carriesSegments bool) bool

// faultyNetwork delays all bytes by oneWayDelay, and holds them back without closing the
// connection while its rule matches.
type faultyNetwork struct {
	// regions is empty, or has the region of each server. The delay inside a region is regionalDelay.
	regions map[cluster.NodeID]string

	mu          sync.Mutex // Guards the fields below.
	isBlocked   blockRule
	extraDelay  time.Duration
	ruleChanged chan struct{}
	// inboundLimiters and outboundLimiters have the servers whose segment bytes share a limited link.
	inboundLimiters, outboundLimiters sync.Map // cluster.NodeID to *rate.Limiter.
}

const packetBytes = 8 << 10

func setLinkRate(limiters *sync.Map, id cluster.NodeID, bytesPerSecond float64) {
	limiters.Store(id, rate.NewLimiter(rate.Limit(bytesPerSecond), packetBytes))
}

func waitForLink(limiters *sync.Map, id cluster.NodeID, byteCount int) {
	if limiter, found := limiters.Load(id); found {
		time.Sleep(limiter.(*rate.Limiter).ReserveN(time.Now(), byteCount).Delay())
	}
}

func newFaultyNetwork(regions map[cluster.NodeID]string) *faultyNetwork {
	return &faultyNetwork{regions: regions, ruleChanged: make(chan struct{})}
}

// stopRelays returns after the bytes in transit have been discarded.
func (n *faultyNetwork) stopRelays() {
	n.setBlockRule(nil)
	time.Sleep(time.Minute)
}

func (n *faultyNetwork) setBlockRule(isBlocked blockRule) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isBlocked = isBlocked
	close(n.ruleChanged)
	n.ruleChanged = make(chan struct{})
}

func (n *faultyNetwork) setExtraDelay(extraDelay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.extraDelay = extraDelay
}

// isolateServer blocks all traffic of id, which is also how a paused server appears.
func (n *faultyNetwork) isolateServer(id cluster.NodeID) {
	n.setBlockRule(func(from, to cluster.NodeID, _ bool) bool { return from == id || to == id })
}

func (n *faultyNetwork) wrapConn(from, to cluster.NodeID, remote net.Conn) net.Conn {
	local, relay := net.Pipe()
	go func() {
		handshake := make([]byte, 4096)
		byteCount, _ := relay.Read(handshake)
		_, _ = remote.Write(handshake[:byteCount])
		carriesSegments := bytes.Contains(handshake, []byte(segmentProtocol))
		go n.relayBytes(remote, relay, to, from, carriesSegments)
		n.relayBytes(relay, remote, from, to, carriesSegments)
	}()
	return local
}

func (n *faultyNetwork) relayBytes(source, destination net.Conn, from, to cluster.NodeID, carriesSegments bool) {
	type packet struct {
		data      []byte
		arrivesAt time.Time
	}
	delay := oneWayDelay
	if n.regions[from] != "" && n.regions[from] == n.regions[to] {
		delay = regionalDelay
	}
	packets := make(chan packet, 4096)
	go func() {
		defer close(packets)
		buffer := make([]byte, packetBytes)
		for {
			byteCount, err := source.Read(buffer)
			if carriesSegments {
				waitForLink(&n.outboundLimiters, from, byteCount)
				waitForLink(&n.inboundLimiters, to, byteCount)
			}
			n.mu.Lock()
			arrivesAt := time.Now().Add(delay + n.extraDelay)
			n.mu.Unlock()
			packets <- packet{bytes.Clone(buffer[:byteCount]), arrivesAt}
			if err != nil {
				return
			}
		}
	}()
	defer destination.Close()
	for next := range packets {
		time.Sleep(time.Until(next.arrivesAt))
		n.waitUntilUnblocked(from, to, carriesSegments)
		_, _ = destination.Write(next.data)
	}
}

func (n *faultyNetwork) waitUntilUnblocked(from, to cluster.NodeID, carriesSegments bool) {
	for {
		n.mu.Lock()
		isBlocked, ruleChanged := n.isBlocked, n.ruleChanged
		n.mu.Unlock()
		if isBlocked == nil || !isBlocked(from, to, carriesSegments) {
			return
		}
		<-ruleChanged
	}
}
