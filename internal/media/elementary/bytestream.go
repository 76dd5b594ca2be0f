package elementary

import (
	"bytes"
	"fmt"
	"time"
)

const (
	// MaxFrameBytes bounds the input that a StreamParser holds.
	MaxFrameBytes = 8 << 20
	// entryBytes is charged for each NAL unit and timestamp that it holds.
	entryBytes = 96
	scanBytes  = 16 << 10
	// DefaultFrameDuration is assumed for a picture whose duration no timestamp shows.
	DefaultFrameDuration = 40 * time.Millisecond
)

// byteStreamParser is the StreamParser of H.264 and HEVC with start codes. It finds the access units by their NAL units
// (ITU-T H.264, 7.4.1.2.3; H.265, 7.4.2.4.4), and writes each once a later one with a timestamp has started.
//
// A picture without a timestamp gets an interpolated one. If the track reorders pictures, the presentation time cannot be
// interpolated, so the picture stays without a timestamp, as a continuation of the previous frame.
type byteStreamParser struct {
	parser *NALParser
	buffer []byte
	// scanOffset is where the search for the next start code continues.
	scanOffset  int
	unitOffsets []int // Of the start codes.
	timestamps  timestampQueue
	// pictures are the access units in buffer. The first has no timestamp only if its start is missing.
	pictures      []accessUnit
	hasReordering bool
	frameDuration time.Duration
}

type accessUnit struct {
	Payload // Without Data.
	// firstUnit is an index in unitOffsets.
	firstUnit int
	// sliceOffset is that of the first slice, or -1.
	sliceOffset int
	isFragment  bool
}

// NewByteStreamParser returns the StreamParser of HEVC or H.264.
func NewByteStreamParser(isHEVC bool) StreamParser {
	p := &byteStreamParser{parser: NewNALParser(isHEVC), frameDuration: DefaultFrameDuration}
	p.resetBuffer()
	return p
}

func (p *byteStreamParser) resetBuffer() {
	p.buffer, p.scanOffset, p.unitOffsets, p.timestamps = p.buffer[:0], 0, p.unitOffsets[:0], nil
	p.pictures = append(p.pictures[:0], accessUnit{Payload: Payload{IsUntimed: true}, isFragment: true})
}

func (p *byteStreamParser) ParsePayload(payload Payload, sink Sink) error {
	p.timestamps.addTimestamp(len(p.buffer), payload)
	p.buffer = append(p.buffer, payload.Data...)
	if len(p.buffer)+entryBytes*(len(p.unitOffsets)+len(p.timestamps)) > MaxFrameBytes {
		return fmt.Errorf("video has over %d bytes between two pictures with timestamps", MaxFrameBytes)
	}
	// Only a picture with a timestamp completes earlier ones, and a search in many small payloads is slow.
	if len(p.timestamps) == 0 && len(p.buffer)-p.scanOffset < scanBytes {
		return nil
	}
	return p.scanUnits(sink)
}

func (p *byteStreamParser) scanUnits(sink Sink) error {
	for {
		index := bytes.Index(p.buffer[p.scanOffset:], []byte(startCode))
		if index < 0 {
			p.scanOffset = max(p.scanOffset, len(p.buffer)-len(startCode)+1)
			return nil
		}
		offset := p.scanOffset + index
		if p.scanOffset = offset; len(p.buffer) < offset+len(startCode)+unitPrefixSize {
			return nil
		}
		p.scanOffset += len(startCode)
		if err := p.addUnit(offset, sink); err != nil {
			return err
		}
	}
}

