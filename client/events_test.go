package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"bitlark.example/bitlark/client"
)

func TestFollowEventsStaysWithTheNodeThatAnswers(t *testing.T) {
	var failureCount atomic.Int64
	failing := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		failureCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer failing.Close()
	working := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"events": [{"id": "1"}], "next": "1"}`)
	}))
	defer working.Close()
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: []string{failing.URL, working.URL}})
	if err != nil {
		t.Fatal(err)
	}
	pageCount := 0
	for _, err := range admin.FollowEvents(t.Context(), "") {
		if err != nil {
			t.Fatal(err)
		}
		if pageCount++; pageCount == 3 {
			break
		}
	}
	if actual := failureCount.Load(); actual != 1 {
		t.Errorf("the failing node has had %d requests for %d pages, expected 1", actual, pageCount)
	}
}
