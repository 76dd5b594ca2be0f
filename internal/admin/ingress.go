package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"bitlark.example/bitlark/internal/api"
)

const maxIngressStatusBytes = 64 << 10

// pollIngresses asks each of Options.IngressURLs. An ingress has no cluster secret, so it is not in the roster.
func (s *Service) pollIngresses(ctx context.Context) []api.IngressStatus {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	return mapConcurrently(s.options.IngressURLs, func(baseURL string) api.IngressStatus {
		baseURL = strings.TrimSuffix(baseURL, "/")
		status, err := fetchIngressStatus(ctx, baseURL)
		if err != nil {
			_, address, _ := strings.Cut(baseURL, "://")
			return api.IngressStatus{ID: address, State: api.NodeDown, Warnings: []string{"ingress does not answer: " + err.Error()}}
		}
		return status
	})
}

func fetchIngressStatus(ctx context.Context, baseURL string) (status api.IngressStatus, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+api.PathIngressStatus, nil)
	if err != nil {
		return status, err
	}
	request.Close = true // A timeout would not close a lost HTTP/2 connection.
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("status is %d, expected %d", response.StatusCode, http.StatusOK)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxIngressStatusBytes)).Decode(&status)
	return status, err
}
