package traffic

import (
	"cmp"
	"context"
	"crypto/hmac"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	// restrictedStreamCount streams change their access at any time.
	restrictedStreamCount = 3
	// restrictedBitrateBps keeps the slots of the probes small beside those of the audience.
	restrictedBitrateBps = 16_000
	// probeTimeout exceeds the time for which a server holds a request.
	probeTimeout = 7 * time.Second
	// The probes of a stream slow down once its last admin call is confirmed, and continue to the end of the run.
	probeInterval, retiredProbeInterval = 100 * time.Millisecond, time.Second
	sweepInterval                       = 2 * time.Second
	// maxLearnedURLCount bounds the URLs from responses that later probes draw from.
	maxLearnedURLCount = 12
)

var (
	quotedURIPattern = regexp.MustCompile(`URI="([^"]+)"`)
	numberPattern    = regexp.MustCompile(`^.*\d+(\.ts)$|^\d+$`)
)

// restrictedStream is a stream in parts and renditions that becomes private and public, and loses its key.
type restrictedStream struct {
	*Load
	name, key  string
	signatures map[history.Credential]string

	mu sync.Mutex // Guards the fields below.
	// learnedURLs has the latest URLs of Location, Link and playlists, with any valid signature.
	learnedURLs               []string
	firstNumber, newestNumber uint64
}

// signPlayback follows docs/integrate/private-streams.md.
func (l *Load) signPlayback(stream string, validFor time.Duration) string {
	expiry := time.Now().Add(validFor).Unix()
	mac := hmac.New(sha256.New, []byte(l.cluster.PlaybackSecret))
	fmt.Fprintf(mac, "%s:%d", stream, expiry)
	return fmt.Sprintf("%d-%x", expiry, mac.Sum(nil))
}

// runRestrictedStreams takes one new stream after another through its admin calls.
func (l *Load) runRestrictedStreams(ctx context.Context, name string) {
	random := l.newRandom(name)
	for WaitForDuration(ctx, drawDuration(random, 5*time.Second)) {
		s := &restrictedStream{Load: l, name: name + "-" + strconv.FormatInt(time.Now().UnixMilli(), 36)}
		var err error
		if s.key, err = l.cluster.RotateKey(ctx, s.name); err != nil {
			continue
		}
		s.signatures = map[history.Credential]string{
			history.CredentialValid: l.signPlayback(s.name, time.Hour), history.CredentialExpired: l.signPlayback(s.name, -time.Minute),
			history.CredentialForeign: l.signPlayback("another", time.Hour),
		}
		s.runLifeCycle(ctx, random)
	}
}

func (s *restrictedStream) runLifeCycle(ctx context.Context, random *rand.Rand) {
	activeContext, retireStream := context.WithCancel(ctx)
	defer retireStream()
	s.startEncoder(activeContext)
	s.clients.Go(func() { s.followLinks(activeContext) })
	s.clients.Go(func() { s.fetchAtEveryServer(activeContext) })
	s.clients.Go(func() {
		for WaitForDuration(activeContext, probeInterval) || WaitForDuration(ctx, retiredProbeInterval) {
			s.requests.Go(func() { s.sendRandomProbe(ctx) })
		}
	})
	for _, route := range drawElement(random, [][]string{
		{history.RoutePrivate, history.RoutePublic, history.RoutePrivate, history.RouteNewKey},
		{history.RoutePrivate, history.RouteTakedown},
		{history.RouteTakedown},
	}) {
		WaitForDuration(ctx, 9*time.Second+drawDuration(random, 9*time.Second))
		for ctx.Err() == nil && !s.sendAdminCall(ctx, route) {
			WaitForDuration(ctx, time.Second/2)
		}
	}
	s.clients.Go(func() {
		for WaitForDuration(ctx, rand.N(4*retiredProbeInterval)) {
			s.requests.Go(func() {
				url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/probe-%d/segments/0", s.drawNodeURL(), s.name, rand.Uint32())
				s.sendStreamRequest(ctx, history.AccessEvent{Route: history.RouteUpload}, http.MethodPut, url, s.key, "segment")
			})
		}
	})
	WaitForDuration(ctx, 12*time.Second)
}

func (s *restrictedStream) drawNodeURL() string { return s.nodeURLs[rand.IntN(len(s.nodeURLs))] }

