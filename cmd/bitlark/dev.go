package main

import (
	"context"
	"fmt"
	"os"

	"bitlark.example/bitlark/internal/devcluster"
)

const demoStream = "demo"

// DevCommand runs a development cluster.
type DevCommand struct {
	Options devcluster.Options `embed:""`
	NoDemo  bool               `help:"Do not broadcast the demo stream."`
}

// Run keeps the cluster up until ctx ends.
func (c *DevCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return devcluster.RunCluster(ctx, executable, c.Options, func(manifest devcluster.Manifest) error {
		c.printInstructions(manifest)
		<-ctx.Done()
		return nil
	})
}

func (c *DevCommand) printInstructions(manifest devcluster.Manifest) {
	url := manifest.DirectoryURLs[0]
	fmt.Printf("Bitlark is running at %s with %d nodes. Data, logs and cluster.json are in %s.\n\n", url, len(manifest.Nodes), c.Options.DataDir)
	if !c.NoDemo {
		fmt.Printf("Watch the demo:\n  %[1]s/watch/%[2]s\n  ffplay %[1]s/hls/%[2]s/index.m3u8\n\n", url, demoStream)
	}
	fmt.Printf(`Create a stream key, and publish a file with it:
  curl -X POST -H "Authorization: Bearer $(cat '%[2]s/admin-token')" %[1]s/v1/admin/streams/mine/key
  ffmpeg -re -i video.mp4 -c copy -f hls -hls_time 2 -method PUT %[1]s/ingest/mine/KEY/index.m3u8

Press Ctrl-C to stop.
`, url, c.Options.DataDir)
}
