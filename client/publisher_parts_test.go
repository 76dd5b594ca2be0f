package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const partsPerSegment = 4

// fakeLog saves parts in order, as an owner does. The body of a part is its position in the encoder's output.
type fakeLog struct {
	saveTime time.Duration

	mu sync.Mutex
	// changed is closed and replaced by each save.
	changed chan struct{}
	// saved has "|" before a discontinuity, and the body of each part.
	saved     []string
	keys      map[string]bool
	successor string // The key of the part that may follow without a discontinuity.
	// rejectPart, if set, may return the problem of an unsaved part.
	rejectPart func(broadcast, body string) *api.Problem
}

func (l *fakeLog) handleRequest(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodDelete {
		return acknowledgeUpload(request)
	}
	var index, part int
	fields := strings.SplitN(request.URL.Path, "/", 7)
	if _, err := fmt.Sscanf(fields[6], "segments/%d/parts/%d", &index, &part); err != nil {
		return nil, err
	}
	body, _ := io.ReadAll(request.Body)
	for deadline := time.Now().Add(4 * time.Second); ; {
		l.mu.Lock()
		changed := l.changed
		l.mu.Unlock()
		problem, isFinal := l.savePart(request.Header, fields[5], index, part, string(body))
		if !isFinal && !time.Now().Before(deadline) {
			problem = api.NewProblem(http.StatusConflict, api.ProblemPredecessorMissing, "timeout")
		}
		switch {
		case problem != nil:
			return buildResponse(func(writer http.ResponseWriter) { api.WriteError(writer, problem) })
		case isFinal && timing.SleepFor(request.Context(), l.saveTime):
			return acknowledgeUpload(request)
		}
		select {
		case <-changed:
		case <-time.After(time.Until(deadline)):
		case <-request.Context().Done():
		}
		if err := request.Context().Err(); err != nil {
			return nil, err
		}
	}
}

func (l *fakeLog) savePart(header http.Header, broadcast string, index, part int, body string) (problem *api.Problem, isFinal bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := fmt.Sprint(broadcast, "/", index, "/", part)
	isStart := part == 0 && (index == 0 || header.Get(api.HeaderDiscontinuity) == "true")
	if l.keys[key] {
		return nil, true
	}
	if l.rejectPart != nil {
		if problem := l.rejectPart(broadcast, body); problem != nil {
			return problem, true
		}
	}
	if !isStart && key != l.successor {
		return nil, false
	}
	close(l.changed)
	l.changed = make(chan struct{})
	if isStart && len(l.saved) > 0 {
		l.saved = append(l.saved, "|")
	}
	l.saved, l.keys[key], l.successor = append(l.saved, body), true, fmt.Sprint(broadcast, "/", index, "/", part+1)
	if header.Get(api.HeaderLastPart) == "true" {
		l.successor = fmt.Sprint(broadcast, "/", index+1, "/", 0)
	}
	return nil, true
}

// partsRun is the outcome of publishParts.
type partsRun struct {
	log       *fakeLog
	transport *fakeTransport
	err       error
	// failed has the body of each part with an error, and "?" after one with an unknown outcome.
	failed     []string
	maxLatency time.Duration
}

// publishParts publishes count parts in real time. prepare may change each one, and the cluster, just before it is ready.
func publishParts(t *testing.T, count int, saveTime time.Duration, prepare func(run *partsRun, position int, part *Part)) *partsRun {
	return publishPartsAt(t, buildBaseURLs("owner", "backup"), count, saveTime, prepare)
}

func publishPartsAt(t *testing.T, urls []string, count int, saveTime time.Duration, prepare func(run *partsRun, position int, part *Part)) *partsRun {
	run := &partsRun{log: &fakeLog{saveTime: saveTime, changed: make(chan struct{}), keys: map[string]bool{}}}
	run.transport = &fakeTransport{nodes: map[string]fakeNode{"owner": run.log.handleRequest, "backup": run.log.handleRequest}}
	publisher, err := NewPublisher(PublisherOptions{URLs: urls, Stream: "chess", Key: "secret", Transport: run.transport})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	parts := make(chan Part, count)
	var encoder sync.WaitGroup
	encoder.Go(func() {
		defer close(parts)
		for position := 0; position < count && timing.SleepFor(ctx, DefaultPartDuration); position++ {
			part := Part{IsLast: position%partsPerSegment == partsPerSegment-1}
			part.Body, part.Duration, part.CompletedAt = fmt.Append(nil, position), DefaultPartDuration, time.Now()
			prepare(run, position, &part)
			parts <- part
		}
	})
	resultCount := 0
	run.err = publisher.PublishParts(ctx, parts, func(result PartResult) {
		if body := string(result.Part.Body); body != fmt.Sprint(resultCount) || (result.Err == nil) != (result.Number != 0) {
			t.Errorf("result %d is for part %s, with number %d and error %v", resultCount, body, result.Number, result.Err)
		} else if errors.Is(result.Err, ErrOutcomeUnknown) {
			run.failed = append(run.failed, body+"?")
		} else if result.Err != nil {
			run.failed = append(run.failed, body)
		} else {
			run.maxLatency = max(run.maxLatency, time.Since(result.Part.CompletedAt))
		}
		resultCount++
	})
	cancel()
	encoder.Wait()
	return run
}

