package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
)

// healthColumns are the headings of formatHealth.
const healthColumns = "STATE\tMBIT/S\tDECLARED\tLAST SAVE\tDROPPED\tREJECTED\tLAST REJECTION"

const (
	incompleteFiguresWarning = "some nodes have not answered, so the figures are incomplete"
	unconfirmedWarning       = "etcd has not confirmed which streams are live, so this is the last known state"
)

// StreamsCommand lists streams.
type StreamsCommand struct {
	Stream string `arg:"" optional:"" help:"Show only this stream, also if it is offline."`
	AdminFlags
	Top  int  `help:"List only this many streams, at most 1000, with the most viewers first."`
	JSON bool `name:"json" help:"Print a JSON array instead of a table."`
}

// Run prints the streams once.
func (c *StreamsCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	streams := make([]client.StreamSummary, 1)
	var page client.StreamPage
	switch {
	case c.Stream != "" && c.Top != 0:
		return fmt.Errorf("--top is %d, but the argument %q selects one stream", c.Top, c.Stream)
	case c.Stream != "":
		streams[0], err = admin.GetStreamHealth(ctx, c.Stream)
	case c.Top != 0:
		page, err = admin.ListStreamsByViewers(ctx, "", c.Top)
		streams = page.Streams
	default:
		streams, err = admin.ListStreams(ctx)
	}
	if err != nil {
		return err
	}
	if len(page.UnreachableRegions) > 0 || slices.ContainsFunc(streams, func(stream client.StreamSummary) bool { return stream.Incomplete }) {
		fmt.Fprintf(os.Stderr, "Warning: %s. bitlark status names them.\n", incompleteFiguresWarning)
	}
	if page.Unconfirmed || slices.ContainsFunc(streams, func(stream client.StreamSummary) bool { return stream.Unconfirmed }) {
		fmt.Fprintf(os.Stderr, "Warning: %s.\n", unconfirmedWarning)
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(streams)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STREAM\tVIEWERS\t"+healthColumns)
	for _, stream := range streams {
		fmt.Fprintf(table, "%s\t%d\t%s\n", stream.Name, stream.ViewerCount, formatHealth(stream.Live, stream.StreamHealth))
	}
	if c.Stream != "" && streams[0].Media != nil {
		printMedia(table, *streams[0].Media)
	}
	return table.Flush()
}

func printMedia(output io.Writer, media api.MediaHealth) {
	fmt.Fprintf(output, "\nMedia: %s", strings.Join(media.Codecs, ", "))
	if media.Width > 0 {
		fmt.Fprintf(output, ", %dx%d, %v frames/s, a keyframe every %v s", media.Width, media.Height, media.FrameRate, media.KeyframeIntervalSeconds)
	}
	fmt.Fprintln(output)
	for _, rendition := range media.Renditions {
		state := "nothing saved"
		if age := rendition.LastSaveAgeSeconds; age != nil {
			state = fmt.Sprintf("%.2f Mbit/s, saved %.0f s ago, %d gaps", float64(rendition.BitrateBps)/1e6, *age, rendition.GapCount)
		}
		fmt.Fprintf(output, "Rendition %s: %s\n", rendition.Name, state)
	}
	for _, message := range media.Errors {
		fmt.Fprintln(output, "Error:", message)
	}
	for _, warning := range media.Warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
}

func formatHealth(isLive bool, health api.StreamHealth) string {
	state, lastSave, lastRejection := "offline", "-", "-"
	if isLive {
		state = "live"
	}
	if age := health.LastSaveAgeSeconds; age != nil {
		lastSave = fmt.Sprintf("%.0f s ago", *age)
	}
	if rejection := health.LastRejection; rejection != nil { // The detail can contain a client's text.
		lastRejection = fmt.Sprintf("%.0f s ago: %d %#q", rejection.AgeSeconds, rejection.Status, rejection.Detail)
	}
	return fmt.Sprintf("%s\t%.3f\t%.3f\t%s\t%d\t%d\t%s", state, float64(health.BitrateBps)/1e6, float64(health.DeclaredBitrateBps)/1e6,
		lastSave, health.DroppedUploadCount, health.RejectedUploadCount, lastRejection)
}
