package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// A viewer gets any of the newest keptEntryListCount lists, so their ages cover 0 to 30 s.
	keptEntryListCount = 3
	entryListInterval  = 30 * time.Second / keptEntryListCount
	siteRetryDelay     = 500 * time.Millisecond
	siteRequestTimeout = 2 * time.Second
)

// entryListCache stands for the caches of a site's pages in one region.
type entryListCache struct {
	mu    sync.Mutex // Guards lists.
	lists []*client.EntryList
}

func (c *entryListCache) addList(list *client.EntryList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lists = append(c.lists[max(len(c.lists)+1-keptEntryListCount, 0):], list)
}

// drawList returns nil if no list has been fetched.
func (c *entryListCache) drawList() *client.EntryList {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.lists) == 0 {
		return nil
	}
	return c.lists[rand.N(len(c.lists))]
}

// refreshEntryLists fetches the entry list of region, first at the start of the initial viewers' ramp.
func (w *worker) refreshEntryLists(ctx context.Context, region int) {
	transport := wire.NewTransport(w.newDialer(region, linksim.ReferenceRateBps))
	defer transport.Close()
	options := client.EntryListOptions{URLs: w.directories.GetURLs(region, w.config.Index), Region: w.scenario.Regions[region].Name, Transport: transport}
	rampStart := w.plan.Timeline.ViewerRampStart
	at := rampStart - siteRetryDelay + rand.N(min(entryListInterval, -rampStart/4))
	// The first interval is random too, so that workers do not fetch in step.
	for interval := rand.N(entryListInterval); at < w.scenario.Duration && w.clock.SleepUntil(ctx, at); {
		list, err := client.FetchEntryList(ctx, options)
		if err != nil {
			w.meter.recordRetry("entry list", err)
			at = w.clock.GetElapsed() + siteRetryDelay
			continue
		}
		w.entryLists[region].addList(list)
		at, interval = at+interval, entryListInterval
	}
}

// announceRaid tells the cluster of event at its notice, through one directory node after another.
func (w *worker) announceRaid(ctx context.Context, event workload.Event) {
	source := &w.scenario.Streams[event.FromStream]
	transport := w.newPooledTransport(source.HomeRegion)
	defer transport.CloseIdleConnections()
	urls := w.directories.GetURLs(source.HomeRegion, event.FromStream)
	at := max(event.At-event.Notice, w.plan.Timeline.ViewerRampStart)
	for attempt := 0; w.clock.SleepUntil(ctx, at); attempt++ {
		url := urls[attempt%len(urls)]
		// The first request opens the connection, whose handshake would otherwise postpone the switch.
		_, err := client.FetchEntryList(ctx, client.EntryListOptions{URLs: []string{url}, Transport: transport})
		if err == nil {
			err = w.sendAnnouncement(ctx, transport, fmt.Sprintf("%s/v1/admin/streams/%s/raid", url, source.Name), event)
		}
		if err == nil {
			return
		}
		if at = w.clock.GetElapsed() + siteRetryDelay; at >= event.At {
			w.meter.recordError("announce raid", err)
			return
		}
		w.meter.recordRetry("announce raid", err)
	}
}

func (w *worker) sendAnnouncement(ctx context.Context, transport http.RoundTripper, url string, event workload.Event) error {
	ctx, cancel := context.WithTimeout(ctx, siteRequestTimeout)
	defer cancel()
	delay := event.At - w.clock.GetElapsed() - linksim.ClientRoundTrip/2 // The delay counts from the request's arrival.
	body := fmt.Sprintf(`{"to": %q, "delay_seconds": %.3f, "spread_seconds": %v}`,
		w.scenario.Streams[event.Stream].Name, max(delay, 0).Seconds(), computeSpreadSeconds(&event))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+w.config.AdminToken)
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted {
		return &client.Problem{Status: response.StatusCode, Detail: "expected status 202"}
	}
	return nil
}
