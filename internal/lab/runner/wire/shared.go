package wire

import "sync"

// SharedConnections holds idle connections to a fixed set of addresses for any number of
// Transports. It is safe for concurrent use, and a nil pointer holds none.
type SharedConnections struct {
	mu   sync.Mutex
	idle map[string][]*connection // It has a key for each address, and is nil after Close.
}

// NewSharedConnections returns an empty set for the host:port values in addresses.
func NewSharedConnections(addresses []string) *SharedConnections {
	shared := &SharedConnections{idle: make(map[string][]*connection)}
	for _, address := range addresses {
		shared.idle[address] = nil
	}
	return shared
}

// takeConnection returns nil if no connection to address is idle.
func (s *SharedConnections) takeConnection(address string) *connection {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	idle := s.idle[address]
	if len(idle) == 0 {
		return nil
	}
	s.idle[address] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

// offerConnection reports whether s has taken offered.
func (s *SharedConnections) offerConnection(offered *connection) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	idle, isShared := s.idle[offered.address]
	if isShared {
		s.idle[offered.address] = append(idle, offered)
	}
	return isShared
}

// Close closes the idle connections. Afterwards each Transport uses only connections of its own.
func (s *SharedConnections) Close() {
	s.mu.Lock()
	idleByAddress := s.idle
	s.idle = nil
	s.mu.Unlock()
	for _, idle := range idleByAddress {
		for _, closed := range idle {
			closed.Close()
		}
	}
}
