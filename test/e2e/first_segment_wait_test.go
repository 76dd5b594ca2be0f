package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// The server holds a join until a segment is whole, and the viewer cannot tell that from a pause.
func TestViewerThatJoinsDuringTheFirstSegmentReportsNoTimeout(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("show")
	testwait.WaitUntil(t, progressTimeout, func() error {
		url := c.DirectoryURLs[0] + "/v1/streams/show/broadcasts/first/segments/0/parts/0"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader("content"))
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+key)
		request.Header.Set(api.HeaderDuration, "0.4")
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode >= http.StatusMultipleChoices {
			return fmt.Errorf("status of the first part = %d, expected 2xx", response.StatusCode)
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var timeoutErr error
	viewer, err := client.NewViewer(client.ViewerOptions{DirectoryURLs: c.DirectoryURLs, Stream: "show", OnRetry: func(cause error, _ time.Duration) {
		if errors.Is(cause, client.ErrStalled) {
			timeoutErr = cause
			cancel()
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer viewer.Close(t.Context())
	if _, err := viewer.ReceiveSegment(ctx); ctx.Err() == nil {
		t.Fatalf("ReceiveSegment = %v, expected it to wait for a whole segment", err)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if timeoutErr != nil {
			t.Errorf("OnRetry has got %v, expected no timeout in a healthy cluster", timeoutErr)
		}
	})
}
