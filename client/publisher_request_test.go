package client

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// newSlowUploadNode reads one byte in each byteTime, and acknowledges responseTime after the last.
func newSlowUploadNode(byteTime, responseTime time.Duration) fakeNode {
	return func(request *http.Request) (*http.Response, error) {
		for range request.ContentLength {
			if !timing.SleepFor(request.Context(), byteTime) {
				return nil, request.Context().Err()
			}
			_, _ = io.CopyN(io.Discard, request.Body, 1)
		}
		if !timing.SleepFor(request.Context(), responseTime) {
			return nil, request.Context().Err()
		}
		return acknowledgeUpload(request)
	}
}

func TestUploadInProgressIsNeverAbandoned(t *testing.T) {
	for name, testCase := range map[string]struct {
		node            fakeNode
		age, elapsed    time.Duration
		maxRequestCount int
	}{
		"body that outlasts the backlog limit": {newSlowUploadNode(100*time.Millisecond, 0), 14 * time.Second, 10 * time.Second, 1},
		"body in the buffer of a proxy":        {newSlowUploadNode(0, 8*time.Second), 0, 8 * time.Second, 3},
		"CPU shortage":                         {newSlowUploadNode(0, 14*time.Second), 0, 14 * time.Second, 4},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				publisher, transport := startPublisher(t, nil)
				var inFlightCount atomic.Int32
				for _, host := range []string{"owner", "backup", "stopped", "d"} {
					transport.setNode(host, func(request *http.Request) (*http.Response, error) {
						time.Sleep(time.Nanosecond) // An aborted attempt returns first.
						defer inFlightCount.Add(-1)
						if count := inFlightCount.Add(1); count > 2 {
							t.Errorf("%d attempts are in flight, expected at most 2", count)
						}
						return testCase.node(request)
					})
				}
				startedAt := time.Now()
				_, err := publisher.PublishSegment(t.Context(), Segment{Body: make([]byte, 100), CompletedAt: startedAt.Add(-testCase.age)})
				if elapsed := time.Since(startedAt).Round(time.Millisecond); err != nil || elapsed != testCase.elapsed || len(transport.requests) > testCase.maxRequestCount {
					t.Errorf("PublishSegment = %v after %v and %d requests, expected success after %v and at most %d",
						err, elapsed, len(transport.requests), testCase.elapsed, testCase.maxRequestCount)
				}
			})
		})
	}
}

func TestRefusalsSlowThePublisher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publisher, transport := startPublisher(t, nil)
		for _, host := range []string{"owner", "backup", "stopped", "d"} {
			transport.setNode(host, newRejectingNode(http.StatusServiceUnavailable, api.ProblemUnavailable, time.Second))
		}
		if _, err := publishSegment(t, publisher); !errors.Is(err, ErrSegmentDropped) || len(transport.requests) > 14 {
			t.Errorf("PublishSegment = %v after %d requests, expected ErrSegmentDropped after at most 14", err, len(transport.requests))
		}
	})
}

func TestOnlyNodeGetsASecondConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &fakeTransport{nodes: map[string]fakeNode{"d": newSequenceNode(hangRequest, acknowledgeUpload)}}
		publisher, _ := NewPublisher(PublisherOptions{URLs: buildBaseURLs("d"), Stream: "a", Key: "k", Transport: transport})
		if elapsed, err := publishSegment(t, publisher); err != nil || elapsed != time.Second {
			t.Errorf("PublishSegment = %v after %v, expected success after 1s", err, elapsed)
		}
	})
}

