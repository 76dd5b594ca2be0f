package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
)

// Rendition "late" is two segments behind, so each owner dies while several numbers are unclosed. "whole" has no parts.
func TestEveryRenditionKeepsItsSegmentsThroughTwoFailovers(t *testing.T) {
	t.Parallel()
	const segmentCount, partCount, partDuration = 12, 4, 250 * time.Millisecond
	c := testcluster.Start(t, testcluster.Options{})
	lags := map[string]time.Duration{"parts": 0, "late": 2 * partCount * partDuration, "whole": 0}
	options := client.PublisherOptions{URLs: c.DirectoryURLs, Stream: "chess", Key: c.CreateKey("chess")}
	for name := range lags {
		options.Renditions = append(options.Renditions, client.Rendition{Name: name, BitrateBps: 100_000})
	}
	publisher, err := client.NewPublisher(options)
	if err != nil {
		t.Fatal(err)
	}
	makeBody := func(name string, index, firstPart, endPart int) (body []byte) {
		for part := firstPart; part < endPart; part++ {
			body = fmt.Appendf(body, "<%s %d.%d>", name, index, part)
		}
		return body
	}
	checkResult := func(result client.PartResult) {
		if result.Err != nil || result.Number != result.Part.Index+1 {
			t.Errorf("upload %s = %d, %v, expected number %d", result.Part.Body, result.Number, result.Err, result.Part.Index+1)
		}
	}
	var encoders sync.WaitGroup
	defer encoders.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for name, lag := range lags {
		rendition, _ := publisher.SelectRendition(name) // The name is declared.
		parts := make(chan client.Part, segmentCount*partCount)
		if name != "whole" {
			encoders.Go(func() { _ = rendition.PublishParts(ctx, parts, checkResult) }) // A result has any error.
		}
		encoders.Go(func() {
			defer close(parts)
			timing.SleepFor(ctx, lag)
			for position := 0; position < segmentCount*partCount && timing.SleepFor(ctx, partDuration); position++ {
				index, part := position/partCount, position%partCount
				upload := client.Part{Segment: client.Segment{Body: makeBody(name, index, part, part+1), Duration: partDuration, Index: uint64(index)}, IsLast: part == partCount-1}
				if name != "whole" {
					parts <- upload
				} else if upload.IsLast {
					upload.Body, upload.Duration = makeBody(name, index, 0, partCount), partCount*partDuration
					number, err := rendition.PublishSegment(ctx, upload.Segment)
					checkResult(client.PartResult{Part: upload, Number: number, Err: err})
				}
			}
		})
	}
	waitForSegment := func(name string, index int) {
		t.Helper()
		testwait.WaitUntil(t, progressTimeout, func() error {
			url := fmt.Sprintf("%s/v1/streams/chess/segments/%d?rendition=%s", c.DirectoryURLs[0], index+1, name)
			if status, body, err := requestStatus(ctx, http.MethodGet, url, "", nil); !slices.Equal(body, makeBody(name, index, 0, partCount)) {
				return fmt.Errorf("GET %s = %d %s: %w", url, status, body, err)
			}
			return nil
		})
	}
	var killed []string
	for _, index := range []int{2, 6} {
		waitForSegment("parts", index)
		testwait.WaitUntil(t, progressTimeout, func() error {
			if owner := c.GetStream("chess").Owner; slices.Contains(killed, owner) {
				return fmt.Errorf("the owner is still %s", owner)
			}
			return nil
		})
		c.RestartNodes(killed...)
		killed = []string{c.GetStream("chess").Owner}
		c.KillNode(killed[0])
	}
	encoders.Wait()
	for name := range lags {
		for index := range segmentCount {
			waitForSegment(name, index)
		}
	}
}
