package traffic

import (
	"context"
	"fmt"
	"net/http"
)

// maxAdequateTransferSeconds is the longest that an adequate link takes for one segment.
const maxAdequateTransferSeconds = 2

// isLinkSlow reports whether a link of linkRatio times the declared bitrate is not adequate for the stream.
func (l *Load) isLinkSlow(stream *stream, linkRatio float64) bool {
	if stream == l.streams[0] {
		linkRatio /= max(1, l.options.UploadRateRatio)
	}
	return linkRatio > 0 && linkRatio < max(1, stream.segmentDuration.Seconds()/maxAdequateTransferSeconds)
}

// newViewerTransport returns a viewer's own connections, on a link that is reserved until ctx ends.
func (l *Load) newViewerTransport(ctx context.Context, linkRatio float64) *http.Transport {
	transport := l.cluster.NewTransport()
	if linkRatio > 0 {
		dialer, err := l.options.Links.OpenLink(ctx, linkRatio*float64(l.options.BitrateBps))
		if err != nil {
			panic(fmt.Sprintf("open a link with ratio %g: %v", linkRatio, err))
		}
		transport.DialContext = dialer.DialContext
	}
	return transport
}
