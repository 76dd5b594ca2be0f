package client

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
)

type (
	// StreamPage is a part of the list of live streams.
	StreamPage = api.StreamPage
	// MinuteUsage has the bytes and viewer-seconds of each stream in one minute.
	MinuteUsage = api.UsagePage
)

// ListStreamsByViewers returns up to limit live streams, at most 1,000, descending by viewers. after is "" or the Next of the previous page.
func (a *Admin) ListStreamsByViewers(ctx context.Context, after string, limit int) (page StreamPage, err error) {
	query := url.Values{api.QuerySort: {api.SortByViewers}, api.QueryAfter: {after}, api.QueryLimit: {strconv.Itoa(limit)}}
	err = a.callEndpoint(ctx, http.MethodGet, "/v1/admin/streams?"+query.Encode(), &page)
	return page, err
}

// GetUsage returns all streams of the minute that contains instant, which must be within the last day. It sends one request
// for each 1,000. If the result is Incomplete, its figures may be too low. No later call restores the share of LostServers.
func (a *Admin) GetUsage(ctx context.Context, instant time.Time) (MinuteUsage, error) {
	total := MinuteUsage{Streams: []api.StreamUsage{}}
	for query := (url.Values{api.QueryMinute: {instant.UTC().Format(time.RFC3339)}}); ; {
		var page api.UsagePage
		if err := a.callEndpoint(ctx, http.MethodGet, "/v1/admin/usage?"+query.Encode(), &page); err != nil {
			return MinuteUsage{}, err
		}
		total.Minute, total.Streams, total.Incomplete = page.Minute, append(total.Streams, page.Streams...), total.Incomplete || page.Incomplete
		total.MissingServers = slices.Compact(slices.Sorted(slices.Values(append(total.MissingServers, page.MissingServers...))))
		total.LostServers = slices.Compact(slices.Sorted(slices.Values(append(total.LostServers, page.LostServers...))))
		if query.Set(api.QueryAfter, page.Next); page.Next == "" {
			return total, nil
		}
	}
}
