package e2e

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const resumedBodyBytes = 100_000

// breakingLink is a link that needs about 1 s for a body. It breaks the third one in its middle, after a call of onBreak with its server.
type breakingLink struct {
	onBreak func(server string)

	mu        sync.Mutex // Guards the fields below.
	bodyCount int
	// offsets has api.HeaderOffset of each response.
	offsets []string
}

func (l *breakingLink) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	body := &slowBody{ReadCloser: response.Body}
	if l.bodyCount++; l.bodyCount == 3 {
		body.onHalf = func() { l.onBreak(response.Header.Get(api.HeaderServer)) }
	}
	l.offsets, response.Body = append(l.offsets, response.Header.Values(api.HeaderOffset)...), body
	return response, nil
}

type slowBody struct {
	io.ReadCloser
	byteCount int
	onHalf    func()
}

func (b *slowBody) Read(buffer []byte) (int, error) {
	if b.onHalf != nil && b.byteCount >= resumedBodyBytes/2 {
		b.onHalf()
		return 0, io.ErrUnexpectedEOF
	}
	time.Sleep(100 * time.Millisecond)
	count, err := io.ReadFull(b.ReadCloser, buffer[:min(len(buffer), resumedBodyBytes/10)])
	b.byteCount += count
	return count, err
}

func TestViewerContinuesABrokenBodyAtAnotherServer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	broadcast := startBroadcast(t, c, "chess", broadcastOptions{Interval: 2 * time.Second, BodyBytes: resumedBodyBytes})
	brokenServers, killed := make(chan string, 1), make(chan struct{})
	link := &breakingLink{onBreak: func(server string) { brokenServers <- server; <-killed }}
	viewer := startViewerWithOptions(t, client.ViewerOptions{DirectoryURLs: c.DirectoryURLs, Stream: "chess", Transport: link})
	testwait.WaitUntil(t, progressTimeout, func() error {
		if len(brokenServers) == 0 {
			return errors.New("the viewer has not received half of its third body")
		}
		return nil
	})
	c.KillNode(<-brokenServers)
	close(killed)
	viewer.waitForMore(t, 1)
	link.mu.Lock()
	defer link.mu.Unlock()
	if expected := []string{strconv.Itoa(resumedBodyBytes / 2)}; !slices.Equal(link.offsets, expected) {
		t.Errorf("offsets of the responses = %v, expected %v", link.offsets, expected)
	}
	if skippedCount := viewer.checkDeliveries(t, broadcast); skippedCount != 0 {
		t.Errorf("the viewer has skipped %d segments, expected 0", skippedCount)
	}
}