// startEncoder publishes with the first key until ctx ends, and records each acknowledged part as a probe.
func (s *restrictedStream) startEncoder(ctx context.Context) {
	renditions := []client.Rendition{{Name: "high", BitrateBps: restrictedBitrateBps}, {Name: "low", BitrateBps: restrictedBitrateBps / 2}}
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: s.orderDirectoryURLs(""), Stream: s.name, Key: s.key, Renditions: renditions, Transport: s.transport,
	})
	for _, rendition := range renditions {
		var uploader partUploader
		if err == nil {
			uploader, err = publisher.SelectRendition(rendition.Name)
		}
		if err != nil {
			panic(fmt.Sprintf("create the publisher of %s: %v", s.name, err))
		}
		parts := make(chan client.Part)
		s.clients.Go(func() {
			defer close(parts)
			for position := 0; WaitForDuration(ctx, partDuration); position++ {
				content := client.Segment{Body: []byte(cryptorand.Text()), Duration: partDuration, ContentType: "video/mp2t", CompletedAt: time.Now(), Index: uint64(position / 4)}
				select {
				case parts <- client.Part{Segment: content, IsLast: position%4 == 3}:
				case <-ctx.Done():
				}
			}
		})
		s.clients.Go(func() { _ = uploader.PublishParts(ctx, parts, s.recordSave) }) // The revocation of the key ends it.
	}
}

func (s *restrictedStream) recordSave(result client.PartResult) {
	if result.Err != nil {
		return
	}
	s.mu.Lock()
	s.firstNumber, s.newestNumber = cmp.Or(s.firstNumber, result.Number), result.Number
	s.mu.Unlock()
	s.accessEvents.addEvent(history.AccessEvent{Route: history.RouteUpload, Exchange: history.Exchange{
		Kind: history.KindProbe, Stream: s.name, UsesGoClient: true, Status: http.StatusCreated, Number: result.Number,
		StartedAt: result.Part.CompletedAt.Sub(s.startTime), FinishedAt: s.getOffset(),
	}})
}

// sendAdminCall makes one attempt at a random directory node, and reports whether that confirms the change.
func (s *restrictedStream) sendAdminCall(ctx context.Context, route string) bool {
	method, suffix, body := http.MethodPut, "/access", fmt.Sprintf(`{"private": %t}`, route == history.RoutePrivate)
	switch route {
	case history.RouteNewKey:
		method, suffix, body = http.MethodPost, "/key", ""
	case history.RouteTakedown:
		method, suffix, body = http.MethodDelete, "", ""
	}
	call := history.AccessEvent{Route: route, Exchange: history.Exchange{Kind: history.KindAdminCall}}
	url := s.orderDirectoryURLs("")[0] + "/v1/admin/streams/" + s.name + suffix
	result := s.sendStreamRequest(ctx, call, method, url, s.cluster.AdminToken, body)
	var problem struct{ Version string }
	if route == history.RoutePublic && result.Status == http.StatusPreconditionRequired && json.Unmarshal(result.body, &problem) == nil {
		call.Stream = s.name
		result = s.sendVersionedRequest(ctx, call, method, url, s.cluster.AdminToken, problem.Version, body)
	}
	return result.Status/100 == 2 && result.Error == ""
}

// followLinks is a viewer of parts without a signature. It keeps its slot, and repeats a refused request.
func (s *restrictedStream) followLinks(ctx context.Context) {
	url := s.drawNodeURL() + "/v1/streams/" + s.name + "/live?parts=1"
	for ctx.Err() == nil {
		result := s.sendStreamRequest(ctx, history.AccessEvent{Route: "live", Credential: history.CredentialNone}, http.MethodGet, url, "", "")
		if result.Error == "" && result.Status < http.StatusBadRequest {
			url = result.nextURL
		} else if WaitForDuration(ctx, time.Second/2); result.Status != http.StatusForbidden {
			url = s.drawNodeURL() + strings.TrimPrefix(url, s.cluster.FindNode(url).URL)
		}
	}
}

// fetchAtEveryServer requests the first segment without a signature. A holder that is cut off has that one.
func (s *restrictedStream) fetchAtEveryServer(ctx context.Context) {
	for WaitForDuration(ctx, sweepInterval) {
		s.mu.Lock()
		segmentPath := fmt.Sprint("/v1/streams/", s.name, "/segments/", s.firstNumber)
		s.mu.Unlock()
		for _, server := range s.cluster.ListNodes(deployment.RoleServer) {
			s.requests.Go(func() {
				s.sendStreamRequest(ctx, history.AccessEvent{Route: "N", Credential: history.CredentialNone}, http.MethodGet, server.URL+segmentPath, "", "")
			})
		}
	}
}

