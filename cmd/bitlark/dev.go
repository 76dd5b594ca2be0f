package main

import (
	"context"
	"fmt"
	"os"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/demo"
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
		if !c.NoDemo {
			if err := broadcastDemo(ctx, manifest); err != nil && ctx.Err() == nil {
				fmt.Fprintln(os.Stderr, "The demo broadcast has stopped:", err)
			}
		}
		<-ctx.Done()
		return nil
	})
}

func broadcastDemo(ctx context.Context, manifest devcluster.Manifest) error {
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: manifest.DirectoryURLs, Token: manifest.AdminToken})
	if err != nil {
		return err
	}
	key, err := admin.RotateKey(ctx, demoStream)
	if err != nil {
		return err
	}
	return demo.Broadcast(ctx, manifest.DirectoryURLs, demoStream, key)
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
