package media

import (
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

const (
	// BitrateMargin is the factor between a measured or stated bitrate and the one that is declared for it.
	BitrateMargin = 1.1
	// minRenditionBps is declared for a rendition without a sample. Its first segment raises that.
	minRenditionBps = 1000
)

// DescribeRendition returns the declaration, without a name, of the rendition that starts with sample.
func DescribeRendition(sample Segment) segment.Rendition {
	described := InspectFormat(sample.Body).DescribeAsRendition()
	if described.ValidateFormat() != nil { // Malformed media is saved without a format.
		described = segment.Rendition{}
	}
	described.BitrateBps = max(int64(BitrateMargin*float64(8*len(sample.Body))/max(sample.Duration, time.Second).Seconds()), minRenditionBps)
	return described
}

// NameRendition returns a name such as 720p, 720p-2 or audio that none of others has.
func NameRendition(described segment.Rendition, isVideo bool, others []segment.Rendition) string {
	base := "audio"
	if described.Height > 0 {
		base = fmt.Sprintf("%dp", min(described.Width, described.Height))
	} else if isVideo {
		base = "video"
	}
	name := base
	for count := 2; slices.ContainsFunc(others, func(other segment.Rendition) bool { return other.Name == name }); count++ {
		name = fmt.Sprintf("%s-%d", base, count)
	}
	return name
}
