package streamlog

import (
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

func (c *testCluster) replaceDisksInTurn() {
	for index, server := range c.servers {
		server.stop()
		c.startServer(index, memfs.New())
		time.Sleep(20 * time.Second)
	}
}
