// Package demo generates a playable H.264 test pattern without an external encoder.
package demo

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/publish/broadcast"
)

const (
	// BitrateBps is the peak bitrate of the test pattern.
	BitrateBps = 1_000_000
	// SegmentDuration is the duration of each generated segment.
	SegmentDuration = 2 * time.Second

	framesPerSecond  = 25
	framesPerSegment = int(framesPerSecond * SegmentDuration / time.Second)
	framesPerPart    = uint(framesPerSecond * client.DefaultPartDuration / time.Second)
	// firstTimestamp keeps the program clock, which precedes the frames, above zero.
	firstTimestamp = media.ClockRate
)

// BroadcastPattern publishes the test pattern until ctx ends, and then ends the broadcast.
func BroadcastPattern(ctx context.Context, urls []string, stream, key string) error {
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: urls, Stream: stream, Key: key, BitrateBps: BitrateBps})
	if err != nil {
		return err
	}
	return broadcast.PublishSource(ctx, publisher, GenerateParts, func(broadcast.Outcome) {})
}

// GenerateParts is a broadcast.Source of the test pattern. It returns the first error of
// emitPart, which sets the pace.
func GenerateParts(emitPart func(media.Part) error) error { return generateScaledParts(1, emitPart) }

// ListRenditions returns the test pattern in its full size and in half of that, with the source of each by its name.
func ListRenditions() (renditions []client.Rendition, sources map[string]broadcast.Source) {
	sources = make(map[string]broadcast.Source)
	for _, divisor := range []int{1, 2} {
		size := computeScaledSize(divisor)
		name := fmt.Sprint(size.Y, "p")
		renditions = append(renditions, client.Rendition{Name: name, BitrateBps: int64(BitrateBps / divisor), Width: size.X, Height: size.Y})
		sources[name] = func(emitPart func(media.Part) error) error { return generateScaledParts(divisor, emitPart) }
	}
	return renditions, sources
}

func generateScaledParts(divisor int, emitPart func(media.Part) error) error {
	var buffer bytes.Buffer
	track := &mpegts.Track{Codec: &codecs.H264{}}
	writer := mpegts.Writer{W: &buffer, Tracks: []*mpegts.Track{track}}
	if err := writer.Initialize(); err != nil {
		return fmt.Errorf("initialize MPEG-TS writer: %w", err)
	}
	// With this offset the picture shows the time at which a camera would have captured it.
	startedAt := time.Now().Add(-broadcast.MaxLead)
	for frameIndex := int64(0); ; {
		var previous *image.YCbCr
		for frameNumber := range uint(framesPerSegment) {
			frame := scaleFrame(renderFrame(startedAt.Add(time.Duration(frameIndex)*(time.Second/framesPerSecond))), divisor)
			timestamp := firstTimestamp + frameIndex*media.ClockRate/framesPerSecond
			if err := writer.WriteH264(track, timestamp, timestamp, encodeFrame(frame, previous, frameNumber)); err != nil {
				return fmt.Errorf("write frame %d: %w", frameIndex, err)
			}
			previous = frame
			frameIndex++
			frameCount, isLast := frameNumber%framesPerPart+1, int(frameNumber) == framesPerSegment-1
			if frameCount < framesPerPart && !isLast {
				continue
			}
			content := media.Segment{Body: bytes.Clone(buffer.Bytes()), Duration: time.Duration(frameCount) * time.Second / framesPerSecond}
			if err := emitPart(media.Part{Segment: content, IsIndependent: frameNumber < framesPerPart, IsLast: isLast}); err != nil {
				return err
			}
			buffer.Reset()
		}
	}
}
