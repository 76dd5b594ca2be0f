package hlsplayer

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/timing"
)

// redirectChain holds each request for holdTime, and redirects the first redirectCount.
type redirectChain struct {
	holdTime      time.Duration
	redirectCount int
}

func (c *redirectChain) RoundTrip(request *http.Request) (*http.Response, error) {
	if !timing.SleepFor(request.Context(), c.holdTime) {
		return nil, context.Cause(request.Context())
	}
	writer := httptest.NewRecorder()
	if c.redirectCount--; c.redirectCount >= 0 {
		http.Redirect(writer, request, "http://next/media.m3u8", http.StatusTemporaryRedirect)
	}
	response := writer.Result()
	response.Request = request
	return response, nil
}

func TestRedirectRestartsThePlaylistTimeout(t *testing.T) {
	for _, test := range []struct {
		chain            redirectChain
		expectedDuration time.Duration
		expectedErr      error
	}{
		{redirectChain{2 * time.Second, 1}, 4 * time.Second, nil},
		{redirectChain{time.Minute, 0}, playlistTimeout, context.DeadlineExceeded},
		{redirectChain{2900 * time.Millisecond, 4}, fileTimeout, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			player, startedAt := Player{options: client.ViewerOptions{Transport: new(test.chain)}}, time.Now()
			_, err := player.fetchFile(t.Context(), &url.URL{Scheme: "http", Host: "first"}, playlistTimeout)
			if actual := time.Since(startedAt); actual != test.expectedDuration || !errors.Is(err, test.expectedErr) {
				t.Errorf("%+v: error %v after %v, expected %v after %v", test.chain, err, actual, test.expectedErr, test.expectedDuration)
			}
		})
	}
}
