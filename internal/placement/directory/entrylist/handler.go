// Package entrylist serves the entry list on directory nodes and servers.
package entrylist

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
)

// Handler serves api.RouteEntryList. It builds and encodes the list of each region at most once in
// placement.ReportInterval, whatever the rate of requests.
type Handler struct {
	// OwnRegion replaces a region that is absent or that no member has.
	OwnRegion string
	Roster    cluster.RosterSource
	// ResolveRegion returns the region of a client's address, or "". It may be nil.
	ResolveRegion func(*http.Request) string
	// BuildList returns the entry list of region within a bounded time.
	BuildList func(ctx context.Context, region string) []placement.EntryServer

	builds singleflight.Group
	lists  sync.Map // Region to *encodedList.
}

type encodedList struct {
	body      []byte
	expiresAt time.Time
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	region := request.URL.Query().Get(api.QueryRegion)
	if region == "" && h.ResolveRegion != nil {
		region = h.ResolveRegion(request)
	}
	if _, isKnown := h.Roster.GetRoster().GetCoordinates(region); !isKnown {
		region = h.OwnRegion
	}
	header := writer.Header()
	api.SetPlaybackHeaders(header)
	body, err := h.getBody(request.Context(), region)
	if err != nil {
		api.WriteError(writer, err)
		return
	}
	header.Set("Content-Type", "application/json")
	header.Set("Cache-Control", "no-store") // An HTTP cache would add its age to the time for which a site keeps the list.
	_, _ = writer.Write(body)               // An error means that the client has left.
}

func (h *Handler) getBody(ctx context.Context, region string) ([]byte, error) {
	value, _ := h.lists.Load(region)
	if list, found := value.(*encodedList); found && time.Now().Before(list.expiresAt) {
		return list.body, nil
	}
	value, err, _ := h.builds.Do(region, func() (any, error) {
		body, err := json.Marshal(h.describeServers(h.BuildList(context.WithoutCancel(ctx), region)))
		if err == nil {
			h.lists.Store(region, &encodedList{body, time.Now().Add(placement.ReportInterval)})
		}
		return body, err
	})
	body, _ := value.([]byte)
	return body, err
}

func (h *Handler) describeServers(entries []placement.EntryServer) api.EntryList {
	list, roster := api.EntryList{Servers: []api.EntryServer{}}, h.Roster.GetRoster()
	for _, entry := range entries {
		if member, found := roster.GetMember(entry.ID); found {
			list.Servers = append(list.Servers, api.EntryServer{URL: member.PublicURL, Region: member.Region, Weight: entry.Weight})
		}
	}
	return list
}
