package streamlog

import (
	"time"
)

// restartWithHeldStreams stops all of servers, and starts them again with their disks and state files.
func (c *testCluster) restartWithHeldStreams(servers ...*testServer) {
	c.metadata.setDownSince(time.Now())
	for _, server := range servers {
		server.stop()
	}
	c.metadata.setDownSince(time.Time{})
	for _, server := range servers {
		c.changeOptions = func(options *Options) { options.HeldStreams = server.ListHeldStreams() }
		c.startServer(server.index, server.disk.SimulateRestart())
	}
}
