package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

// The timeouts of a stock viewer.
const (
	serverStallTimeout    = 2900 * time.Millisecond
	directoryStallTimeout = 700 * time.Millisecond
)

// maxAdequateTransferSeconds is the longest that an adequate link takes for one segment.
const maxAdequateTransferSeconds = 2.8

// runViewer watches until ctx or the broadcast ends. Viewers with an odd index use the client package.
func (l *Load) runViewer(ctx context.Context, name string, viewerIndex int, stream *stream, region string, linkRatio float64, switcher *channelSwitcher) {
	exchange := history.Exchange{
		Kind: history.KindLive, Client: name, Stream: stream.name, Region: region, LinkRatio: linkRatio, UsesGoClient: viewerIndex%2 == 1,
		HasSlowLink:           linkRatio > 0 && linkRatio < max(1, stream.segmentDuration.Seconds()/maxAdequateTransferSeconds),
		HasSmallBuffer:        linkRatio > 0 && viewerIndex%4 >= 2,
		IsLinkBelowUploadRate: stream == l.streams[0] && linkRatio > 0 && linkRatio < l.options.UploadRateRatio*(minSizeRatio+1)/2,
	}
	transport := newViewerTransport(exchange.HasSmallBuffer)
	defer transport.CloseIdleConnections()
	if exchange.UsesGoClient {
		l.runGoViewer(ctx, exchange, stream, transport, switcher)
	} else {
		l.runStockViewer(ctx, exchange, stream, transport, switcher)
	}
}

// runStockViewer does not de-duplicate, and ignores Bitlark-Deadline and the Link of a 503.
func (l *Load) runStockViewer(ctx context.Context, exchange history.Exchange, stream *stream, transport http.RoundTripper, switcher *channelSwitcher) {
	directoryURLs, tokens := l.orderDirectoryURLs(exchange.Region), &tokenAges{}
	resumePath := "/v1/streams/" + stream.name + "/live?region=" + url.QueryEscape(exchange.Region)
	var nextURL, linkURL string
	var directoryIndex, failureCount int
	for ctx.Err() == nil {
		poll := request{
			exchange: exchange, method: http.MethodGet, url: nextURL,
			stallTimeout: serverStallTimeout, linkBps: exchange.LinkRatio * float64(l.options.BitrateBps), tokens: tokens,
		}
		if nextURL == "" {
			poll.url, poll.stallTimeout = directoryURLs[directoryIndex%len(directoryURLs)]+resumePath, directoryStallTimeout
		}
		result := l.sendRequest(ctx, transport, poll)
		switch {
		case result.HasStatus(http.StatusNotFound, http.StatusGone):
			return
		case result.HasStatus(http.StatusTemporaryRedirect):
			nextURL = result.nextURL
		case result.HasStatus(http.StatusOK, http.StatusNoContent):
			nextURL, linkURL = result.nextURL, result.nextURL
			if result.Status == http.StatusOK {
				l.observeSegment(stream, result.Number)
				if next := switcher.drawSwitch(&exchange, stream); next != stream {
					stream, nextURL = next, buildSwitchURL(linkURL, next.name, exchange.Region)
				}
			}
			if parsed, err := url.Parse(nextURL); err == nil {
				resumePath = parsed.RequestURI()
			}
			failureCount = 0
		default:
			if failureCount++; failureCount > 1 || nextURL == "" {
				directoryIndex++
			}
			nextURL = ""
			WaitForDuration(ctx, max(result.retryAfter, time.Duration(min(failureCount-1, 10))*50*time.Millisecond))
		}
	}
	if linkURL != "" && rand.IntN(4) > 0 { // The other viewers leave their slots to expire.
		exchange.Kind = history.KindLeave
		l.sendRequest(context.WithoutCancel(ctx), transport, request{exchange: exchange, method: http.MethodDelete, url: linkURL, stallTimeout: time.Second})
	}
}

// buildSwitchURL returns "" for a malformed linkURL, which findHeaderDefects reports.
func buildSwitchURL(linkURL, stream, region string) string {
	link, err := url.Parse(linkURL)
	if err != nil {
		return ""
	}
	link.Path, link.RawQuery = "/v1/streams/"+stream+"/live", url.Values{"token": {link.Query().Get("token")}, "region": {region}}.Encode()
	return link.String()
}

// orderDirectoryURLs lists the region's directories, then the others, each in random order.
func (l *Load) orderDirectoryURLs(region string) []string {
	directories := l.cluster.ListNodes(deployment.RoleDirectory)
	var urls []string
	for _, index := range rand.Perm(len(directories)) {
		if directory := directories[index]; directory.Region == region {
			urls = slices.Insert(urls, 0, directory.URL)
		} else {
			urls = append(urls, directory.URL)
		}
	}
	return urls
}
