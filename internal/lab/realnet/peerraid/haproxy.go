package peerraid

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/timing"
)

const originPort = 8000

const nginxTemplate = `daemon off;
master_process off;
pid %[1]s/pid;
error_log stderr;
events { worker_connections 8192; }
http {
	access_log off;
	sendfile on;
	keepalive_requests 100000;
	client_body_temp_path %[1]s/body;
	proxy_temp_path %[1]s/temporary;
	proxy_cache_path %[1]s/cache keys_zone=segments:10m use_temp_path=off;
	upstream origin { server %[2]s; keepalive 32; }
	server {
		listen %[3]d backlog=4096;
		location = /healthz { return 200; }
		location / {
			proxy_pass http://origin;
			proxy_http_version 1.1;
			proxy_set_header Connection "";
			proxy_cache segments;
			proxy_cache_valid 200 5m;
			proxy_cache_lock %[4]s;
		}
	}
}
`

const haproxyTemplate = `global
	maxconn 4000
	nbthread 4
	tune.bufsize 131072
defaults
	mode http
	timeout connect 5s
	timeout client 30s
	timeout server 30s
listen live
	bind :%s
	monitor-uri /healthz
	http-reuse always
	balance uri depth 1
	hash-type consistent sdbm avalanche
	hash-balance-factor %d
`

// HAProxy runs HAProxy on the front host, which hashes the stream name with bounded loads onto an
// nginx cache on each shaped host.
//
// The setup favors this stack. HAProxy relays every byte, but its link and the origin's are
// unlimited. Viewers compute the newest number from the clock, as with a DASH segment template, so
// a join is one connection and one request.
type HAProxy struct {
	// BalanceFactor is hash-balance-factor, above 100.
	BalanceFactor int
	// CacheLock coalesces concurrent misses. nginx makes the waiting requests poll every 500 ms.
	CacheLock bool
	// MaxPollDelay puts viewers out of step: each asks for new segments a constant, random part of
	// it after their completion. For stock players it is the segment duration.
	MaxPollDelay time.Duration
}

func (h HAProxy) startStack(ctx context.Context, run *run) error {
	binding := strconv.Itoa(httpPort)
	if run.UsesTLS() {
		binding += " ssl crt " + run.getCertificatePath(run.front)
	}
	haproxyConfig := fmt.Sprintf(haproxyTemplate, binding, h.BalanceFactor)
	cacheLock := map[bool]string{true: "on", false: "off"}[h.CacheLock]
	for index, host := range run.servers {
		name := fmt.Sprintf("nginx-%d", index)
		directory := filepath.Join(run.directory, name)
		if err := os.Mkdir(directory, 0o700); err != nil {
			return err
		}
		path, err := run.writeFile(name+".conf",
			fmt.Sprintf(nginxTemplate, directory, run.front.FormatAddress(originPort), httpPort, cacheLock))
		if err != nil {
			return err
		}
		if err := run.startProcess(host, name, "nginx", "-e", "stderr", "-c", path); err != nil {
			return err
		}
		haproxyConfig += fmt.Sprintf("\tserver %s %s\n", name, host.FormatAddress(httpPort))
	}
	path, err := run.writeFile("haproxy.cfg", haproxyConfig)
	if err != nil {
		return err
	}
	if err := run.startProcess(run.front, "haproxy", "haproxy", "-db", "-f", path); err != nil {
		return err
	}
	if err := startOrigin(ctx, run); err != nil {
		return err
	}
	return run.waitUntilHealthy(ctx, run.front)
}

// startOrigin serves /{stream}/{index} until ctx ends.
func startOrigin(ctx context.Context, run *run) error {
	listener, err := run.front.Listen(run.front.FormatAddress(originPort))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var stream, index int
		if _, err := fmt.Sscanf(request.URL.Path, "/%d/%d", &stream, &index); err != nil {
			http.NotFound(writer, request)
			return
		}
		writer.Header().Set("Content-Length", strconv.Itoa(run.SegmentBytes))
		_, _ = writer.Write(run.generateBody(stream, index))
	})}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() { _ = server.Serve(listener) }() // A failure shows as a failed fetch.
	return nil
}

// refreshEntries has no work, because every viewer enters at HAProxy.
func (HAProxy) refreshEntries(context.Context, *run) error { return nil }

// publishStream has no work, because the origin generates each segment on request.
func (HAProxy) publishStream(ctx context.Context, _ *run, _ int) error {
	<-ctx.Done()
	return ctx.Err()
}

func (h HAProxy) watchStream(ctx context.Context, run *run, stream int, transport http.RoundTripper, deliver func([]byte) error) error {
	newestIndex := int(time.Since(run.getSegmentTime(stream, 0)) / segmentDuration)
	pollDelay := rand.N(h.MaxPollDelay + 1)
	for index := newestIndex; index == newestIndex || timing.SleepFor(ctx, time.Until(run.getSegmentTime(stream, index))+pollDelay); index++ {
		body, err := realnet.FetchBody(ctx, transport, fmt.Sprintf("%s/%d/%d", run.formatHostURL(run.front), stream, index))
		if err != nil {
			return err
		}
		if err := deliver(body); err != nil {
			return err
		}
	}
	return ctx.Err()
}
