package hls

import (
	"cmp"
	"fmt"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

// BANDWIDTH exceeds the measured peak by a margin for future segments. The declared bitrate selects it within these bounds.
const (
	minBandwidthPercent = 110
	maxBandwidthPercent = 125
)

// variant is one rendition in a multivariant playlist. Its name is "" in a broadcast that declares none.
type variant struct{ rendition, attributes string }

// formatVariantID returns the STABLE-VARIANT-ID, to which the steering manifest refers.
func formatVariantID(rendition string) string { return cmp.Or(rendition, "source") }

// listVariants returns the variants of a session that starts with infos of the replica key, which selector has chosen.
// That is all renditions, the default first, unless selector names one.
func (c *catalog) listVariants(key cluster.ReplicaKey, selector string, snapshot *replica.Snapshot, infos []segment.Info) (variants []variant) {
	declared, measured := snapshot.Location.Renditions, snapshot.MeasuredRenditions
	ownIndex, isOnly := declared.FindIndex(selector)
	own := c.measureRendition(key, declared.GetRendition(ownIndex), snapshot, infos)
	variants = append(variants, variant{own.Name, formatAttributes(snapshot.Location.BitrateBps, own)})
	for index := 1; index < declared.GetCount() && !isOnly; index++ {
		other := declared.GetRendition(index)
		if measuredIndex, found := measured.FindIndex(other.Name); found {
			other = measured.GetRendition(measuredIndex)
		}
		variants = append(variants, variant{other.Name, formatAttributes(declared.GetRendition(index).BitrateBps, other)})
	}
	return variants
}

// measureRendition returns declared with the peak bitrate of infos, and with as much of the format as the newest segment of snapshot determines.
func (c *catalog) measureRendition(key cluster.ReplicaKey, declared segment.Rendition, snapshot *replica.Snapshot, infos []segment.Info) segment.Rendition {
	c.mu.Lock()
	index := c.useIndex(key)
	index.addSnapshot(snapshot)
	inspectNewest := index.inspectNewest
	c.mu.Unlock()
	measured := declared.WithFormat(inspectNewest().DescribeAsRendition())
	measured.BitrateBps = 0
	for _, info := range infos {
		measured.BitrateBps = max(measured.BitrateBps, info.PeakBitrateBps)
	}
	return measured
}

// formatAttributes returns BANDWIDTH, and CODECS and RESOLUTION if they are known. The bitrate of measured is its peak, or 0.
func formatAttributes(declaredBps int64, measured segment.Rendition) string {
	bandwidthBps := declaredBps
	if peakBps := measured.BitrateBps; peakBps > 0 {
		bandwidthBps = min(max(bandwidthBps, peakBps*minBandwidthPercent/100), peakBps*maxBandwidthPercent/100)
	}
	attributes := fmt.Sprintf("BANDWIDTH=%d", bandwidthBps)
	if measured.Codecs != "" {
		attributes += fmt.Sprintf(",CODECS=%q", measured.Codecs)
	}
	if measured.Width != 0 {
		attributes += fmt.Sprintf(",RESOLUTION=%dx%d", measured.Width, measured.Height)
	}
	return attributes
}
