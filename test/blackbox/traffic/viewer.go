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

// The timeouts of the documented viewer.
const (
	serverStallTimeout    = 2900 * time.Millisecond
	directoryStallTimeout = 700 * time.Millisecond
)

// maxAdequateTransferSeconds is the longest that an adequate link takes for one segment.
const maxAdequateTransferSeconds = 2.8

// runViewer watches until ctx or the broadcast ends. It does not de-duplicate.
func (l *Load) runViewer(ctx context.Context, name string, stream *stream, region string, linkRatio float64) {
	transport := &http.Transport{}
	defer transport.CloseIdleConnections()
	exchange := history.Exchange{Kind: history.KindLive, Client: name, Stream: stream.name, Region: region, LinkRatio: linkRatio}
	exchange.HasSlowLink = linkRatio > 0 && linkRatio < max(1, stream.segmentDuration.Seconds()/maxAdequateTransferSeconds)
	directoryURLs := l.orderDirectoryURLs(region)
	resumePath := "/v1/streams/" + stream.name + "/live?region=" + url.QueryEscape(region)
	var nextURL, linkURL string
	var directoryIndex, failureCount int
	for ctx.Err() == nil {
		poll := request{
			exchange: exchange, method: http.MethodGet, url: nextURL,
			stallTimeout: serverStallTimeout, linkBps: linkRatio * float64(l.options.BitrateBps),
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
			if result.Status == http.StatusOK {
				l.observeSegment(stream, result.Number)
			}
			nextURL, linkURL = result.nextURL, result.nextURL
			if parsed, err := url.Parse(linkURL); err == nil {
				resumePath = parsed.RequestURI()
			}
			failureCount = 0
		default:
			if failureCount++; failureCount > 1 || nextURL == "" {
				directoryIndex++
			}
			nextURL = ""
			Sleep(ctx, max(result.retryAfter, time.Duration(min(failureCount-1, 10))*50*time.Millisecond))
		}
	}
	if linkURL != "" && rand.IntN(4) > 0 { // The other viewers leave their slots to expire.
		exchange.Kind = history.KindLeave
		l.sendRequest(context.WithoutCancel(ctx), transport, request{exchange: exchange, method: http.MethodDelete, url: linkURL, stallTimeout: time.Second})
	}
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
