package media

import (
	"strings"

	"bitlark.example/bitlark/internal/segment"
)

// DescribeAsRendition returns f as a rendition without a name and a bitrate.
func (f Format) DescribeAsRendition() segment.Rendition {
	return segment.Rendition{Codecs: strings.Join(f.Codecs, ","), Width: f.Width, Height: f.Height}
}
