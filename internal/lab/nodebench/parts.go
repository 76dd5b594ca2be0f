package nodebench

import (
	"context"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/nodebench/load"
	"bitlark.example/bitlark/internal/timing"
)

const partsPerSegment = int(segmentDuration / client.DefaultPartDuration)

// publishParts publishes body again and again, in real time. Each segment's stamp is the time of its last part.
func publishParts(ctx context.Context, publisher *client.Publisher, body []byte, reportSaved func()) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var encoder sync.WaitGroup
	defer encoder.Wait()
	defer cancel(nil)
	parts := make(chan client.Part)
	encoder.Go(func() {
		for position, dueAt := 0, time.Now(); timing.SleepFor(ctx, time.Until(dueAt)); position, dueAt = position+1, dueAt.Add(client.DefaultPartDuration) {
			index := position % partsPerSegment
			part := client.Part{IsLast: index == partsPerSegment-1, Segment: client.Segment{
				Body: body[len(body)*index/partsPerSegment : len(body)*(index+1)/partsPerSegment], Duration: client.DefaultPartDuration, ContentType: "video/mp2t",
			}}
			if index == 0 {
				part.Body = slices.Clone(part.Body)
				load.StampBody(part.Body, dueAt.Add(segmentDuration-client.DefaultPartDuration))
			}
			select {
			case parts <- part:
			case <-ctx.Done():
			}
		}
	})
	return publisher.PublishParts(ctx, parts, func(result client.PartResult) {
		if result.Err != nil {
			cancel(result.Err)
		} else if result.Part.IsLast {
			reportSaved()
		}
	})
}
