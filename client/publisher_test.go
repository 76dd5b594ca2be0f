package client

import (
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func acknowledgeUpload(request *http.Request) (*http.Response, error) {
	return buildResponse(func(writer http.ResponseWriter) {
		if request.Method == http.MethodDelete {
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		writer.WriteHeader(http.StatusCreated)
		_, _ = io.WriteString(writer, `{"number": 17, "upload_urls": ["http://owner", "http://backup"]}`)
	})
}

// startPublisher returns a Publisher whose index 0 was acknowledged through a directory.
func startPublisher(t *testing.T, owner fakeNode) (*Publisher, *fakeTransport) {
	t.Helper()
	transport := &fakeTransport{nodes: map[string]fakeNode{"d": acknowledgeUpload, "owner": owner, "backup": acknowledgeUpload}}
	publisher, err := NewPublisher(PublisherOptions{
		URLs: buildBaseURLs("stopped", "d"), Stream: "chess", Key: "secret", BitrateBps: 6000, Transport: transport,
	})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := publishSegment(t, publisher); err != nil {
		t.Fatal(err)
	}
	transport.requests = nil
	return publisher, transport
}

func publishSegment(t *testing.T, publisher *Publisher) (time.Duration, error) {
	t.Helper()
	startedAt := time.Now()
	number, err := publisher.PublishSegment(t.Context(), Segment{Body: []byte("body"), Duration: 1500 * time.Millisecond, ContentType: "video/mp2t"})
	if err == nil && number != 17 {
		t.Errorf("number = %d, expected 17", number)
	}
	return time.Since(startedAt), err
}

func listAttempts(transport *fakeTransport) []string {
	var attempts []string
	for _, request := range transport.requests {
		attempts = append(attempts, request.URL.Host+" "+path.Base(request.URL.Path))
	}
	return attempts
}

func TestPublisherSendsHeadersAndEndsBroadcast(t *testing.T) {
	publisher, transport := startPublisher(t, acknowledgeUpload)
	if _, err := publishSegment(t, publisher); err != nil {
		t.Fatal(err)
	}
	if err := publisher.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	broadcastURL := "http://owner/v1/streams/chess/broadcasts/" + publisher.GetBroadcastID()
	expectURLs(t, transport, broadcastURL+"/segments/1", broadcastURL)
	for name, expected := range map[string]string{
		"Authorization": "Bearer secret", api.HeaderDuration: "1.5", api.HeaderBitrate: "6000", "Content-Type": "video/mp2t",
	} {
		if actual := transport.requests[0].Header.Get(name); actual != expected {
			t.Errorf("%s = %q, expected %q", name, actual, expected)
		}
	}
}

func TestPublisherHandlesResponses(t *testing.T) {
	rejectOnce := func(status int, problemType api.ProblemType, retryAfter time.Duration) fakeNode {
		return newSequenceNode(newRejectingNode(status, problemType, retryAfter), acknowledgeUpload)
	}
	uploadSlowly := func(request *http.Request) (*http.Response, error) {
		for range request.ContentLength {
			_, _ = io.CopyN(io.Discard, request.Body, 1)
			time.Sleep(900 * time.Millisecond)
		}
		return acknowledgeUpload(request)
	}
	for name, testCase := range map[string]struct {
		owner          fakeNode
		attempts       []string
		elapsed        time.Duration
		isNewBroadcast bool
	}{
		"killed owner":     {owner: nil, attempts: []string{"owner 1", "backup 1"}},
		"paused owner":     {owner: hangRequest, attempts: []string{"owner 1", "backup 1"}, elapsed: maxUploadHedgeDelay * 15 / 16},
		"slow uplink":      {owner: uploadSlowly, attempts: []string{"owner 1"}, elapsed: 3600 * time.Millisecond},
		"unknown outcome":  {owner: rejectOnce(503, api.ProblemUnavailable, time.Second), attempts: []string{"owner 1", "backup 1"}},
		"rate exceeded":    {owner: rejectOnce(429, api.ProblemRateExceeded, 2*time.Second), attempts: []string{"owner 1", "owner 1"}, elapsed: 2 * time.Second},
		"stream busy":      {owner: rejectOnce(409, api.ProblemStreamBusy, 3*time.Second), attempts: []string{"owner 1", "owner 1"}, elapsed: 3 * time.Second},
		"index passed":     {owner: rejectOnce(409, api.ProblemIndexPassed, 0), attempts: []string{"owner 1", "owner 2"}},
		"content conflict": {owner: rejectOnce(409, api.ProblemContentConflict, 0), attempts: []string{"owner 1", "owner 2"}},
		"broadcast ended":  {owner: rejectOnce(409, api.ProblemBroadcastEnded, 0), attempts: []string{"owner 1", "owner 0"}, isNewBroadcast: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				publisher, transport := startPublisher(t, testCase.owner)
				broadcastID := publisher.GetBroadcastID()
				if elapsed, err := publishSegment(t, publisher); err != nil || elapsed != testCase.elapsed {
					t.Errorf("PublishSegment = %v after %v, expected success after %v", err, elapsed, testCase.elapsed)
				}
				if actual := listAttempts(transport); !slices.Equal(actual, testCase.attempts) {
					t.Errorf("attempts = %q, expected %q", actual, testCase.attempts)
				}
				if actual := publisher.GetBroadcastID() != broadcastID; actual != testCase.isNewBroadcast {
					t.Errorf("new broadcast = %v, expected %v", actual, testCase.isNewBroadcast)
				}
			})
		})
	}
}

