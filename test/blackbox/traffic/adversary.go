package traffic

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// adversary runs one viewer, or one session of it, that tries to delay the saves or the other viewers of a stream.
type adversary func(l *Load, ctx context.Context, viewer viewerSpec)

func listAdversaries() map[string][]adversary {
	watchOnLinks := func(linkRatios ...float64) (adversaries []adversary) {
		for _, linkRatio := range linkRatios {
			adversaries = append(adversaries, func(l *Load, ctx context.Context, viewer viewerSpec) {
				viewer.linkRatio = linkRatio
				l.runViewer(ctx, viewer)
			})
		}
		return adversaries
	}
	return map[string][]adversary{
		"slow":      watchOnLinks(0.5, 0.95, 1.2),
		"very-slow": watchOnLinks(0.15, 0.2, 0.3),
		"visiting":  {(*Load).runVisitor},
		"pausing":   {(*Load).runPausingViewer},
		"stalled":   {(*Load).runStalledViewer},
		"lying":     {(*Load).runLyingViewer},
	}
}

// ListAdversaryNames returns the names that Options.Adversaries accepts.
func ListAdversaryNames() []string { return slices.Sorted(maps.Keys(listAdversaries())) }

// startAdversaries runs two of each adversary on the first stream, with an even and an odd viewer index.
func (l *Load) startAdversaries(ctx context.Context) {
	regions := l.listRegions()
	for _, name := range l.options.Adversaries {
		adversaries := listAdversaries()[name]
		for index := range 2 * len(adversaries) {
			l.clients.Go(func() {
				for sessionIndex := 0; WaitForDuration(ctx, time.Second); sessionIndex++ {
					adversaries[index/2](l, ctx, viewerSpec{
						name: fmt.Sprintf("%s-%d.%d", name, index, sessionIndex), index: index, stream: l.streams[0], region: regions[index%len(regions)],
					})
				}
			})
		}
	}
}

// runVisitor starts a slow viewer that leaves after a few segments, and returns early so that visits overlap.
func (l *Load) runVisitor(ctx context.Context, viewer viewerSpec) {
	viewer.linkRatio = 0.95
	l.clients.Go(func() {
		visitContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		l.runViewer(visitContext, viewer)
	})
	WaitForDuration(ctx, time.Second)
}

func (l *Load) runPausingViewer(ctx context.Context, viewer viewerSpec) {
	viewer.pause, viewer.index = 5500*time.Millisecond+time.Duration(viewer.index)*500*time.Millisecond, 0
	l.runViewer(ctx, viewer)
}

// runStalledViewer joins, and then reads nothing.
func (l *Load) runStalledViewer(ctx context.Context, viewer viewerSpec) {
	transport := l.newViewerTransport(ctx, 0)
	defer transport.CloseIdleConnections()
	join, err := http.NewRequestWithContext(ctx, http.MethodGet, l.orderDirectoryURLs(viewer.region)[0]+buildJoinPath(viewer.stream.name, viewer.region), nil)
	if err != nil {
		panic(fmt.Sprintf("create the request of %s: %v", viewer.name, err))
	}
	if response, err := (&http.Client{Transport: transport}).Do(join); err == nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			WaitForDuration(ctx, 8*time.Second)
		}
	}
}

// runLyingViewer polls with its token, and claims a number that is not saved yet or a link at the bitrate.
func (l *Load) runLyingViewer(ctx context.Context, viewer viewerSpec) {
	transport := l.newViewerTransport(ctx, 0)
	defer transport.CloseIdleConnections()
	poll := request{
		exchange: history.Exchange{Kind: history.KindAdversary, Client: viewer.name, Stream: viewer.stream.name},
		method:   http.MethodGet, stallTimeout: serverStallTimeout,
		url: l.orderDirectoryURLs(viewer.region)[0] + buildJoinPath(viewer.stream.name, viewer.region),
	}
	if viewer.index%2 == 1 {
		poll.header = http.Header{"Bitlark-Transfer": {fmt.Sprintf("time=1000, size=%d", l.options.BitrateBps/8)}}
	}
	for WaitForDuration(ctx, 100*time.Millisecond) {
		result := l.sendRequest(ctx, transport, poll)
		next, err := url.Parse(result.nextURL)
		if err != nil || !result.HasStatus(http.StatusOK, http.StatusNoContent, http.StatusTemporaryRedirect) {
			return
		}
		if query := next.Query(); poll.header == nil && result.Status == http.StatusOK {
			query.Set("after", strconv.FormatUint(result.Number+1000, 10))
			next.RawQuery = query.Encode()
		}
		poll.url = next.String()
	}
}
