package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"bitlark.example/bitlark/client"
)

// finalWriteTimeout lets a reader that is running get a whole last segment.
const finalWriteTimeout = time.Second

// WatchCommand receives a live stream.
type WatchCommand struct {
	StreamArguments
	Region      string `help:"The viewer's region. Default: chosen by the cluster."`
	Rendition   string `help:"The rendition to receive. Default: the highest bitrate."`
	Signature   string `env:"BITLARK_SIGNATURE" help:"The signature parameter of a signed playback URL, for a private stream."`
	Output      string `short:"o" placeholder:"FILE" help:"Write the segments to FILE, or with - to standard output."`
	Count       uint   `help:"Exit after this many segments. Default: when the broadcast ends."`
	Wait        bool   `help:"Wait for a broadcast when the stream is offline or its broadcast ends."`
	FollowRaids bool   `help:"Switch to the target of an announced raid."`
}

// Run watches until the broadcast or ctx ends. It prints one line per segment to standard error.
func (c *WatchCommand) Run(ctx context.Context) error {
	viewer, err := client.NewViewer(client.ViewerOptions{
		EntryList: c.fetchEntryList(ctx, c.Region), FollowRaids: c.FollowRaids,
		DirectoryURLs: c.URLs, Stream: c.Stream, Region: c.Region, Signature: c.Signature, Rendition: c.Rendition,
		OnRetry: func(cause error, delay time.Duration) {
			fmt.Fprintf(os.Stderr, "retrying in %v: %v\n", delay.Round(time.Millisecond), cause)
		},
	})
	if err != nil {
		return err
	}
	defer viewer.Close(context.WithoutCancel(ctx)) // If this fails, the slot expires by itself.

	switch c.Output {
	case "":
		return c.copySegments(ctx, viewer, io.Discard)
	case "-":
		return c.copySegments(ctx, viewer, os.Stdout)
	}
	file, err := os.Create(c.Output)
	if err != nil {
		return err
	}
	return errors.Join(c.copySegments(ctx, viewer, file), file.Close())
}

func (c *WatchCommand) copySegments(ctx context.Context, viewer *client.Viewer, output io.Writer) error {
	isLive, stream := true, strings.ToLower(c.Stream)
	for segmentCount := uint(0); c.Count == 0 || segmentCount < c.Count; {
		delivery, err := viewer.ReceiveSegment(ctx)
		hasEnded := errors.Is(err, client.ErrBroadcastEnded)
		switch {
		case errors.Is(err, context.Canceled):
			return nil
		case c.Wait && (hasEnded || errors.Is(err, client.ErrStreamOffline)):
			if isLive {
				fmt.Fprintln(os.Stderr, "waiting for a broadcast")
			}
			isLive = false
			continue
		case hasEnded:
			fmt.Fprintln(os.Stderr, "the broadcast has ended")
			return nil
		case err != nil:
			return err
		}
		if delivery.Stream != stream {
			fmt.Fprintf(os.Stderr, "following a raid from %s to %s\n", stream, delivery.Stream)
		}
		isLive, stream = true, delivery.Stream
		segmentCount++
		fmt.Fprintln(os.Stderr, describeDelivery(delivery))
		if err := writeSegment(ctx, output, delivery.Body); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return fmt.Errorf("write segment %d: %w", delivery.Number, err)
		}
	}
	return nil
}

// writeSegment abandons a write that is still blocked finalWriteTimeout after ctx has ended. The process must then exit.
func writeSegment(ctx context.Context, output io.Writer, body []byte) error {
	written := make(chan error, 1)
	go func() {
		_, err := output.Write(body)
		written <- err
	}()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-written:
		return err
	case <-time.After(finalWriteTimeout):
		return ctx.Err()
	}
}

func describeDelivery(delivery client.Delivery) string {
	description := fmt.Sprintf("segment %d: %d bytes from %s", delivery.Number, len(delivery.Body), delivery.Server)
	if delivery.Rendition != "" {
		description += ", rendition " + delivery.Rendition
	}
	if delivery.Gap.CountSegments() > 0 {
		return description + fmt.Sprintf(", skipped %d-%d", delivery.Gap.First, delivery.Gap.Last)
	}
	if delivery.Discontinuity {
		return description + ", discontinuity"
	}
	return description
}