func TestHedgeDelayFollowsTheAcknowledgementTime(t *testing.T) {
	for wait, expected := range map[time.Duration]time.Duration{0: minUploadHedgeDelay, 300 * time.Millisecond: 600 * time.Millisecond, 700 * time.Millisecond: maxUploadHedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			publisher, transport := startPublisher(t, func(request *http.Request) (*http.Response, error) {
				time.Sleep(wait)
				return acknowledgeUpload(request)
			})
			for range 15 {
				_, _ = publishSegment(t, publisher)
			}
			transport.setNode("owner", hangRequest)
			if actual, err := publishSegment(t, publisher); err != nil || actual != expected || len(transport.requests) != 17 {
				t.Errorf("hedge after acknowledgements in %v = %v after %v and %d requests, expected success after %v and 17", wait, err, actual, len(transport.requests), expected)
			}
		})
	}
}

func TestPublisherNeverRepeatsASegmentOfAnInterruptedBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, newRejectingNode(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted, time.Second))
		broadcastID := publisher.GetBroadcastID()
		if elapsed, err := publishSegment(t, publisher); !errors.Is(err, ErrSegmentDropped) || elapsed != 0 {
			t.Fatalf("PublishSegment = %v after %v, expected ErrSegmentDropped at once", err, elapsed)
		}
		transport.setNode("owner", acknowledgeUpload)
		_, err := publishSegment(t, publisher)
		if expected := []string{"owner 1", "owner 0"}; err != nil || !slices.Equal(listAttempts(transport), expected) || publisher.GetBroadcastID() == broadcastID {
			t.Errorf("PublishSegment = %v with attempts %q, expected success with %q in a new broadcast", err, listAttempts(transport), expected)
		}
	})
}

func TestPublisherReturnsPermanentRejection(t *testing.T) {
	publisher, transport := startPublisher(t, newRejectingNode(http.StatusUnauthorized, api.ProblemUnauthorized, 0))
	_, err := publishSegment(t, publisher)
	if problem, isProblem := errors.AsType[*Problem](err); !isProblem || problem.Status != http.StatusUnauthorized || len(transport.requests) != 1 {
		t.Errorf("PublishSegment = %v after %d requests, expected a 401 Problem after 1", err, len(transport.requests))
	}
}

func TestPublisherDropsSegmentAtBacklogLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, hangRequest)
		transport.setNode("backup", nil)
		transport.setNode("d", newRejectingNode(http.StatusServiceUnavailable, api.ProblemUnavailable, time.Second))
		if elapsed, err := publishSegment(t, publisher); !errors.Is(err, ErrSegmentDropped) || elapsed != DefaultMaxBacklog {
			t.Fatalf("PublishSegment = %v after %v, expected ErrSegmentDropped after %v", err, elapsed, DefaultMaxBacklog)
		}
		if requestCount := len(transport.requests); requestCount > 45 {
			t.Errorf("%d requests in %v, expected at most 45", requestCount, DefaultMaxBacklog)
		}
		transport.requests = nil
		transport.setNode("owner", acknowledgeUpload)
		if _, err := publishSegment(t, publisher); err != nil || !slices.Equal(listAttempts(transport), []string{"owner 2"}) {
			t.Errorf("PublishSegment = %v with attempts %q, expected success with index 2", err, listAttempts(transport))
		}
	})
}

func TestConstructorsRejectInvalidOptions(t *testing.T) {
	for name, options := range map[string]PublisherOptions{
		"no URL":           {Stream: "a", Key: "k"},
		"URL with path":    {URLs: []string{"http://a/b"}, Stream: "a", Key: "k"},
		"URL scheme":       {URLs: []string{"a:80"}, Stream: "a", Key: "k"},
		"stream name":      {URLs: []string{"http://a"}, Stream: "a/b", Key: "k"},
		"key with newline": {URLs: []string{"http://a"}, Stream: "a", Key: "k\n"},
	} {
		if _, err := NewPublisher(options); err == nil {
			t.Errorf("%s: NewPublisher succeeded, expected an error", name)
		}
	}
}

func TestAdminFailsOverToNextDirectory(t *testing.T) {
	transport := &fakeTransport{nodes: map[string]fakeNode{"d": func(request *http.Request) (*http.Response, error) {
		return buildResponse(func(writer http.ResponseWriter) {
			_, _ = io.WriteString(writer, `{"key": "`+request.Method+" "+api.GetBearerToken(request.Header)+`"}`)
		})
	}}}
	admin, err := NewAdmin(AdminOptions{DirectoryURLs: buildBaseURLs("stopped", "d"), Token: "token", Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	if key, err := admin.RotateKey(t.Context(), "chess"); err != nil || key != "POST token" {
		t.Errorf(`RotateKey = %q, %v; expected "POST token"`, key, err)
	}
}
