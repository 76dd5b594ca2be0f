package hls

import (
	"fmt"
	"strings"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

// BANDWIDTH exceeds the measured peak by a margin for future segments. The declared bitrate selects it within these bounds.
const (
	minBandwidthPercent = 110
	maxBandwidthPercent = 125
)

// formatVariantAttributes returns BANDWIDTH, CODECS and RESOLUTION for a session that starts with infos. It omits an
// attribute that the newest segment of snapshot does not determine.
func (c *catalog) formatVariantAttributes(stream string, snapshot *replica.Snapshot, infos []segment.Info) string {
	var peakBps int64
	for _, info := range infos {
		peakBps = max(peakBps, info.PeakBitrateBps)
	}
	bandwidthBps := snapshot.Location.BitrateBps
	if peakBps > 0 {
		bandwidthBps = min(max(bandwidthBps, peakBps*minBandwidthPercent/100), peakBps*maxBandwidthPercent/100)
	}
	c.mu.Lock()
	index := c.useIndex(stream)
	index.addSnapshot(snapshot)
	inspectNewest := index.inspectNewest
	c.mu.Unlock()
	return fmt.Sprintf("BANDWIDTH=%d%s", bandwidthBps, formatMediaAttributes(inspectNewest()))
}

func formatMediaAttributes(format media.Format) (attributes string) {
	if format.Codecs != nil {
		attributes = fmt.Sprintf(",CODECS=%q", strings.Join(format.Codecs, ","))
	}
	if format.Width != 0 {
		attributes += fmt.Sprintf(",RESOLUTION=%dx%d", format.Width, format.Height)
	}
	return attributes
}
