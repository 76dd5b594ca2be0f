package demo

import (
	"bytes"
	"image"
	"math/bits"
)

// The encoder writes H.264 Constrained Baseline without prediction or transform: a macroblock is
// either skipped or stored as raw samples (I_PCM). Clause numbers refer to ITU-T H.264.
const (
	macroblockSize = 16

	// NAL unit headers with nal_ref_idc 3.
	headerSlice    = 0x61
	headerIDRSlice = 0x65
	headerSPS      = 0x67
	headerPPS      = 0x68

	// slice_type and mb_type values (tables 7-6, 7-11 and 7-13).
	sliceTypeP        = 5
	sliceTypeI        = 7
	pcmTypeInISlice   = 25
	pcmTypeInPSlice   = 30
	frameNumberLength = 8
)

// bitWriter builds the payload of a NAL unit.
type bitWriter struct {
	payload  []byte
	freeBits int // Unused low bits of the last byte of payload.
}

func (w *bitWriter) writeBits(value uint, length int) {
	for index := length - 1; index >= 0; index-- {
		if w.freeBits == 0 {
			w.payload, w.freeBits = append(w.payload, 0), 8
		}
		w.freeBits--
		w.payload[len(w.payload)-1] |= byte(value>>index&1) << w.freeBits
	}
}

// writeGolomb writes each of values as an unsigned Exp-Golomb code. Signed 0 has the same code.
func (w *bitWriter) writeGolomb(values ...uint) {
	for _, value := range values {
		w.writeBits(value+1, 2*bits.Len(value+1)-1)
	}
}

func (w *bitWriter) writeAlignedBytes(data []byte) {
	w.payload, w.freeBits = append(w.payload, data...), 0
}

// finishUnit adds the stop bit and emulation prevention bytes (clause 7.4.1).
func (w *bitWriter) finishUnit(header byte) []byte {
	w.writeBits(1, 1)
	unit := append(make([]byte, 0, len(w.payload)+8), header)
	zeroCount := 0
	for _, value := range w.payload {
		if zeroCount == 2 && value <= 3 {
			unit, zeroCount = append(unit, 3), 0
		}
		unit = append(unit, value)
		if zeroCount++; value != 0 {
			zeroCount = 0
		}
	}
	return unit
}

// encodeSPS returns a sequence parameter set (clause 7.3.2.1.1).
func encodeSPS(size image.Point) []byte {
	var w bitWriter
	w.writeAlignedBytes([]byte{66, 0xC0, 31}) // Constrained Baseline, level 3.1.
	w.writeGolomb(0, frameNumberLength-4)     // seq_parameter_set_id, log2_max_frame_num_minus4.
	w.writeGolomb(2, 1)                       // Output order is decode order; one reference frame.
	w.writeBits(0, 1)                         // gaps_in_frame_num_value_allowed_flag.
	w.writeGolomb(uint(size.X/macroblockSize-1), uint(size.Y/macroblockSize-1))
	w.writeBits(0b1100, 4) // Frames only, direct 8x8 inference, no cropping, no VUI.
	return w.finishUnit(headerSPS)
}

// encodePPS returns a picture parameter set (clause 7.3.2.2).
func encodePPS() []byte {
	var w bitWriter
	w.writeGolomb(0, 0)    // pic_parameter_set_id, seq_parameter_set_id.
	w.writeBits(0, 2)      // CAVLC, no field order.
	w.writeGolomb(0, 0, 0) // One slice group, one reference in each list.
	w.writeBits(0, 3)      // No weighted prediction.
	w.writeGolomb(0, 0, 0) // Default quantizers.
	w.writeBits(0b100, 3)  // Slices control deblocking.
	return w.finishUnit(headerPPS)
}

// encodeFrame returns the NAL units of frame: a keyframe if previous is nil, else the macroblocks
// that differ from previous. frameNumber counts from the latest keyframe.
func encodeFrame(frame, previous *image.YCbCr, frameNumber uint) [][]byte {
	var w bitWriter
	isKeyframe := previous == nil
	if isKeyframe {
		w.writeGolomb(0, sliceTypeI, 0) // first_mb_in_slice, slice_type, pic_parameter_set_id.
		w.writeBits(0, frameNumberLength)
		w.writeGolomb(0)  // idr_pic_id; two keyframes are never adjacent.
		w.writeBits(0, 2) // Default reference marking.
	} else {
		w.writeGolomb(0, sliceTypeP, 0)
		w.writeBits(frameNumber, frameNumberLength)
		w.writeBits(0, 3) // Default reference count, reference list and reference marking.
	}
	w.writeGolomb(0, 1) // slice_qp_delta, deblocking off.

	var samples, previousSamples []byte
	skipCount := uint(0)
	for y := 0; y < frame.Rect.Dy(); y += macroblockSize {
		for x := 0; x < frame.Rect.Dx(); x += macroblockSize {
			samples = appendMacroblock(samples[:0], frame, x, y)
			if isKeyframe {
				w.writeGolomb(pcmTypeInISlice)
			} else if previousSamples = appendMacroblock(previousSamples[:0], previous, x, y); bytes.Equal(samples, previousSamples) {
				skipCount++
				continue
			} else {
				w.writeGolomb(skipCount, pcmTypeInPSlice)
				skipCount = 0
			}
			w.writeAlignedBytes(samples)
		}
	}
	if skipCount > 0 {
		w.writeGolomb(skipCount)
	}
	if isKeyframe {
		return [][]byte{encodeSPS(frame.Rect.Size()), encodePPS(), w.finishUnit(headerIDRSlice)}
	}
	return [][]byte{w.finishUnit(headerSlice)}
}

// appendMacroblock appends the luma, Cb and Cr samples of the 4:2:0 macroblock at (x, y).
func appendMacroblock(samples []byte, frame *image.YCbCr, x, y int) []byte {
	for row := range macroblockSize {
		samples = append(samples, frame.Y[frame.YOffset(x, y+row):][:macroblockSize]...)
	}
	for _, plane := range [][]byte{frame.Cb, frame.Cr} {
		for row := 0; row < macroblockSize; row += 2 {
			samples = append(samples, plane[frame.COffset(x, y+row):][:macroblockSize/2]...)
		}
	}
	return samples
}
