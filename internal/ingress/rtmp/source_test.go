package rtmp

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/asticode/go-astits"

	"bitlark.example/bitlark/internal/media/mediatest"
)

const (
	sourceSeconds  = 6
	ticksPerSecond = 90000
	startCode      = "\x00\x00\x01"
)

// sourceFrame is a picture or an audio frame. Its times are in ticks.
type sourceFrame struct {
	isVideo, isKeyframe bool
	pts, dts            int64
	// sentAt orders the frames of both tracks.
	sentAt int64
	// units are the NAL units of a picture, or the audio frame with its header.
	units []string
}

// source is a valid stream, with the properties that the seed has drawn for it.
type source struct {
	*rand.Rand
	frames                []sourceFrame
	isHEVC, hasReordering bool
	audioOptions          string
	audioType             astits.StreamType
	traits                []string
	// reference has the same pictures and sound, as ffmpeg has multiplexed them.
	reference []byte
}

// drawTrait records name with a probability of one in count.
func (s *source) drawTrait(name string, count int) bool {
	if s.IntN(count) != 0 {
		return false
	}
	s.traits = append(s.traits, name)
	return true
}

func (s *source) drawOption(options ...string) string {
	s.traits = append(s.traits, options[s.IntN(len(options))])
	return s.traits[len(s.traits)-1]
}

var encodedSources sync.Map

// encodeSource returns MPEG-TS with one frame in each PES packet, and a keyframe every second.
func encodeSource(t *testing.T, options string) []byte {
	if encoded, isKnown := encodedSources.Load(options); isKnown {
		return encoded.([]byte)
	}
	encoded := mediatest.RunFFmpeg(t, nil, strings.Fields(fmt.Sprintf("-v error -f lavfi -i testsrc2=s=128x96:r=25 -f lavfi -i sine=beep_factor=3 -t %d "+
		"-threads 1 -pix_fmt yuv420p -g 25 -sc_threshold 0 %s -pes_payload_size 0 -muxdelay 0 -f mpegts -", sourceSeconds, options))...)
	encodedSources.Store(options, encoded)
	return encoded
}

// readFrames demultiplexes with a library, independently of the code under test. A PES packet without a timestamp is no frame.
func readFrames(t *testing.T, input []byte, isVideo bool) (frames []sourceFrame, streamType astits.StreamType) {
	for demuxer := astits.NewDemuxer(t.Context(), bytes.NewReader(input), astits.DemuxerOptPacketSize(188)); ; {
		data, err := demuxer.NextData()
		switch {
		case errors.Is(err, astits.ErrNoMorePackets):
			return frames, streamType
		case err != nil:
			t.Fatal(err)
		case data.PMT != nil:
			streamType = data.PMT.ElementaryStreams[len(data.PMT.ElementaryStreams)-1].StreamType
		case data.PES != nil && (data.PES.Header.StreamID == 0xE0) == isVideo && data.PES.Header.OptionalHeader.PTS != nil:
			header, field := data.PES.Header.OptionalHeader, data.FirstPacket.AdaptationField
			frame := sourceFrame{isVideo: isVideo, pts: header.PTS.Base, dts: cmp.Or(header.DTS, header.PTS).Base, units: []string{string(data.PES.Data)}}
			if frame.isKeyframe = field != nil && field.RandomAccessIndicator; isVideo {
				frame.units = strings.Split(strings.ReplaceAll(frame.units[0], "\x00"+startCode, startCode), startCode)[1:]
			}
			frames = append(frames, frame)
		}
	}
}

func (s *source) isParameterSet(unit string) bool {
	if s.isHEVC {
		return unit[0]>>1 >= 32 && unit[0]>>1 <= 34
	}
	return unit[0]&0x1F == 7 || unit[0]&0x1F == 8
}

func (s *source) isDelimiter(unit string) bool {
	return (s.isHEVC && unit[0]>>1 == 35) || (!s.isHEVC && unit[0]&0x1F == 9)
}

func drawSource(t *testing.T, seed uint64) *source {
	s := &source{Rand: rand.New(rand.NewPCG(seed, 0))}
	const x264, x265 = "-c:v libx264 -preset superfast ", "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none:frame-threads=1:open-gop=0:scenecut=0"
	videoOptions := s.drawOption(x264+"-bf 0", x264+"-bf 0 -slices 3", x264+"-bf 3", x264+"-bf 2 -slices 2 -flags +ildct", x265, x265+":bframes=0:hash=1")
	s.isHEVC, s.hasReordering = strings.Contains(videoOptions, "x265"), !strings.Contains(videoOptions, "-bf 0") && !strings.Contains(videoOptions, "bframes=0")
	s.audioOptions = s.drawOption("-c:a aac", "-c:a aac -ar 8000", "-c:a aac -profile:a aac_main", "-c:a libmp3lame -ar 11025", "-c:a libmp3lame -ar 8000",
		"-c:a libmp3lame -ar 48000", "-c:a mp2 -ar 24000 -b:a 64k", "-c:a ac3 -b:a 64k")
	s.reference = encodeSource(t, videoOptions+" "+s.audioOptions)
	video, _ := readFrames(t, s.reference, true)
	if !s.isHEVC && s.drawTrait("alternating SPS IDs", 3) {
		other, _ := readFrames(t, encodeSource(t, videoOptions+" -x264-params sps-id=7 "+s.audioOptions), true)
		for index := range video {
			if index/25%2 == 1 {
				video[index] = other[index]
			}
		}
	}
	s.varyUnits(video)
	s.frames, s.audioType = readFrames(t, s.reference, false)
	s.frames = append(video, s.frames...)
	s.varyTimes()
	return s
}