func TestKeyNeverMovesFromHTTPSToHTTP(t *testing.T) {
	acknowledge := func(*http.Request) (*http.Response, error) {
		return buildResponse(func(writer http.ResponseWriter) {
			api.WriteUploadResult(writer, api.UploadResult{Number: 17, UploadURLs: []string{"http://owner", "https://backup"}}, true)
		})
	}
	transport := &fakeTransport{nodes: map[string]fakeNode{"d": acknowledge, "owner": acknowledge, "backup": acknowledgeUpload}}
	publisher, _ := NewPublisher(PublisherOptions{URLs: []string{"https://d"}, Stream: "a", Key: "k", Transport: transport})
	for range 3 {
		if _, err := publishSegment(t, publisher); err != nil {
			t.Fatal(err)
		}
	}
	if actual, expected := listAttempts(transport), []string{"d 0", "backup 1", "backup 2"}; !slices.Equal(actual, expected) || transport.requests[2].URL.Scheme != "https" {
		t.Errorf("requests = %q, expected %q over HTTPS", transport.listURLs(), expected)
	}
	if _, err := NewPublisher(PublisherOptions{URLs: []string{"https://d", "http://e"}, Stream: "a", Key: "k"}); err == nil {
		t.Error("NewPublisher accepts an http fallback for an https URL")
	}
}

func TestErrorTellsWhetherTheSegmentMayBeSaved(t *testing.T) {
	for expected, owner := range map[bool]fakeNode{false: hangRequest, true: newSlowUploadNode(0, time.Hour)} {
		synctest.Test(t, func(t *testing.T) {
			publisher, transport := startPublisher(t, owner)
			transport.setNode("backup", nil)
			transport.setNode("d", nil)
			if _, err := publishSegment(t, publisher); !errors.Is(err, ErrSegmentDropped) || errors.Is(err, ErrOutcomeUnknown) != expected {
				t.Errorf("PublishSegment = %v, expected ErrSegmentDropped, with ErrOutcomeUnknown: %v", err, expected)
			}
		})
	}
}

// Any other node would forward the body to the owner, often across an ocean and on a new connection.
func TestUploadReturnsToTheOwnerAfterAnOutage(t *testing.T) {
	for outageTime := 3 * time.Second; outageTime < 9*time.Second; outageTime += 700 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			publisher, transport := startPublisher(t, nil)
			startedAt, actualHost := time.Now(), ""
			for _, host := range []string{"owner", "backup", "stopped", "d"} {
				transport.setNode(host, func(request *http.Request) (*http.Response, error) {
					if time.Since(startedAt) < outageTime {
						return nil, syscall.ECONNREFUSED
					}
					actualHost = host
					return acknowledgeUpload(request)
				})
			}
			_, err := publishSegment(t, publisher)
			if delay := time.Since(startedAt) - outageTime; err != nil || actualHost != "owner" || delay > maxBackoff || len(transport.requests) > 50 {
				t.Errorf("outage of %v: PublishSegment = %v at %q, %v later and after %d requests; expected success at the owner within %v and 50 requests",
					outageTime, err, actualHost, delay, len(transport.requests), maxBackoff)
			}
		})
	}
}

func TestPublisherKeepsAConnectionToTheBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acknowledge := func(*http.Request) (*http.Response, error) {
			return buildResponse(func(writer http.ResponseWriter) {
				api.WriteUploadResult(writer, api.UploadResult{Number: 17, UploadURLs: []string{"https://owner", "https://backup"}}, true)
			})
		}
		transport := &fakeTransport{nodes: map[string]fakeNode{"owner": acknowledge, "backup": hangRequest}}
		publisher, _ := NewPublisher(PublisherOptions{URLs: []string{"https://owner"}, Stream: "a", Key: "k", Transport: transport})
		for range 21 {
			if elapsed, err := publishSegment(t, publisher); err != nil || elapsed != 0 {
				t.Fatalf("PublishSegment = %v after %v, expected no wait for a silent backup", err, elapsed)
			}
			time.Sleep(2 * time.Second)
		}
		actual := slices.DeleteFunc(transport.listURLs(), func(url string) bool { return strings.HasPrefix(url, "https://owner") })
		if expected := slices.Repeat([]string{"https://backup/healthz"}, 3); !slices.Equal(actual, expected) {
			t.Errorf("other requests in 42s = %q, expected %q", actual, expected)
		}
		transport.setNode("owner", acknowledgeUpload)
		if err := publisher.Close(t.Context()); err != nil { // The bubble fails if a request outlives it.
			t.Error(err)
		}
	})
}
