package client

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

var failoverURLs = []string{"http://a", "http://b"}

func serveEmptyDocument(*http.Request) (*http.Response, error) {
	return buildResponse(func(writer http.ResponseWriter) { _, _ = io.WriteString(writer, "{}") })
}

// newPausedTransport has the paused node a, and the node b that answers after 50 ms.
func newPausedTransport() *fakeTransport {
	return &fakeTransport{nodes: map[string]fakeNode{"a": hangRequest, "b": newDelayedNode(50*time.Millisecond, serveEmptyDocument)}}
}

func TestSecondCallLeavesAPausedNodeAtAnyTimeout(t *testing.T) {
	for name, newCall := range map[string]func(http.RoundTripper) func(context.Context) error{
		"window": func(transport http.RoundTripper) func(context.Context) error {
			window, _ := NewWindow(WindowOptions{URLs: failoverURLs, Stream: "chess", Transport: transport})
			return func(ctx context.Context) error { _, err := window.ListSegments(ctx); return err }
		},
		"admin": func(transport http.RoundTripper) func(context.Context) error {
			admin, _ := NewAdmin(AdminOptions{DirectoryURLs: failoverURLs, Transport: transport})
			return func(ctx context.Context) error { return admin.TakeDownStream(ctx, "chess") }
		},
	} {
		for _, timeout := range []time.Duration{100 * time.Millisecond, 5 * time.Second, listTimeout, listTimeout + time.Millisecond, adminTimeout + time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				call := newCall(newPausedTransport())
				for callIndex := range 4 {
					ctx, cancel := context.WithTimeout(t.Context(), timeout)
					if err := call(ctx); err != nil && callIndex > 0 {
						t.Errorf("%s: call %d with the timeout %v = %v, expected nil", name, callIndex, timeout, err)
					}
					cancel()
				}
			})
		}
	}
}

func TestOnlyALateCancellationChangesTheNode(t *testing.T) {
	for delay, expected := range map[time.Duration]int64{10 * time.Millisecond: 0, minCanceledSilence: 1} {
		synctest.Test(t, func(t *testing.T) {
			admin, _ := NewAdmin(AdminOptions{DirectoryURLs: failoverURLs, Transport: newPausedTransport()})
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(delay, cancel)
			if _, err := admin.GetClusterStatus(ctx); err == nil || admin.preferredIndex.Load() != expected {
				t.Errorf("a cancellation after %v gives %v and preferredIndex %d, expected an error and %d", delay, err, admin.preferredIndex.Load(), expected)
			}
		})
	}
}

func TestLatestCursorAndEntryListDoNotWaitForAPausedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		admin, _ := NewAdmin(AdminOptions{DirectoryURLs: failoverURLs, Transport: newPausedTransport()})
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		for _, cursor := range []string{CursorLatest, "1"} {
			if _, err := admin.ListEvents(ctx, cursor); err != nil {
				t.Errorf("ListEvents(%q) = %v, expected nil", cursor, err)
			}
		}
		ctx, cancel = context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := FetchEntryList(ctx, EntryListOptions{URLs: failoverURLs, Transport: newPausedTransport()}); err != nil {
			t.Errorf("FetchEntryList = %v, expected nil", err)
		}
	})
}

func TestLatestCursorIsRequestedAgainWhileANodeIsSilent(t *testing.T) {
	for recoveryDelay, expected := range map[time.Duration]time.Duration{2 * time.Second: 2*time.Second + 2*raceRetryInterval, time.Hour: adminTimeout} {
		synctest.Test(t, func(t *testing.T) {
			transport, startedAt := newPausedTransport(), time.Now()
			transport.setNode("b", nil)
			defer time.AfterFunc(recoveryDelay, func() { transport.setNode("b", serveEmptyDocument) }).Stop()
			admin, _ := NewAdmin(AdminOptions{DirectoryURLs: failoverURLs, Transport: transport})
			if _, err := admin.ListEvents(t.Context(), CursorLatest); (err == nil) != (recoveryDelay < adminTimeout) || time.Since(startedAt) > expected {
				t.Errorf("ListEvents with recoveryDelay %v = %v after %v, expected at most %v", recoveryDelay, err, time.Since(startedAt), expected)
			}
		})
	}
}
