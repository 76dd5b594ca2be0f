package demo

import (
	"bytes"
	"image"
	"io"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/publish/broadcast"
)

func TestEncodingIsLossless(t *testing.T) {
	var encoded, expected []byte
	var previous *image.YCbCr
	for frameNumber := range uint(30) {
		frame := renderFrame(time.Unix(59, 0).Add(time.Duration(frameNumber/2) * 80 * time.Millisecond))
		for _, unit := range encodeFrame(frame, previous, frameNumber) {
			encoded = slices.Concat(encoded, []byte{0, 0, 0, 1}, unit)
		}
		expected, previous = slices.Concat(expected, frame.Y, frame.Cb, frame.Cr), frame
	}
	if actual := mediatest.RunFFmpeg(t, encoded, "-v", "error", "-f", "h264", "-i", "-", "-f", "rawvideo", "-"); !bytes.Equal(actual, expected) {
		t.Errorf("the %d decoded bytes differ from the %d rendered bytes", len(actual), len(expected))
	}
}

func TestSegmentsDecodeAloneWithinTheDeclaredBitrate(t *testing.T) {
	checkSegments(t, GenerateParts, BitrateBps)
	renditions, sources := ListRenditions()
	for _, rendition := range renditions {
		checkSegments(t, sources[rendition.Name], rendition.BitrateBps)
	}
}

func checkSegments(t *testing.T, source broadcast.Source, bitrateBps int64) {
	segmentCount := 0
	_ = source(media.JoinParts(func(segment media.Segment) error {
		if frameCount := len(mediatest.DecodeFrames(t, segment.Body)); frameCount != framesPerSegment {
			t.Errorf("segment %d has %d frames, expected %d", segmentCount, frameCount, framesPerSegment)
		}
		if bitrate := float64(len(segment.Body)) * 8 / segment.Duration.Seconds(); bitrate > float64(bitrateBps) {
			t.Errorf("segment %d has %.0f bit/s, expected at most %d", segmentCount, bitrate, bitrateBps)
		}
		if segmentCount++; segmentCount == 3 {
			return io.EOF
		}
		return nil
	}))
	if segmentCount != 3 {
		t.Errorf("%d segments, expected 3", segmentCount)
	}
}
