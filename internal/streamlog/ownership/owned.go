package ownership

// OwnedStream is a live stream whose newest known record names this server as the owner.
type OwnedStream struct {
	Name     string
	Revision int64
}

// AppendOwnedStreams appends to owned, whose array a periodic caller reuses.
func (n *Node) AppendOwnedStreams(owned []OwnedStream) []OwnedStream {
	for _, s := range n.streams {
		record := &s.record
		if !s.access.known && s.heldBeforeStart != nil {
			record = &s.heldBeforeStart.Record
		}
		if record.Live && record.Owner.ID == n.self.ID {
			owned = append(owned, OwnedStream{s.name, record.Revision})
		}
	}
	return owned
}

// CountStreams returns the number of streams of which this server keeps any state.
func (n *Node) CountStreams() int { return len(n.streams) }
