package load

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// lookupConnectionInterval is the time between the lookups of one connection: five round trips.
	lookupConnectionInterval = 5 * linksim.ClientRoundTrip
	maxLookupConnections     = 3000
	lookupTimeout            = 2 * time.Second
	// The connections open during lookupConnectTime before the event, which is not about handshakes.
	lookupConnectTime = 5 * time.Second
)

// sendLookups sends this worker's share of a lookups event over persistent connections. Each
// lookup has a scheduled time, from which its latency counts.
func (w *worker) sendLookups(ctx context.Context, event workload.Event) {
	connectionsPerWorker := min(1+int(event.Rate*lookupConnectionInterval.Seconds())/w.plan.BackgroundWorkers.Count, maxLookupConnections)
	connectionCount := connectionsPerWorker * w.plan.BackgroundWorkers.Count
	for connection := w.config.Index; connection < connectionCount; connection += w.plan.BackgroundWorkers.Count {
		w.clients.Go(func() {
			transport := wire.NewTransport(w.newDialer(event.LookupRegion, linksim.ReferenceRateBps))
			defer transport.Close()
			directoryURL := w.directories.GetURLs(event.LookupRegion, connection)[0]
			url := fmt.Sprintf("%s/v1/streams/%s/live?%s=%s", directoryURL,
				w.scenario.Streams[event.Stream].Name, api.QueryRegion, w.scenario.Regions[event.LookupRegion].Name)
			if w.clock.SleepUntil(ctx, plan.SpreadEvenly(connection, event.At-lookupConnectTime, event.At-lookupConnectionInterval)) {
				_, _ = requestStatus(ctx, transport, directoryURL+"/healthz", w.clock.ConvertToTime(event.At)) // The first lookup dials again.
			}
			for index := connection; ; index += connectionCount {
				at := event.At + time.Duration(float64(index)/event.Rate*float64(time.Second))
				if at >= min(event.At+event.Over, w.scenario.Duration) || !w.clock.SleepUntil(ctx, at) {
					return
				}
				if err := sendLookup(ctx, transport, url, w.clock.ConvertToTime(at+lookupTimeout)); err != nil {
					w.meter.recordRetry("lookup", err)
					w.meter.recordLookup(workload.Never)
				} else {
					w.meter.recordLookup(w.clock.GetElapsed() - at)
				}
			}
		})
	}
}

func sendLookup(ctx context.Context, transport *wire.Transport, url string, deadline time.Time) error {
	status, err := requestStatus(ctx, transport, url, deadline)
	if err == nil && status != http.StatusTemporaryRedirect && status != http.StatusServiceUnavailable {
		return fmt.Errorf("lookup has status %d, expected 307 or 503", status)
	}
	return err
}

func requestStatus(ctx context.Context, transport *wire.Transport, url string, deadline time.Time) (int, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return response.StatusCode, err
}
