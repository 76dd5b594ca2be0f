package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testcluster"
)

const stockSegmentBytes = 200_000

// stockViewer knows no deadline header. Its small receive buffer makes its reads pace the
// server's socket, as a slow link does.
type stockViewer struct {
	client *http.Client
	next   string
}

func newStockViewer(t *testing.T, url string) *stockViewer {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
		})
	}}
	transport := &http.Transport{DialContext: dialer.DialContext}
	t.Cleanup(transport.CloseIdleConnections)
	return &stockViewer{client: &http.Client{Transport: transport}, next: url}
}

// pollOnce reads the next response other than a 204 at the pace of one segment in transferTime.
func (v *stockViewer) pollOnce(ctx context.Context, transferTime time.Duration) (status int, gap string, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.next, nil)
	if err != nil {
		return 0, "", err
	}
	response, err := v.client.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	const readCount = 100
	for startedAt, index := time.Now(), 1; err == nil; index++ {
		_, err = io.CopyN(io.Discard, response.Body, stockSegmentBytes/readCount)
		time.Sleep(time.Until(startedAt.Add(transferTime * time.Duration(index) / readCount)))
	}
	if err != io.EOF { //nolint:errorlint // CopyN returns it unwrapped.
		return response.StatusCode, "", err
	}
	if link, found := strings.CutSuffix(response.Header.Get("Link"), `>; rel="next"`); found {
		v.next = strings.TrimPrefix(link, "<")
	}
	if response.StatusCode == http.StatusNoContent {
		return v.pollOnce(ctx, transferTime)
	}
	return response.StatusCode, response.Header.Get(api.HeaderGap), nil
}

func TestServerDistinguishesSlowStockViewerFromPausedOne(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 2, ServersPerRegion: 1})
	startBroadcast(t, c, "stock", broadcastOptions{Interval: 2 * time.Second, BodyBytes: stockSegmentBytes})
	const slowTime = 7 * time.Second
	runViewer := func(name string, firstTransferTime time.Duration, check func(t *testing.T, viewer *stockViewer)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			viewer := newStockViewer(t, c.DirectoryURLs[0]+"/v1/streams/stock/live")
			if status, _, err := viewer.pollOnce(t.Context(), firstTransferTime); status != http.StatusOK || err != nil {
				t.Fatalf("join = %d, %v; expected a whole segment", status, err)
			}
			check(t, viewer)
		})
	}
	expectRefusal := func(t *testing.T, viewer *stockViewer) {
		if status, _, err := viewer.pollOnce(t.Context(), slowTime); status != http.StatusServiceUnavailable {
			t.Errorf("request on a slow link = %d, %v; expected 503", status, err)
		}
	}
	runViewer("slow link", slowTime, expectRefusal)
	runViewer("pause", 0, func(t *testing.T, viewer *stockViewer) {
		time.Sleep(slowTime + 2*time.Second)
		if status, gap, err := viewer.pollOnce(t.Context(), 0); status != http.StatusOK || gap == "" {
			t.Errorf("request after a pause = %d with gap %q, %v; expected 200 with a gap", status, gap, err)
		}
	})
	runViewer("link turns slow", 0, func(t *testing.T, viewer *stockViewer) {
		if status, _, err := viewer.pollOnce(t.Context(), 2*slowTime); status != http.StatusOK || err == nil {
			t.Fatalf("body that cannot be in time = %d, %v; expected a broken connection", status, err)
		}
		expectRefusal(t, viewer)
	})
}
