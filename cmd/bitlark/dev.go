package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/publish/demo"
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
	return demo.BroadcastPattern(ctx, manifest.DirectoryURLs, demoStream, key)
}

func (c *DevCommand) printInstructions(manifest devcluster.Manifest) {
	url, tokenPath := manifest.DirectoryURLs[0], quoteForShell(devcluster.GetAdminTokenPath(c.Options.DataDir))
	fmt.Printf(`Bitlark is running with %[3]d nodes. Data, logs and cluster.json are in %[4]s.

Dashboard: %[1]s/dashboard  (sign in with the output of: cat %[2]s)
`, url, tokenPath, len(manifest.Nodes), c.Options.DataDir)
	if manifest.CAFile != "" {
		fmt.Printf("HTTPS:     export BITLARK_CA_FILE=%s  (also for curl --cacert, or a browser)\n", quoteForShell(manifest.CAFile))
	}
	if !c.NoDemo {
		fmt.Printf(`Demo:      %[1]s/watch/%[2]s  (or: ffplay %[1]s/hls/%[2]s/index.m3u8)

Start a raid, and watch its replicas spread on the dashboard:
  bitlark raid %[2]s --url %[1]s --regions %[3]s
`, url, demoStream, strings.Join(manifest.ListRegions(), ","))
	}
	fmt.Printf(`
Show the cluster, create a stream key, and publish a file with it:
  export BITLARK_URL=%[1]s BITLARK_ADMIN_TOKEN_FILE=%[2]s
  bitlark status
  ffmpeg -re -i video.mp4 -c copy -f mpegts - | BITLARK_STREAM_KEY=$(bitlark key mine) bitlark publish mine
`, url, tokenPath)
	if len(manifest.RTMPURLs) > 0 {
		fmt.Printf(`
Or go live from OBS (Settings, Stream, Service: Custom), and open %s/watch/mine
  Server:      %s  (or %s)
  Stream Key:  the output of: echo "mine.$(bitlark key mine)"
`, url, manifest.RTMPURLs[0], manifest.SRTURLs[0])
	}
	fmt.Println("\nPress Ctrl-C to stop.")
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
