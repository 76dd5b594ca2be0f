package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/publish/broadcast"
	"bitlark.example/bitlark/internal/publish/demo"
)

// PublishCommand publishes MPEG-TS from standard input, or a test pattern.
type PublishCommand struct {
	StreamArguments
	Key             string        `required:"" env:"BITLARK_STREAM_KEY" help:"Stream key."`
	BitrateMbps     float64       `help:"Peak bitrate, which servers reserve for each viewer. Default: the cluster's maximum."`
	SegmentDuration time.Duration `default:"2s" help:"Cut the input at the first keyframe after this duration (1s to 8s)."`
	Demo            bool          `help:"Publish a generated test pattern instead of standard input."`
	Renditions      bool          `help:"With --demo, publish the pattern in two sizes."`
}

// Run publishes until the input or ctx ends. It prints one line per segment to standard error.
func (c *PublishCommand) Run(ctx context.Context) error {
	if c.SegmentDuration < time.Second || c.SegmentDuration > 8*time.Second {
		return fmt.Errorf("--segment-duration is %v, expected 1s to 8s", c.SegmentDuration)
	}
	bitrateBps := int64(c.BitrateMbps * 1e6)
	source := func(emitPart func(media.Part) error) error {
		return media.CutMPEGTS(os.Stdin, c.SegmentDuration, emitPart, func(message string) { fmt.Fprintln(os.Stderr, "warning:", message) })
	}
	var renditions []client.Rendition
	var sources map[string]broadcast.Source
	if c.Demo && c.Renditions {
		renditions, sources = demo.ListRenditions()
	} else if c.Demo {
		source, bitrateBps = demo.GenerateParts, demo.BitrateBps
	} else if c.Renditions {
		return errors.New("--renditions is set without --demo, expected both: standard input has one rendition")
	} else if isTerminal(os.Stdin) {
		return errors.New("standard input is not a pipe or file: use `ffmpeg ... -f mpegts - | bitlark publish ...` or --demo")
	}
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: c.URLs, Stream: c.Stream, Key: c.Key, BitrateBps: bitrateBps, Renditions: renditions,
		OnRetry: func(cause error) { fmt.Fprintf(os.Stderr, "retrying: %v\n", cause) },
	})
	if err != nil {
		return err
	}
	var savedCount, droppedCount, unconfirmedCount int
	reportOutcome := func(outcome broadcast.Outcome) {
		if outcome.Rendition != "" {
			fmt.Fprint(os.Stderr, outcome.Rendition, ": ")
		}
		if errors.Is(outcome.Err, client.ErrOutcomeUnknown) {
			unconfirmedCount++
			fmt.Fprintf(os.Stderr, "unconfirmed: %v\n", outcome.Err)
			return
		} else if outcome.Err != nil {
			droppedCount++
			fmt.Fprintf(os.Stderr, "dropped a segment: %v\n", outcome.Err)
			return
		}
		savedCount++
		fmt.Fprintf(os.Stderr, "segment %d: %.2f s, %.2f Mbit/s, saved in %d ms\n", outcome.Number, outcome.Duration.Seconds(),
			float64(outcome.Size)*8/1e6/outcome.Duration.Seconds(), time.Since(outcome.CompletedAt).Milliseconds())
	}
	if c.Renditions {
		err = broadcast.PublishRenditions(ctx, publisher, sources, reportOutcome)
	} else {
		err = broadcast.PublishSource(ctx, publisher, source, reportOutcome)
	}
	fmt.Fprintf(os.Stderr, "%d segments saved, %d dropped", savedCount, droppedCount)
	if unconfirmedCount > 0 {
		fmt.Fprintf(os.Stderr, ", %d unconfirmed", unconfirmedCount)
	}
	fmt.Fprintln(os.Stderr)
	if err == nil && ctx.Err() == nil && savedCount == 0 {
		return errors.New("no segment was acknowledged")
	}
	return err
}

func isTerminal(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