func (s *source) varyUnits(video []sourceFrame) {
	omitsDelimiters, omitsRepeatedSets, repeatsPPS := s.drawTrait("no delimiters", 2), s.drawTrait("each parameter set once", 3), s.drawTrait("PPS between keyframes", 3)
	sentSets, pps := make(map[string]bool), ""
	for index := range video {
		frame := &video[index]
		if repeatsPPS && !frame.isKeyframe && s.IntN(5) == 0 {
			frame.units = slices.Insert(frame.units, 1, pps)
		}
		frame.units = slices.DeleteFunc(frame.units, func(unit string) bool {
			wasSent := sentSets[unit]
			if s.isParameterSet(unit) {
				sentSets[unit], pps = true, unit
			}
			return (omitsDelimiters && s.isDelimiter(unit)) || (omitsRepeatedSets && wasSent && frame.isKeyframe)
		})
	}
}

func (s *source) varyTimes() {
	origin, audioOrigin, audioLag := int64(ticksPerSecond), int64(0), int64(0)
	if s.drawTrait("timestamps that wrap", 4) {
		origin = 1<<33 - 3*ticksPerSecond
	}
	if s.drawTrait("audio with another origin", 4) {
		origin, audioOrigin = origin+20*ticksPerSecond, []int64{-12, -5, 5, 12, 3600}[s.IntN(5)]*ticksPerSecond
	} else if s.drawTrait("tracks that lag", 3) {
		audioLag = s.Int64N(3*ticksPerSecond) - 3*ticksPerSecond/2
	}
	omitsDecodeTimes := s.hasReordering && s.drawTrait("no decode times", 3)
	for index := range s.frames {
		frame, offset := &s.frames[index], origin
		if frame.sentAt = frame.dts; !frame.isVideo {
			frame.sentAt, offset = frame.dts+audioLag, origin+audioOrigin
		}
		if frame.pts, frame.dts = frame.pts+offset, frame.dts+offset; omitsDecodeTimes {
			frame.dts = frame.pts
		}
	}
	slices.SortStableFunc(s.frames, func(a, b sourceFrame) int { return cmp.Compare(a.sentAt, b.sentAt) })
}

// pesChunk is the payload of a PES packet. frame is the first that starts in it, or nil.
type pesChunk struct {
	data  string
	frame *sourceFrame
}

