package ingress

import (
	"bytes"
	"context"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/media/segmenter"
	"bitlark.example/bitlark/internal/timeouts"
)

const (
	// sampleDuration is the media from which the bitrates of renditions are first measured. Metadata has only one of them.
	sampleDuration = timeouts.SegmentDuration
	// maxSampleCount and maxSampleBytes end a sample of tiny or huge parts.
	maxSampleCount = queueCapacity / 2
	maxSampleBytes = 32 << 20
)

// uploadGroup starts one uploader for each rendition, once it can declare them all. Only the reader's goroutine uses it.
type uploadGroup struct {
	publisher     *client.Publisher
	startUploader func(partPublisher) *uploader
	listTracks    func() []elementary.Track

	uploaders []*uploader // nil until the sample is complete.
	// sample has the first parts of all renditions, with a size of sampleBytes.
	sample      []segmenter.Part
	sampleBytes int
	declaredBps int64
}

// declareBitrate applies only to a broadcast with one rendition.
func (g *uploadGroup) declareBitrate(bitrateBps int64) {
	if g.declaredBps = bitrateBps; len(g.uploaders) == 1 {
		g.uploaders[0].bitrate.DeclareBitrate(bitrateBps)
	}
}

func (g *uploadGroup) addPart(ctx context.Context, part segmenter.Part) error {
	if part.Body = bytes.Clone(part.Body); g.uploaders != nil {
		return g.uploaders[part.Rendition].addPart(ctx, part)
	}
	g.sample, g.sampleBytes = append(g.sample, part), g.sampleBytes+len(part.Body)
	// The first rendition passes sampleDuration by a part, by when the others have reached it.
	if _, duration := g.joinSample(part.Rendition); len(g.listTracks()) > 1 && duration <= sampleDuration+timeouts.PartDuration/2 &&
		len(g.sample) < maxSampleCount && g.sampleBytes < maxSampleBytes {
		return nil
	}
	return g.startUploads(ctx)
}

// joinSample returns the first parts of a rendition, up to about sampleDuration, and the duration of all of its parts.
func (g *uploadGroup) joinSample(rendition int) (joined media.Segment, duration time.Duration) {
	for _, part := range g.sample {
		if part.Rendition != rendition {
			continue
		} else if duration += part.Duration; joined.Duration < sampleDuration-timeouts.PartDuration/2 {
			joined.Body, joined.Duration = append(joined.Body, part.Body...), duration
		}
	}
	return joined, duration
}

func (g *uploadGroup) startUploads(ctx context.Context) error {
	sample := g.sample
	if tracks := g.listTracks(); len(tracks) == 1 {
		if g.uploaders = []*uploader{g.startUploader(g.publisher)}; g.declaredBps > 0 {
			g.declareBitrate(g.declaredBps)
		}
	} else if err := g.startRenditions(tracks); err != nil {
		g.sample = nil
		return err
	}
	g.sample = nil
	for _, part := range sample {
		if err := g.uploaders[part.Rendition].addPart(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

func (g *uploadGroup) startRenditions(tracks []elementary.Track) error {
	var renditions []client.Rendition
	for index, track := range tracks {
		joined, _ := g.joinSample(index)
		described := media.DescribeRendition(joined)
		described.Name = media.NameRendition(described, track.IsVideo, renditions)
		renditions = append(renditions, described)
	}
	if err := g.publisher.SetRenditions(renditions); err != nil {
		return err
	}
	for _, described := range renditions {
		target, err := g.publisher.SelectRendition(described.Name)
		if err != nil {
			return err
		}
		started := g.startUploader(target)
		started.bitrate = media.NewBitrateEstimator(described.BitrateBps)
		g.uploaders = append(g.uploaders, started)
	}
	return nil
}

// closeQueues also uploads a sample that is not complete.
func (g *uploadGroup) closeQueues(ctx context.Context) (err error) {
	if len(g.sample) > 0 {
		err = g.startUploads(ctx)
	}
	for _, started := range g.uploaders {
		close(started.queue)
	}
	return err
}
