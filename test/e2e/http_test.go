package e2e

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// sendRequest follows redirects, and returns the last response with its body. key may be "".
func sendRequest(ctx context.Context, method, url, key string, body []byte) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response, content, err
}

// requestStatus is sendRequest for callers that need no header. The status is 0 after an error.
func requestStatus(ctx context.Context, method, url, key string, body []byte) (int, []byte, error) {
	response, content, err := sendRequest(ctx, method, url, key, body)
	if err != nil {
		return 0, nil, err
	}
	return response.StatusCode, content, nil
}

// fetchURL sends a GET, and fails the test if it gets no complete response.
func fetchURL(t testing.TB, url string) (*http.Response, string) {
	t.Helper()
	response, body, err := sendRequest(context.Background(), http.MethodGet, url, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	return response, string(body)
}

// readNodeMetric returns the sum of all series of the metric name on node. Only a counter may be
// absent, because one with labels appears at its first event.
func readNodeMetric(t testing.TB, node devcluster.Node, name string) (sum float64) {
	t.Helper()
	_, metrics := fetchURL(t, node.URL+"/metrics")
	if !strings.Contains(metrics, "\n"+name) && !strings.Contains(name, "_total") {
		t.Fatalf("node %s has no metric %s", node.ID, name)
	}
	for line := range strings.SplitSeq(metrics, "\n") {
		if strings.HasPrefix(line, name) {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				t.Fatal(err)
			}
			sum += value
		}
	}
	return sum
}

// checkWindow fetches every segment that was acknowledged within the window from baseURL.
// It retries only an unknown outcome.
func checkWindow(t testing.TB, baseURL, stream string, acknowledgements []acknowledgement) {
	t.Helper()
	for _, saved := range acknowledgements {
		testwait.WaitUntil(t, progressTimeout, func() error {
			if time.Since(saved.AcknowledgedAt) > segment.WindowDuration {
				return nil
			}
			status, body, err := requestStatus(t.Context(), http.MethodGet, fmt.Sprintf("%s/v1/streams/%s/segments/%d", baseURL, stream, saved.Number), "", nil)
			if err != nil || status == http.StatusServiceUnavailable {
				return fmt.Errorf("fetch of segment %d = %d %s: %w", saved.Number, status, body, err)
			}
			if status != http.StatusOK || sha256.Sum256(body) != saved.Digest {
				t.Fatalf("fetch of segment %d after %v = %d %.200q, expected the acknowledged bytes", saved.Number, time.Since(saved.AcknowledgedAt), status, body)
			}
			return nil
		})
	}
}
