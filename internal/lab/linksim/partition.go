package linksim

// Partition cuts this process's node from other nodes. Clients and the controller still reach it.
// Bytes in a cut direction are held, not lost, and dials hang. The zero value cuts nothing.
type Partition struct {
	// Inbound holds what other nodes send to this node.
	Inbound bool `json:"inbound"`
	// Outbound holds what this node sends to other nodes.
	Outbound bool `json:"outbound"`
	// ExceptOwnRegion keeps the links inside this node's region. Set it on all nodes of a region
	// to cut the region off as a whole.
	ExceptOwnRegion bool `json:"except_own_region"`
}

type partitionState struct {
	Partition
	changed chan struct{} // Closed when the state is replaced.
}

// route is the two ends of a connection as one process sees them.
type route struct {
	local, remote Endpoint
}

func (r route) hasClient() bool { return r.local.Kind == KindClient || r.remote.Kind == KindClient }

func (p Partition) appliesTo(route route) bool {
	return !route.hasClient() && route.remote.Kind != KindController &&
		(!p.ExceptOwnRegion || route.local.Region != route.remote.Region)
}

func (p Partition) blocksInbound(route route) bool  { return p.Inbound && p.appliesTo(route) }
func (p Partition) blocksOutbound(route route) bool { return p.Outbound && p.appliesTo(route) }

// SetPartition replaces the partition of this node. No other process needs to know it.
func (e *Emulator) SetPartition(partition Partition) {
	now := e.lockAndAdvance()
	previous := e.partition.Swap(&partitionState{Partition: partition, changed: make(chan struct{})})
	close(previous.changed)
	for sender := range e.held {
		if !partition.blocksOutbound(sender.conn.route) {
			delete(e.held, sender)
			sender.resumeSending(now)
		}
	}
	e.deliverAndUnlock(now)
}

// waitForHandshakePath waits until both directions of route work. It returns false if done is
// closed first.
func (e *Emulator) waitForHandshakePath(done <-chan struct{}, route route) bool {
	for {
		state := e.partition.Load()
		if !state.blocksInbound(route) && !state.blocksOutbound(route) {
			return true
		}
		select {
		case <-state.changed:
		case <-done:
			return false
		}
	}
}