// multiplexMPEGTS writes the frames with a library, in PES packets whose bounds the seed draws.
func (s *source) multiplexMPEGTS(t *testing.T) []byte {
	var output bytes.Buffer
	muxer, pids, videoType := astits.NewMuxer(t.Context(), &output), map[bool]uint16{true: 0x100, false: 0x101}, astits.StreamTypeH264Video
	if s.drawTrait("audio first", 2) {
		pids[false] = 0xFF
	}
	if s.isHEVC {
		videoType = astits.StreamTypeH265Video
	}
	tracks := []astits.PMTElementaryStream{{ElementaryPID: pids[true], StreamType: videoType}, {ElementaryPID: pids[false], StreamType: s.audioType}}
	if s.drawTrait("cue track", 3) {
		tracks = append(tracks, astits.PMTElementaryStream{ElementaryPID: 0xF0, StreamType: astits.StreamTypeSCTE35})
	}
	var err error
	for _, track := range tracks {
		err = cmp.Or(err, muxer.AddElementaryStream(track))
	}
	muxer.SetPCRPID(pids[true])
	layouts := map[bool]string{true: s.drawOption("video frames", "video units", "video split", "video shifted", "video sparse"), false: s.drawOption("audio frames", "audio split", "audio shifted", "audio sparse")}
	carries := make(map[bool]string)
	for index := range s.frames {
		frame := &s.frames[index]
		isLast := !slices.ContainsFunc(s.frames[index+1:], func(later sourceFrame) bool { return later.isVideo == frame.isVideo })
		isFirst := !slices.ContainsFunc(s.frames[:index], func(earlier sourceFrame) bool { return earlier.isVideo == frame.isVideo })
		for _, chunk := range s.splitFrame(frame, layouts[frame.isVideo], carries, isFirst || isLast) {
			header := &astits.PESOptionalHeader{MarkerBits: 2}
			if chunk.frame != nil {
				header.PTSDTSIndicator, header.PTS, header.DTS = astits.PTSDTSIndicatorBothPresent, &astits.ClockReference{Base: frame.pts % (1 << 33)}, &astits.ClockReference{Base: frame.dts % (1 << 33)}
			}
			_, writeErr := muxer.WriteData(&astits.MuxerData{PID: pids[frame.isVideo], PES: &astits.PESData{
				Header: &astits.PESHeader{StreamID: map[bool]uint8{true: 0xE0, false: 0xC0}[frame.isVideo], OptionalHeader: header}, Data: []byte(chunk.data),
			}})
			err = cmp.Or(err, writeErr)
		}
	}
	// Only stuffing shows that the last picture is complete.
	_, writeErr := muxer.WriteData(&astits.MuxerData{PID: pids[true], PES: &astits.PESData{
		Header: &astits.PESHeader{StreamID: 0xE0, OptionalHeader: &astits.PESOptionalHeader{MarkerBits: 2}}, Data: []byte{0},
	}})
	if err = cmp.Or(err, writeErr); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

// splitFrame keeps in carries the end of a frame that starts the next PES packet of its track.
func (s *source) splitFrame(frame *sourceFrame, layout string, carries map[bool]string, isAtEdge bool) (chunks []pesChunk) {
	units := slices.Clone(frame.units)
	for index := range units {
		if frame.isVideo {
			units[index] = "\x00"[s.IntN(2):] + startCode + units[index]
		}
	}
	data := strings.Join(units, "")
	switch _, kind, _ := strings.Cut(layout, " "); kind {
	case "units":
		for _, unit := range units {
			chunks = append(chunks, pesChunk{unit, frame})
		}
		return chunks
	case "split":
		for size := 8 + s.IntN(300); len(data) > 0; size, frame = 1+s.IntN(600), nil {
			chunks, data = append(chunks, pesChunk{data[:min(size, len(data))], frame}), data[min(size, len(data)):]
		}
		return chunks
	case "shifted":
		end := len(data)
		if !isAtEdge {
			end -= s.IntN(max(len(data)-8, 1))
		}
		data, carries[frame.isVideo] = carries[frame.isVideo]+data[:end], data[end:]
	case "sparse":
		if !isAtEdge && (!frame.isVideo || (!frame.isKeyframe && !s.hasReordering)) && s.IntN(3) == 0 {
			frame = nil
		}
	}
	return []pesChunk{{data, frame}}
}

// multiplexRTMP returns the chunks that follow the handshake.
func (s *source) multiplexRTMP() []byte {
	var g generator
	g.writeCommand("publish", 0.0, nil, "show.KEY", "live")
	layout, keepsADTS := s.drawOption("lengths", "start codes", "message for each unit", "sets in sequence headers"), s.drawTrait("ADTS", 2)
	codecID := map[bool]byte{false: 7, true: 12}[s.isHEVC]
	g.writeMessage(9, 0, string([]byte{0x10 | codecID, 0, 0, 0, 0}))
	for _, frame := range s.frames {
		timestamp, data := int(frame.dts/90), frame.units[0]
		switch {
		case frame.isVideo:
			s.writeVideoMessages(&g, frame, codecID, layout)
		case s.audioType == astits.StreamTypeAC3Audio:
			g.writeMessage(8, timestamp, "\x91ac-3"+data)
		case s.audioType != astits.StreamTypeAACAudio:
			g.writeMessage(8, timestamp, "\x2F"+data)
		case keepsADTS:
			g.writeMessage(8, timestamp, "\xAF\x01"+data)
		default:
			g.writeMessage(8, timestamp, "\xAF\x00"+encodeInteger(int(data[2]>>6+1)<<11|int(data[2]>>2&15)<<7|int(data[3]>>6)<<3, 2))
			g.writeMessage(8, timestamp, "\xAF\x01"+data[7:])
		}
	}
	g.writeCommand("FCUnpublish", 2.0, nil)
	return g.output
}

func (s *source) writeVideoMessages(g *generator, frame sourceFrame, codecID byte, layout string) {
	timestamp, body := int(frame.dts/90), ""
	header := string([]byte{map[bool]byte{true: 0x10, false: 0x20}[frame.isKeyframe] | codecID, 1}) + encodeInteger(int(frame.pts/90)-timestamp, 3)
	for _, unit := range frame.units {
		switch {
		case layout == "start codes":
			body += "\x00" + startCode + unit
		case layout == "message for each unit":
			g.writeMessage(9, timestamp, header+prefixLength(4, unit))
		case layout == "sets in sequence headers" && s.isParameterSet(unit) && !s.isHEVC:
			g.writeMessage(9, timestamp, "\x17\x00\x00\x00\x00\x01\x64\x00\x1E\xFF\xE1"+prefixLength(2, unit)+"\x00")
		default:
			body += prefixLength(4, unit)
		}
	}
	if body != "" {
		g.writeMessage(9, timestamp, header+body)
	}
}
