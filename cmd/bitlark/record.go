package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/archive"
	"bitlark.example/bitlark/internal/config"
)

// recorderSignatureLifetime covers a difference between the clocks. Each request gets a new signature.
const recorderSignatureLifetime = time.Hour

// RecordCommand archives streams.
type RecordCommand struct {
	Streams []string `arg:"" name:"stream" help:"Stream names."`
	URLFlag
	archive.StoreOptions
	Start              time.Time `placeholder:"TIME" help:"Record only a clip from this program date time, in RFC 3339, and exit."`
	End                time.Time `placeholder:"TIME" help:"The end of the clip."`
	Rendition          string    `help:"Record this rendition, and no broadcast that lacks it. Default: the highest bitrate."`
	PlaybackSecretFile string    `type:"path" help:"The nodes' playback-secret-file, for streams that are or become private."`
}

// Run records until ctx ends, or each clip has ended. It returns nil only if no archive lacks a segment.
func (c *RecordCommand) Run(ctx context.Context) error {
	if c.Start.IsZero() != c.End.IsZero() {
		return errors.New("--start and --end must be set together")
	} else if !c.Start.IsZero() && !c.End.After(c.Start) {
		return fmt.Errorf("--end is %v, expected a time after --start %v", c.End, c.Start)
	}
	store, err := archive.OpenStore(c.StoreOptions)
	if err != nil {
		return err
	}
	var recorders []*archive.Recorder
	for _, stream := range c.Streams {
		window, err := c.newWindow(stream)
		if err != nil {
			return err
		}
		root := strings.TrimSuffix(strings.ToLower(stream)+"."+c.Rendition, ".")
		if !slices.ContainsFunc(recorders, func(other *archive.Recorder) bool { return other.Root == root }) {
			recorders = append(recorders, &archive.Recorder{Window: window, Store: store, Root: root, Rendition: c.Rendition, Logger: slog.With("stream", stream)})
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	results := make([]error, len(recorders))
	for index, recorder := range recorders {
		group.Go(func() {
			var err error
			if c.Start.IsZero() {
				err = recorder.RecordStream(ctx)
				cancel() // An unreadable archive stops the command at its start. A failed clip leaves the others running.
			} else {
				err = recorder.RecordClip(ctx, c.Start, c.End)
			}
			if err != nil {
				results[index] = fmt.Errorf("%s: %w", recorder.Root, err)
			}
		})
	}
	group.Wait()
	return errors.Join(results...)
}

func (c *RecordCommand) newWindow(stream string) (*client.Window, error) {
	options := client.WindowOptions{URLs: c.URLs, Stream: stream, Rendition: c.Rendition}
	if c.PlaybackSecretFile != "" {
		secrets, err := config.ReadSecretFile("playback-secret-file", c.PlaybackSecretFile)
		if err != nil {
			return nil, err
		}
		options.GetSignature = func() string {
			signature, _ := client.SignPlayback(secrets[0], stream, "recorder", time.Now().Add(recorderSignatureLifetime)) // NewWindow validates stream.
			return signature
		}
	}
	return client.NewWindow(options)
}
