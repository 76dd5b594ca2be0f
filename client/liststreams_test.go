package client

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"bitlark.example/bitlark/internal/api"
)

func TestListStreamsTriesTheNextNodeAfterAnUnconfirmedEmptyList(t *testing.T) {
	listStreams := func(pages ...api.StreamPage) ([]StreamSummary, error) {
		options := AdminOptions{Token: "token"}
		for _, page := range pages {
			node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(page) }))
			defer node.Close()
			options.DirectoryURLs = append(options.DirectoryURLs, node.URL)
		}
		admin, err := NewAdmin(options)
		if err != nil {
			t.Fatal(err)
		}
		return admin.ListStreams(t.Context())
	}
	unconfirmed := api.StreamPage{Unconfirmed: true}
	if streams, err := listStreams(unconfirmed, api.StreamPage{Streams: make([]StreamSummary, 1)}); err != nil || len(streams) != 1 || streams[0].Unconfirmed {
		t.Errorf("ListStreams() = %+v, %v, expected the confirmed stream of the second node", streams, err)
	}
	_, err := listStreams(unconfirmed, unconfirmed)
	if problem, _ := errors.AsType[*Problem](err); problem == nil || problem.Status != http.StatusServiceUnavailable {
		t.Errorf("error of ListStreams() without a node that reaches etcd = %v, expected status 503", err)
	}
}
