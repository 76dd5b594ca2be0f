package directory

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"path"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// announcementDelay is below the time for which a server waits for a file whose request has not begun.
	announcementDelay = 500 * time.Millisecond
	// A file is forwarded in up to maxForwardRounds, which cover the restart of all servers at the end of a restore.
	maxForwardRounds  = 60
	forwardRoundDelay = 250 * time.Millisecond
	// maxPartitionedTime covers the reports that a resumed node waits for.
	maxPartitionedTime = 5 * time.Second
)

// forwardHLSFile reads and forwards a request of api.RouteHLSIngest. It returns an error only if it has written nothing.
// The encoder repeats no request, and the server cannot order the files unless it knows of those that are arriving.
func (f *forwarder) forwardHLSFile(writer *refusableWriter, request *http.Request, stream string) error {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	announcementPath := path.Join("/ingest", stream, request.PathValue("key"), request.PathValue("run"), request.PathValue("file"), "arriving")
	announcement := time.AfterFunc(announcementDelay, func() { f.announceFile(ctx, stream, announcementPath) })
	defer announcement.Stop()
	if request.PathValue("run") == "" { // The server refuses the file.
		announcement.Stop()
	}
	return f.bodies.UseBody(writer, request, stream, request.PathValue("key"), func(body []byte) error {
		announcement.Stop()
		receivedAt := time.Now()
		for round := 1; ; round++ {
			f := f.getLatestForwarder()
			// A proxy tries another node after a 502, so a media file is refused only before any server can have a copy.
			// A section is also held: the other nodes may be partitioned too, and no file is saved without it.
			if request.Header.Get("X-Forwarded-For") != "" && !writer.isRefused && f.getPartitionedTime() > maxPartitionedTime {
				refusal := api.NewProblem(http.StatusBadGateway, api.ProblemUnavailable, "%v", errPartitioned)
				if api.MayBeInitializationSection(request) {
					writer.refuseEarly(refusal)
				} else if round == 1 {
					return refusal
				}
			}
			f.waitForUsualServer(ctx, stream)
			err := f.forwardRequest(writer, request, stream, body)
			isLastRound := round >= maxForwardRounds && !api.MayBeInitializationSection(request)
			if err == nil || isLastRound || !timing.SleepFor(ctx, forwardRoundDelay) || time.Since(receivedAt) > api.InitializationSectionTimeout {
				return err
			}
		}
	})
}

// getLatestForwarder returns f, or the forwarder that has replaced it after a restore of etcd.
func (f *forwarder) getLatestForwarder() *forwarder {
	if f.options.Latest == nil {
		return f
	}
	return cmp.Or(f.options.Latest.Load(), f.Service).forwarder
}

// announceFile keeps a request of api.RouteHLSAnnouncement open at the stream's server until ctx ends.
func (f *forwarder) announceFile(ctx context.Context, stream, requestPath string) {
	servers := f.listServers(stream, true)
	if len(servers) == 0 {
		return
	}
	body, bodyWriter := io.Pipe()
	context.AfterFunc(ctx, func() { bodyWriter.Close() })
	request := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Scheme: "http", Host: string(servers[0]), Path: requestPath},
		Header: http.Header{}, Body: body, ContentLength: -1,
	}
	// Without the announcement, later files only wait for a shorter time.
	if response, err := f.transport.RoundTrip(request.WithContext(ctx)); err == nil {
		response.Body.Close()
	}
}
