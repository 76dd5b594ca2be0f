// Package segmenttest builds segments for tests.
package segmenttest

import (
	"crypto/sha256"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// DivideSegment sets the part fields of whole, and returns its partCount parts, without their save times.
func DivideSegment(whole *segment.Segment, partCount int) (parts []*segment.Part) {
	info := whole.Info
	info.Duration = 0
	info.Size = 0
	info.Digest = segment.Digest{}
	info.Checksum = 0
	whole.PartCount = partCount
	for index := range partCount {
		body := whole.Body[len(whole.Body)*index/partCount : len(whole.Body)*(index+1)/partCount]
		whole.Parts = append(whole.Parts, segment.PartInfo{
			Index: index, Duration: whole.Duration / time.Duration(partCount), Size: len(body), Digest: sha256.Sum256(body),
			IsIndependent: index == 0, IsLast: index == partCount-1,
		})
		parts = append(parts, &segment.Part{PartInfo: whole.Parts[index], Segment: info, Body: body})
	}
	return parts
}