func (p *byteStreamParser) addUnit(offset int, sink Sink) error {
	unit, isHEVC := p.buffer[offset+len(startCode):], p.parser.IsHEVC
	role := classifyUnit(unit, isHEVC)
	canStart := (role <= roleSEI && getLayer(unit, isHEVC) == 0) || (role.isSlice() && isFirstSlice(unit, isHEVC))
	isStart := canStart && p.pictures[len(p.pictures)-1].sliceOffset >= 0
	if isStart {
		p.pictures = append(p.pictures, accessUnit{Payload: p.takeTimestamp(offset), firstUnit: len(p.unitOffsets), sliceOffset: -1})
	}
	current := &p.pictures[len(p.pictures)-1]
	if p.unitOffsets = append(p.unitOffsets, offset); role.isSlice() && current.sliceOffset < 0 {
		current.sliceOffset = offset
	}
	if !isStart || current.IsUntimed {
		return nil
	}
	if err := p.writePictures(offset, sink); err != nil {
		return err
	}
	if current.firstUnit = 0; current.sliceOffset >= 0 {
		current.sliceOffset = 0
	}
	p.buffer, p.scanOffset = p.buffer[:copy(p.buffer, p.buffer[offset:])], p.scanOffset-offset
	p.pictures, p.unitOffsets = append(p.pictures[:0], *current), append(p.unitOffsets[:0], 0)
	p.timestamps.shiftOffsets(offset)
	return nil
}

// takeTimestamp returns the timestamp of an access unit that starts at offset. That of a payload in which none starts
// goes to the picture whose first slice it has, because some encoders send parameter sets with an arbitrary timestamp.
func (p *byteStreamParser) takeTimestamp(offset int) Payload {
	previous := &p.pictures[len(p.pictures)-1]
	earlier, later := p.timestamps.takeTimestamp(previous.sliceOffset), p.timestamps.takeTimestamp(offset)
	if later.IsUntimed {
		return earlier
	}
	if earlier.HasKeyframeFlag = earlier.HasKeyframeFlag || previous.HasKeyframeFlag; !earlier.IsUntimed {
		previous.Payload = earlier
	}
	return later
}

// writePictures writes all pictures but the last, which starts at endOffset.
func (p *byteStreamParser) writePictures(endOffset int, sink Sink) error {
	var timed *accessUnit
	var timedIndex int
	for index := range len(p.pictures) - 1 {
		picture := &p.pictures[index]
		payload := picture.Payload
		switch {
		case picture.isFragment:
			continue
		case !picture.IsUntimed:
			timed, timedIndex, p.hasReordering = picture, index, p.hasReordering || picture.PTS != picture.DTS
			p.measureFrameDuration(index)
		case timed == nil:
			if err := sink.MarkLoss(Track{IsVideo: true}, "pictures precede the first timestamp, and are dropped"); err != nil {
				return err
			}
			continue
		default:
			elapsed := time.Duration(index-timedIndex) * p.frameDuration
			payload = Payload{DTS: timed.DTS + elapsed, PTS: timed.PTS + elapsed, IsUntimed: p.hasReordering}
		}
		units := p.parser.units[:0]
		for unitIndex := picture.firstUnit; unitIndex < p.pictures[index+1].firstUnit; unitIndex++ {
			end := endOffset
			if unitIndex+1 < len(p.unitOffsets) {
				end = p.unitOffsets[unitIndex+1]
			}
			units = appendUnit(units, bytes.TrimRight(p.buffer[p.unitOffsets[unitIndex]+len(startCode):end], "\x00"))
		}
		p.parser.units = units
		if err := p.parser.parseUnits(units, payload, sink); err != nil {
			return err
		}
	}
	return nil
}

// measureFrameDuration divides the time from the picture at index to the next timestamp, unless that is a jump.
func (p *byteStreamParser) measureFrameDuration(index int) {
	const maxTimestampInterval = time.Second // MPEG-TS allows 0.7 s.
	for count, next := range p.pictures[index+1:] {
		if interval := next.DTS - p.pictures[index].DTS; !next.IsUntimed {
			if interval > 0 && interval <= maxTimestampInterval {
				p.frameDuration = interval / time.Duration(count+1)
			}
			return
		}
	}
}

func (p *byteStreamParser) EndInput(isComplete bool, sink Sink) error {
	defer p.resetBuffer()
	if isComplete {
		p.buffer = append(p.buffer, make([]byte, unitPrefixSize)...) // That completes a short last unit.
	}
	if err := p.scanUnits(sink); err != nil {
		return err
	}
	if isComplete {
		p.pictures = append(p.pictures, accessUnit{Payload: Payload{IsUntimed: true}, firstUnit: len(p.unitOffsets)})
	}
	return p.writePictures(len(p.buffer), sink)
}