func (r *partsRun) expectOutcome(t *testing.T, saved, failed string) {
	t.Helper()
	if actualSaved, actualFailed := strings.Join(r.log.saved, " "), strings.Join(r.failed, " "); r.err != nil || actualSaved != saved || actualFailed != failed {
		t.Errorf("saved %q and failed %q with error %v, expected %q and %q", actualSaved, actualFailed, r.err, saved, failed)
	}
}

func (r *partsRun) setRejection(reject func(broadcast, body string) *api.Problem) {
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	r.log.rejectPart = reject
}

const twelveParts = "0 1 2 3 4 5 6 7 8 9 10 11"

func TestPartsDoNotWaitForAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const saveTime = 900 * time.Millisecond
		run := publishParts(t, 12, saveTime, func(*partsRun, int, *Part) {})
		if run.expectOutcome(t, twelveParts, ""); run.maxLatency > saveTime || len(run.transport.requests) != 12 {
			t.Errorf("the parts took up to %v and %d requests, expected %v and 12", run.maxLatency, len(run.transport.requests), saveTime)
		}
	})
}

func TestPartsFailOverWithTheRequestsOfOneUpload(t *testing.T) {
	for name, owner := range map[string]fakeNode{"killed": nil, "paused": hangRequest} {
		synctest.Test(t, func(t *testing.T) {
			const takeoverTime = 2 * time.Second
			run := publishParts(t, 12, 20*time.Millisecond, func(run *partsRun, position int, _ *Part) {
				if position == 2 {
					run.transport.setNode("owner", owner)
					run.transport.setNode("backup", newRejectingNode(http.StatusServiceUnavailable, api.ProblemUnavailable, 0))
					time.AfterFunc(takeoverTime, func() {
						run.transport.setNode("backup", func(request *http.Request) (*http.Response, error) {
							response, err := run.log.handleRequest(request)
							if err == nil && response.StatusCode == http.StatusCreated {
								response.Body = io.NopCloser(strings.NewReader(`{"number": 17, "upload_urls": ["http://backup"]}`))
							}
							return response, err
						})
					})
				}
			})
			run.expectOutcome(t, twelveParts, "")
			if run.maxLatency > takeoverTime+2600*time.Millisecond || len(run.transport.requests) > 12+2*partWindowSize {
				t.Errorf("with a %s owner the parts took up to %v, with the requests %v", name, run.maxLatency, run.transport.listURLs())
			}
		})
	}
}

func TestPartsKeepUpBehindAProxyThatKeepsChoosingAPausedNode(t *testing.T) {
	const partCount, maxRequestsPerPart = 300, 4
	for seed := range uint64(10) {
		for _, saveTime := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
			for _, urls := range [][]string{buildBaseURLs("owner"), buildBaseURLs("owner", "backup")} {
				synctest.Test(t, func(t *testing.T) {
					var requestCount atomic.Uint64
					run := publishPartsAt(t, urls, partCount, saveTime, func(run *partsRun, position int, _ *Part) {
						proxy := func(request *http.Request) (*http.Response, error) {
							if rand.New(rand.NewPCG(seed, requestCount.Add(1))).IntN(2) == 0 {
								return hangRequest(request)
							}
							return run.log.handleRequest(request)
						}
						if position == 2 {
							run.transport.setNode("owner", proxy)
							run.transport.setNode("backup", proxy)
						}
					})
					if run.err != nil || len(run.failed) > 0 || requestCount.Load() > maxRequestsPerPart*partCount {
						t.Errorf("seed %d, saves of %v at %v: %d requests, the dropped parts %v and the error %v; expected at most %d requests and no drop",
							seed, saveTime, urls, requestCount.Load(), run.failed, run.err, maxRequestsPerPart*partCount)
					}
				})
			}
		}
	}
}

