package load

import (
	"context"
	"math/rand/v2"
	"sync"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

// uploader is a client.Publisher without renditions, or a client.RenditionPublisher.
type uploader interface {
	PublishSegment(ctx context.Context, segment client.Segment) (uint64, error)
	PublishParts(ctx context.Context, parts <-chan client.Part, reportResult func(client.PartResult)) error
}

// encoding is one rendition of a broadcast, which may be its only and unnamed one.
type encoding struct {
	uploader
	rendition string
	series    uint32
	// segmentBytes is the full size of a segment.
	segmentBytes int64
}

// declareRenditions returns the renditions of b's stream at their real bitrates.
func (b *broadcaster) declareRenditions() []client.Rendition {
	renditions := b.worker.scenario.ListRenditions(b.stream)
	for index := range renditions {
		renditions[index].BitrateBps = b.worker.plan.ShrinkSize(renditions[index].BitrateBps)
	}
	return renditions
}

// publishEncodings returns when each rendition of the broadcast with series has ended.
func (b *broadcaster) publishEncodings(ctx context.Context, publisher *client.Publisher, series uint32) {
	publish := b.publishWholeSegments
	if b.worker.plan.Access.Parts {
		publish = b.publishParts
	}
	renditions := b.worker.scenario.ListRenditions(b.stream)
	if renditions == nil {
		publish(ctx, encoding{uploader: publisher, series: series, segmentBytes: b.stream.GetSegmentBytes()})
	}
	var encoders sync.WaitGroup
	defer encoders.Wait()
	for index, rendition := range renditions {
		selected, _ := publisher.SelectRendition(rendition.Name) // declareRenditions has the same names.
		encoders.Go(func() {
			publish(ctx, encoding{selected, rendition.Name, plan.GetRenditionSeries(series, index), workload.ComputeSegmentBytes(rendition.BitrateBps)})
		})
	}
}

// selectAdequateRendition returns the highest rendition with at most half of linkBps, or "".
func selectAdequateRendition(renditions []client.Rendition, linkBps int64) string {
	for _, rendition := range renditions {
		if 2*rendition.BitrateBps <= linkBps {
			return rendition.Name
		}
	}
	return ""
}

// observeRendition returns the full size of delivery and its stream's name in the history. It may switch to a random rendition.
func (s *viewerSession) observeRendition(delivery client.Delivery) (fullBytes int64, name string) {
	scenario := s.worker.scenario
	stream := &scenario.Streams[s.stream]
	if delivery.Rendition == "" {
		return stream.GetSegmentBytes(), stream.Name
	}
	renditions := scenario.ListRenditions(stream)
	for _, rendition := range renditions {
		if rendition.Name == delivery.Rendition {
			fullBytes = workload.ComputeSegmentBytes(rendition.BitrateBps)
		}
	}
	random := rand.New(rand.NewPCG(scenario.Seed+uint64(s.schedule.Index), delivery.Number))
	if viewer, isNative := s.viewer.(*client.Viewer); isNative && !s.schedule.Slow {
		if mean := scenario.GetMeanRenditionTime(); mean > 0 && random.Int64N(int64(mean)) < int64(workload.SegmentDuration) {
			_ = viewer.SwitchRendition(renditions[random.IntN(len(renditions))].Name) // The name is valid and the viewer is open.
		}
	}
	return fullBytes, history.NameRendition(stream.Name, delivery.Rendition)
}
