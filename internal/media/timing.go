// Package media cuts MPEG-TS at keyframes and inspects MPEG-TS and fragmented MP4 segments.
package media

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
)

// Content types of segments.
const (
	ContentTypeMPEGTS = "video/mp2t"
	// ContentTypeMP4 marks a fragmented MP4 segment that starts with its initialization section.
	ContentTypeMP4 = "video/mp4"
)

// ClockRate is the number of MPEG-TS timestamp ticks per second.
const ClockRate = 90000

const (
	packetSize = 188
	// timestampPeriod is the time after which a 33-bit MPEG-TS timestamp wraps.
	timestampPeriod = (1 << 33) * time.Second / ClockRate
	// maxTimestampError allows for variable frame rates between consecutive segments.
	maxTimestampError = time.Second
)

// Timing is the interval of decode timestamps that a segment covers on its main track.
type Timing struct {
	Start, Duration time.Duration
}

// IsContinuationOf reports whether t starts where previous ends.
func (t Timing) IsContinuationOf(previous Timing) bool {
	offset := (t.Start - previous.Start - previous.Duration).Abs()
	return offset <= maxTimestampError || (offset-timestampPeriod).Abs() <= maxTimestampError
}

// MeasureMPEGTS returns the Timing of the first video stream of segment, or of its first other
// stream if it has no video. The last packet is assumed to have the mean duration.
func MeasureMPEGTS(segment []byte) (Timing, error) {
	demuxer := astits.NewDemuxer(context.Background(), bytes.NewReader(segment), astits.DemuxerOptPacketSize(packetSize))
	var track trackTimestamps
	for {
		data, err := demuxer.NextData()
		if errors.Is(err, astits.ErrNoMorePackets) {
			break
		} else if err != nil {
			return Timing{}, fmt.Errorf("demultiplex MPEG-TS: %w", err)
		}
		if data.PES != nil {
			track.addPacket(data.PID, data.PES.Header)
		}
	}
	if track.packetCount < 2 || track.span <= 0 {
		return Timing{}, fmt.Errorf("MPEG-TS has %d timestamps over %d ticks, expected at least 2 increasing ones", track.packetCount, track.span)
	}
	return Timing{
		Start:    convertTicks(track.first, ClockRate),
		Duration: convertTicks(track.span+track.span/(track.packetCount-1), ClockRate),
	}, nil
}

// trackTimestamps accumulates the decode timestamps of the main track.
type trackTimestamps struct {
	pid                      uint16
	isVideo                  bool
	packetCount, first, span int64
	decoder                  mpegts.TimeDecoder
}

func (t *trackTimestamps) addPacket(pid uint16, header *astits.PESHeader) {
	if header.OptionalHeader == nil || header.OptionalHeader.PTS == nil {
		return
	}
	timestamp := header.OptionalHeader.PTS.Base
	if header.OptionalHeader.DTS != nil {
		timestamp = header.OptionalHeader.DTS.Base
	}
	isVideo := header.StreamID&0xF0 == 0xE0
	if t.packetCount == 0 || (isVideo && !t.isVideo) {
		*t = trackTimestamps{pid: pid, isVideo: isVideo, first: timestamp}
	}
	if pid == t.pid {
		t.span = t.decoder.Decode(timestamp)
		t.packetCount++
	}
}

func convertTicks(ticks, ticksPerSecond int64) time.Duration {
	return time.Duration(ticks/ticksPerSecond)*time.Second + time.Duration(ticks%ticksPerSecond)*time.Second/time.Duration(ticksPerSecond)
}