func TestPartsContinueAfterARejection(t *testing.T) {
	for name, testCase := range map[string]struct {
		position, status int
		problemType      api.ProblemType
		saved, failed    string
	}{
		"abandoned segment":       {6, 409, api.ProblemIndexPassed, "0 1 2 3 4 5 | 8 9 10 11", "6 7"},
		"abandoned last part":     {3, 409, api.ProblemIndexPassed, "0 1 2 | 4 5 6 7 8 9 10 11", "3"},
		"lost predecessor":        {5, 409, api.ProblemPredecessorMissing, "0 1 2 3 4 | 8 9 10 11", "5 6 7"},
		"jump":                    {5, 503, api.ProblemBroadcastInterrupted, "0 1 2 3 4 | 8 9 10 11", "5? 6 7"},
		"jump at a first part":    {4, 503, api.ProblemBroadcastInterrupted, "0 1 2 3 | 8 9 10 11", "4? 5 6 7"},
		"end inside a segment":    {5, 409, api.ProblemBroadcastEnded, "0 1 2 3 4 | 8 9 10 11", "5 6 7"},
		"end between segments":    {4, 409, api.ProblemBroadcastEnded, "0 1 2 3 | 4 5 6 7 8 9 10 11", ""},
		"lost previous segment":   {4, 409, api.ProblemPredecessorMissing, "0 1 2 3 | 4 5 6 7 8 9 10 11", ""},
		"rate limit for a second": {5, 429, api.ProblemRateExceeded, twelveParts, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				publishParts(t, 12, 20*time.Millisecond, func(run *partsRun, position int, _ *Part) {
					if position != testCase.position {
						return
					}
					var rejectedBroadcast string
					run.setRejection(func(broadcast, _ string) *api.Problem {
						isFinal := slices.Contains([]api.ProblemType{api.ProblemBroadcastEnded, api.ProblemBroadcastInterrupted}, testCase.problemType)
						if rejectedBroadcast != "" && (!isFinal || broadcast != rejectedBroadcast) {
							return nil
						}
						rejectedBroadcast = broadcast
						return api.NewProblem(testCase.status, testCase.problemType, "planted").WithRetryAfter(time.Second)
					})
				}).expectOutcome(t, testCase.saved, testCase.failed)
			})
		})
	}
}

func TestDiscontinuityDoesNotOvertakeEarlierParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		publishParts(t, 8, 20*time.Millisecond, func(run *partsRun, position int, part *Part) {
			if part.Discontinuity = position == 6; position == 3 {
				recoversAt := time.Now().Add(3 * time.Second)
				run.setRejection(func(_, body string) *api.Problem {
					if body == "3" && time.Now().Before(recoversAt) {
						return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "planted")
					}
					return nil
				})
			}
		}).expectOutcome(t, "0 1 2 3 4 5 | 6 7", "")
	})
}

func TestOutageDropsOnlyTheSegmentsWithPartsOlderThanTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := publishParts(t, 60, 20*time.Millisecond, func(run *partsRun, position int, _ *Part) {
			node := fakeNode(run.log.handleRequest)
			if position >= 2 && position < 42 {
				node = nil
			}
			run.transport.setNode("owner", node)
			run.transport.setNode("backup", node)
		})
		// The outage ends 15 s after part 12, and an upload that began earlier gets 5 s.
		saved := strings.Join(run.log.saved, " ")
		if run.err != nil || len(run.failed) < 2 || len(run.failed) > 14 || !strings.HasPrefix(saved, fmt.Sprint("0 1 | ", 2+len(run.failed), " ")) ||
			(2+len(run.failed))%partsPerSegment != 0 || len(run.log.saved) != 61-len(run.failed) {
			t.Errorf("saved %q and failed %v with error %v", saved, run.failed, run.err)
		}
	})
}

func TestPermanentRejectionEndsTheParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		run := publishParts(t, 12, 20*time.Millisecond, func(run *partsRun, position int, _ *Part) {
			if position == 2 {
				run.transport.setNode("owner", newRejectingNode(http.StatusUnauthorized, api.ProblemUnauthorized, 0))
			}
		})
		if !hasProblemType(run.err, api.ProblemUnauthorized) || !slices.Equal(run.failed, []string{"2"}) {
			t.Errorf("error = %v with the failed parts %v, expected 401 for part 2", run.err, run.failed)
		}
	})
}

func TestSlowClusterDoesNotMakeTheRouteLossy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partCount = 100
		run := publishPartsAt(t, buildBaseURLs("owner"), partCount, 2*time.Second, func(*partsRun, int, *Part) {})
		if requestCount := len(run.transport.requests); run.err != nil || len(run.failed) > 0 || requestCount > partCount+partCount/4 {
			t.Errorf("%d requests, the dropped parts %v and the error %v; expected about %d requests and no drop", requestCount, run.failed, run.err, partCount)
		}
	})
}
