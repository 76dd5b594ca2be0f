package ingress

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
)

const (
	maxHandshakeCount = 1024
	// maxHandshakesPerAddress does not apply to loopback. An IPv6 address counts as its /64.
	maxHandshakesPerAddress = 64
)

// admission bounds the connections before and after their authentication.
type admission struct {
	maxBroadcastCount int

	mu             sync.Mutex   // Guards the fields below.
	handshakes     []*handshake // Oldest first.
	broadcastCount int
}

type handshake struct {
	source netip.Prefix
	cancel context.CancelCauseFunc
}

// addHandshake cancels the oldest handshake at the limit, so that idle connections cannot exclude encoders.
func (a *admission) addHandshake(remote net.Addr, cancel context.CancelCauseFunc) (remove func(), err error) {
	parsed, _ := netip.ParseAddrPort(remote.String()) // Addresses of other networks share the zero prefix.
	address, added := parsed.Addr().Unmap(), &handshake{cancel: cancel}
	added.source, _ = address.Prefix(min(address.BitLen(), 64))
	a.mu.Lock()
	defer a.mu.Unlock()
	sourceCount := 0
	for _, other := range a.handshakes {
		if other.source == added.source {
			sourceCount++
		}
	}
	if sourceCount >= maxHandshakesPerAddress && !address.IsLoopback() {
		return nil, fmt.Errorf("%w of %d handshakes for one address", ErrOverloaded, maxHandshakesPerAddress)
	}
	if len(a.handshakes) == maxHandshakeCount {
		a.handshakes[0].cancel(fmt.Errorf("%w of %d handshakes", ErrOverloaded, maxHandshakeCount))
		a.handshakes = slices.Delete(a.handshakes, 0, 1)
	}
	a.handshakes = append(a.handshakes, added)
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.handshakes = slices.DeleteFunc(a.handshakes, func(other *handshake) bool { return other == added })
	}, nil
}

// addBroadcast precedes the call that opens the broadcast, because that call may replace another one.
func (a *admission) addBroadcast() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.broadcastCount >= a.maxBroadcastCount {
		return fmt.Errorf("%w of %d broadcasts", ErrOverloaded, a.maxBroadcastCount)
	}
	a.broadcastCount++
	return nil
}

func (a *admission) removeBroadcast() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.broadcastCount--
}