// drawURL returns a documented URL at a random node, or a learned one. Either may have the valid signature.
func (s *restrictedStream) drawURL() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.learnedURLs) > 0 && rand.IntN(2) == 0 {
		return s.learnedURLs[rand.IntN(len(s.learnedURLs))]
	}
	api, hls := "/v1/streams/"+s.name, "/hls/"+s.name
	segment := fmt.Sprint(api, "/segments/", max(s.newestNumber, 2)-1)
	paths := []string{
		api + "/live?", api + "/live?max_stale=2.5&", api + "/segments?", segment + "?", segment + "/parts/0?", hls + "/index.m3u8?",
		hls + "/low-latency.m3u8?", hls + "/rewind.m3u8?", hls + "/clip.m3u8?start=" + s.startTime.UTC().Format(time.RFC3339) + "&",
	}
	return s.drawNodeURL() + paths[rand.IntN(len(paths))] + []string{"", "rendition=low&"}[rand.IntN(2)] + "signature=" + s.signatures[history.CredentialValid]
}

// sendRandomProbe requests a URL with a random credential, and follows its redirects.
func (s *restrictedStream) sendRandomProbe(ctx context.Context) {
	credentials := []history.Credential{history.CredentialNone, history.CredentialValid, history.CredentialValid, history.CredentialExpired, history.CredentialForeign}
	url, credential, validSignature := s.drawURL(), credentials[rand.IntN(len(credentials))], s.signatures[history.CredentialValid]
	if !strings.Contains(url, validSignature) {
		credential = history.CredentialNone
	} else if credential == history.CredentialNone {
		url = strings.NewReplacer("signature="+validSignature, "", "~"+validSignature, "").Replace(url)
	} else {
		url = strings.ReplaceAll(url, validSignature, s.signatures[credential])
	}
	for range 4 {
		urlPath, _, _ := strings.Cut(url, "?")
		probe := history.AccessEvent{Route: numberPattern.ReplaceAllString(path.Base(urlPath), "N$1"), Credential: credential}
		result := s.sendStreamRequest(ctx, probe, http.MethodGet, url, "", "")
		if result.Status/100 != 3 {
			if result.HasStatus(http.StatusOK) && (credential == history.CredentialNone || credential == history.CredentialValid) {
				s.learnURL(url, result)
			}
			return
		}
		url = result.nextURL
	}
}

// learnURL keeps the Link of a response, or a random URI of its playlist.
func (s *restrictedStream) learnURL(url string, result *response) {
	learned, text := result.nextURL, string(result.body)
	if strings.HasPrefix(text, "#EXTM3U") {
		uris := listURIs(text)
		for _, match := range quotedURIPattern.FindAllStringSubmatch(text, -1) {
			uris = append(uris, match[1])
		}
		if len(uris) > 0 {
			learned = resolveReference(url, uris[rand.IntN(len(uris))])
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if learned != "" {
		s.learnedURLs = append(s.learnedURLs[max(0, len(s.learnedURLs)-maxLearnedURLCount):], learned)
	}
}

func (s *restrictedStream) sendStreamRequest(ctx context.Context, event history.AccessEvent, method, url, bearer, body string) *response {
	event.Stream = s.name
	return s.sendAccessRequest(ctx, event, method, url, bearer, body)
}

// sendAccessRequest completes event with one exchange. A request that times out closes its connection.
func (l *Load) sendAccessRequest(ctx context.Context, event history.AccessEvent, method, url, bearer, body string) *response {
	return l.sendVersionedRequest(ctx, event, method, url, bearer, "", body)
}

// sendVersionedRequest is sendAccessRequest with the header Bitlark-If-Version, unless version is "".
func (l *Load) sendVersionedRequest(ctx context.Context, event history.AccessEvent, method, url, bearer, version, body string) *response {
	clientContext, timeout := ctx, fetchTimeout
	if event.Kind == "" {
		event.Kind, timeout = history.KindProbe, probeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	event.Node, event.Client, event.StartedAt = l.cluster.FindNodeID(url), event.Route, l.getOffset()
	result := &response{Exchange: &event.Exchange}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err == nil && event.Node == "" {
		err = errOutsideCluster
	}
	var received *http.Response
	if err == nil {
		if bearer != "" {
			request.Header.Set("Authorization", "Bearer "+bearer)
		}
		if version != "" {
			request.Header.Set("Bitlark-If-Version", version)
		}
		received, err = l.transport.RoundTrip(request)
	}
	if err == nil {
		defer received.Body.Close()
		event.HeadersAt = l.getOffset()
		parseHeaders(result, received)
		for buffer := make([]byte, 4<<10); err == nil; {
			var byteCount int
			if byteCount, err = received.Body.Read(buffer); byteCount > 0 {
				result.body, event.LastByteAt = append(result.body, buffer[:byteCount]...), l.getOffset()
			}
		}
		if event.Status >= http.StatusBadRequest {
			parseBody(result)
		}
	}
	if event.FinishedAt = l.getOffset(); !errors.Is(err, io.EOF) {
		event.Error, event.Canceled = err.Error(), clientContext.Err() != nil
	}
	l.accessEvents.addEvent(event)
	return result
}
