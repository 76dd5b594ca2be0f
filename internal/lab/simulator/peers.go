package simulator

// peerFigures describes the subscriptions of one scope, as means over all servers.
type peerFigures struct {
	SubscriptionCount float64 `json:"subscriptions"`
	// SourceCount is the number of servers from which a server copies, and PeerCount adds those that copy from it.
	SourceCount float64 `json:"sources"`
	PeerCount   float64 `json:"peers"`
}

// computePeerFigures returns the figures inside regions and between them. It runs at a barrier.
func (s *simulation) computePeerFigures() map[string]*peerFigures {
	figures := map[string]*peerFigures{"inside_regions": {}, "between_regions": {}}
	sources, peers := make(map[[2]*server]bool), make(map[[2]*server]bool)
	for _, subscriber := range s.serversByID {
		for _, held := range subscriber.replicas {
			if held.source == nil {
				continue
			}
			scope := figures["inside_regions"]
			if held.source.region != subscriber.region {
				scope = figures["between_regions"]
			}
			scope.SubscriptionCount++
			pair := [2]*server{subscriber, held.source}
			if !sources[pair] {
				scope.SourceCount++
			}
			if !peers[pair] {
				scope.PeerCount += 2
			}
			sources[pair], peers[pair], peers[[2]*server{held.source, subscriber}] = true, true, true
		}
	}
	for _, scope := range figures {
		serverCount := float64(len(s.serversByID))
		*scope = peerFigures{scope.SubscriptionCount / serverCount, scope.SourceCount / serverCount, scope.PeerCount / serverCount}
	}
	return figures
}
