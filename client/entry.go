package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/timeouts"
)

// entryListHedgeDelay lets a call with a short timeout pass a silent node, which no later call would remember.
const entryListHedgeDelay = 500 * time.Millisecond

type (
	// EntryList has the servers at which the viewers of one region join any stream. It has the JSON
	// form of GET /v1/entry, so a site can pass it on.
	EntryList = api.EntryList
	// EntryServer is one server of an EntryList.
	EntryServer = api.EntryServer
)

// EntryListOptions configures FetchEntryList.
type EntryListOptions struct {
	// URLs are base URLs of any nodes, in order of preference.
	URLs []string
	// Region overrides the region that the cluster derives from the caller's address.
	Region string
	// Transport defaults to a clone of http.DefaultTransport that tries each address of a host name.
	Transport http.RoundTripper
}

// FetchEntryList asks the nodes in order until one gives a final response, and waits at most 0.5 s
// before it asks the next too. The list is good for any number of viewers during the next 30 s.
func FetchEntryList(ctx context.Context, options EntryListOptions) (*EntryList, error) {
	if err := validateBaseURLs(options.URLs); err != nil {
		return nil, err
	}
	caller := documentCaller{nodeList: &nodeList{baseURLs: options.URLs, transport: selectTransport(options.Transport)}, timeout: timeouts.SilenceTimeout}
	defer closeDefaultTransport(caller.transport)
	path := api.PathEntryList
	if options.Region != "" {
		path += "?" + url.Values{api.QueryRegion: {options.Region}}.Encode()
	}
	list, err := raceDocument[EntryList](ctx, caller, path, entryListHedgeDelay)
	if err != nil {
		return nil, err
	}
	return &list, nil
}

// origin identifies a node.
type origin struct{ scheme, host string }

func getOrigin(target *url.URL) origin { return origin{target.Scheme, target.Host} }

// parseOrigin is textual because a process may create millions of viewers.
func parseOrigin(baseURL string) (origin, error) {
	scheme, remainder, _ := strings.Cut(baseURL, "://")
	host := strings.TrimSuffix(remainder, "/")
	if (scheme != "http" && scheme != "https") || host == "" || strings.ContainsAny(host, "/?#@ ") {
		return origin{}, fmt.Errorf("cluster URL %q is invalid, expected http://host[:port] or https://host[:port]", baseURL)
	}
	return origin{scheme, host}, nil
}

func parseOrigins(baseURLs []string) (origins []origin, err error) {
	if len(baseURLs) == 0 {
		return nil, errors.New("no cluster URL is given, expected at least one")
	}
	origins = make([]origin, len(baseURLs))
	for index, baseURL := range baseURLs {
		if origins[index], err = parseOrigin(baseURL); err != nil {
			return nil, err
		}
	}
	return origins, nil
}

// parseStandbys returns the valid URLs of an api.HeaderStandby.
func parseStandbys(value string) (standbys []origin) {
	for baseURL := range strings.SplitSeq(value, ",") {
		if standby, err := parseOrigin(strings.TrimSpace(baseURL)); err == nil {
			standbys = append(standbys, standby)
		}
	}
	return standbys
}

// listCandidates draws servers from list, which may be nil, and appends the directory nodes.
func listCandidates(list *EntryList, directoryURLs []string) ([]origin, error) {
	var entryURLs []string
	if list != nil {
		for _, server := range list.Servers {
			if server.Weight <= 0 {
				return nil, fmt.Errorf("entry server %q has weight %d, expected a positive one", server.URL, server.Weight)
			}
		}
		for _, index := range retry.DrawEntries(list.Servers, rand.New(rand.NewPCG(rand.Uint64(), 0))) {
			entryURLs = append(entryURLs, list.Servers[index].URL)
		}
	}
	return parseOrigins(retry.ListCandidates(entryURLs, directoryURLs))
}
