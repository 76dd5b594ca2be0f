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

const maxTLSRecordBits = 8 * 16 << 10

// viewerSpec describes one viewer.
type viewerSpec struct {
	name string
	// index is odd for a viewer that uses the client package.
	index  int
	stream *stream
	region string
	// linkRatio is the link's rate divided by the declared bitrate; 0 is unlimited.
	linkRatio float64
	// pause is how long a stock viewer waits after each delivery.
	pause    time.Duration
	switcher *channelSwitcher
}

// runViewer watches until ctx or the broadcast ends.
func (l *Load) runViewer(ctx context.Context, viewer viewerSpec) {
	if l.options.Links == nil {
		viewer.linkRatio = 0
	}
	exchange := history.Exchange{
		Kind: history.KindLive, Client: viewer.name, Stream: viewer.stream.name, Region: viewer.region, UsesGoClient: viewer.index%2 == 1,
		LinkRatio: viewer.linkRatio, HasSlowLink: l.isLinkSlow(viewer.stream, viewer.linkRatio), Pauses: viewer.pause > 0,
	}
	linkContext, releaseLink := context.WithCancel(context.WithoutCancel(ctx))
	defer releaseLink()
	transport := l.newViewerTransport(linkContext, viewer.linkRatio)
	defer transport.CloseIdleConnections()
	if exchange.UsesGoClient {
		l.runGoViewer(ctx, exchange, viewer, transport)
	} else {
		l.runStockViewer(ctx, exchange, viewer, transport)
	}
}

func buildJoinPath(stream, region string) string {
	return "/v1/streams/" + stream + "/live?region=" + url.QueryEscape(region)
}

// runStockViewer does not de-duplicate, and uses the Link of a complete 200 or 204 only.
func (l *Load) runStockViewer(ctx context.Context, exchange history.Exchange, viewer viewerSpec, transport http.RoundTripper) {
	stream, entryURLs, tokens := viewer.stream, l.orderEntryURLs(viewer), &tokenAges{}
	resumePath := buildJoinPath(stream.name, viewer.region)
	var nextURL, linkURL string
	var entryIndex, failureCount int
	for ctx.Err() == nil {
		poll := request{
			exchange: exchange, method: http.MethodGet, url: nextURL,
			stallTimeout: serverStallTimeout, tokens: tokens,
		}
		if nextURL == "" {
			poll.url = entryURLs[entryIndex%len(entryURLs)] + resumePath
		}
		if !l.cluster.IsServer(l.cluster.FindNodeID(poll.url)) {
			poll.stallTimeout = directoryStallTimeout
		}
		if viewer.linkRatio > 0 { // The timeouts are for a silent socket, and TLS returns only whole records.
			poll.stallTimeout += time.Duration(maxTLSRecordBits / (viewer.linkRatio * float64(l.options.BitrateBps)) * float64(time.Second))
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
				WaitForDuration(ctx, viewer.pause)
				if next := viewer.switcher.drawSwitch(&exchange, stream); next != stream {
					stream, nextURL = next, buildSwitchURL(linkURL, next.name, exchange.Region)
				}
			}
			if parsed, err := url.Parse(nextURL); err == nil {
				resumePath = parsed.RequestURI()
			}
			failureCount = 0
		default:
			if failureCount++; failureCount > 1 || nextURL == "" {
				entryIndex++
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
