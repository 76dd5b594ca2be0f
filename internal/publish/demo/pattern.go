package demo

import (
	"image"
	"image/color"
	"time"
)

const (
	frameWidth  = 320
	frameHeight = 176
	// glyphDotSize is the side of one dot of a glyph of 3 by 5 dots, in pixels.
	glyphDotSize = 8
	markerSize   = 16
)

// getGlyph returns the rows of a digit or colon as five octal digits, top row first.
func getGlyph(character rune) uint {
	if character == ':' {
		return 0o02020
	}
	return [...]uint{0o75557, 0o26227, 0o71747, 0o71717, 0o55711, 0o74717, 0o74757, 0o71111, 0o75757, 0o75717}[character-'0']
}

// renderFrame draws color bars, the UTC time of capture, and a marker that crosses the frame.
func renderFrame(capturedAt time.Time) *image.YCbCr {
	frame := image.NewYCbCr(image.Rect(0, 0, frameWidth, frameHeight), image.YCbCrSubsampleRatio420)
	white, black := color.YCbCr{Y: 235, Cb: 128, Cr: 128}, color.YCbCr{Y: 24, Cb: 128, Cr: 128}
	fillRectangle(frame, frame.Rect, black)

	bars := []color.YCbCr{
		{Y: 180, Cb: 128, Cr: 128}, {Y: 162, Cb: 44, Cr: 142}, {Y: 131, Cb: 156, Cr: 44}, {Y: 112, Cb: 72, Cr: 58},
		{Y: 84, Cb: 184, Cr: 198}, {Y: 65, Cb: 100, Cr: 212}, {Y: 35, Cb: 212, Cr: 114}, white,
	}
	barWidth := frameWidth / len(bars)
	for index, bar := range bars {
		fillRectangle(frame, image.Rect(index*barWidth, 0, (index+1)*barWidth, 64), bar)
	}

	for index, character := range capturedAt.UTC().Format(time.TimeOnly) {
		for dotIndex := range 15 {
			if getGlyph(character)>>(14-dotIndex)&1 == 1 {
				origin := image.Pt(36, 84).Add(image.Pt(index*4+dotIndex%3, dotIndex/3).Mul(glyphDotSize))
				fillRectangle(frame, image.Rect(0, 0, glyphDotSize, glyphDotSize).Add(origin), white)
			}
		}
	}

	const periodMilliseconds = 4000
	markerX := int(capturedAt.UnixMilli()%periodMilliseconds) * (frameWidth - markerSize) / periodMilliseconds
	fillRectangle(frame, image.Rect(0, 0, markerSize, markerSize).Add(image.Pt(markerX, 144)), bars[1])
	return frame
}

// computeScaledSize rounds the height down to whole macroblocks.
func computeScaledSize(divisor int) image.Point {
	return image.Pt(frameWidth/divisor, frameHeight/divisor/macroblockSize*macroblockSize)
}

// scaleFrame keeps one pixel in divisor of each row and column.
func scaleFrame(frame *image.YCbCr, divisor int) *image.YCbCr {
	if divisor == 1 {
		return frame
	}
	scaled := image.NewYCbCr(image.Rectangle{Max: computeScaledSize(divisor)}, frame.SubsampleRatio)
	for y := range scaled.Rect.Dy() {
		for x := range scaled.Rect.Dx() {
			fillRectangle(scaled, image.Rect(x, y, x+1, y+1), frame.YCbCrAt(x*divisor, y*divisor))
		}
	}
	return scaled
}

func fillRectangle(frame *image.YCbCr, rectangle image.Rectangle, fill color.YCbCr) {
	for y := rectangle.Min.Y; y < rectangle.Max.Y; y++ {
		for x := rectangle.Min.X; x < rectangle.Max.X; x++ {
			chromaOffset := frame.COffset(x, y)
			frame.Y[frame.YOffset(x, y)], frame.Cb[chromaOffset], frame.Cr[chromaOffset] = fill.Y, fill.Cb, fill.Cr
		}
	}
}
