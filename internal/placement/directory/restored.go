package directory

import (
	"context"
	"iter"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timing"
)

// A server keeps the ffmpeg files that it holds across a restore of etcd. Only that server can order them with the later
// files, so it gets those too, although the servers return one by one and the stream may have another owner.

// restartGrace is how long after this node a server may start again at the end of a restore.
const restartGrace = 5 * time.Second

// predecessor is the Service of this process before a restore.
type predecessor struct {
	*Service
	replacedAt time.Time
}

// adoptPredecessor keeps former, which may be nil, for as long as a server can hold a file.
func (s *Service) adoptPredecessor(former *Service) {
	if former != nil {
		s.predecessor.Store(&predecessor{former, time.Now()})
		time.AfterFunc(api.InitializationSectionTimeout, func() { s.predecessor.Store(nil) })
	}
}

// waitForFormerServer waits, until restartGrace after a restore, for the server that has got the ffmpeg files of stream before.
func (f *forwarder) waitForFormerServer(ctx context.Context, stream string) {
	former := f.predecessor.Load()
	if former == nil {
		return
	}
	for server := range former.forwarder.rankServers(stream) {
		if former.forwarder.holdsLease(server) {
			for time.Since(former.replacedAt) < restartGrace && (!f.holdsLease(server) || !f.isHealthy(server, 0)) && timing.SleepFor(ctx, healthPollInterval) {
			}
			return
		}
	}
}

// rankFileServers is rankServers for an ffmpeg file. The order from before a recent restore comes first.
func (f *forwarder) rankFileServers(stream string) iter.Seq[cluster.NodeID] {
	return func(yield func(cluster.NodeID) bool) {
		if former := f.predecessor.Load(); former != nil {
			for server := range former.forwarder.rankServers(stream) {
				if member, _ := f.options.Metadata.GetRoster().GetMember(server); !member.Draining && !yield(server) {
					return
				}
			}
		}
		f.rankServers(stream)(yield)
	}
}
