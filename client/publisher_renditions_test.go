package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

// renditionLog describes each upload as "RENDITION BROADCAST PATH DISCONTINUITY", with the broadcasts counted from 0.
type renditionLog struct {
	rejectUpload func(description string) *api.Problem

	mu           sync.Mutex
	broadcastIDs []string
	uploads      []string
	declared     string
}

func (l *renditionLog) handleRequest(request *http.Request) (*http.Response, error) {
	fields := strings.SplitN(request.URL.Path, "/", 8)
	l.mu.Lock()
	if !slices.Contains(l.broadcastIDs, fields[5]) {
		l.broadcastIDs = append(l.broadcastIDs, fields[5])
	}
	description := strings.TrimSpace(fmt.Sprintln(request.URL.Query().Get(api.QueryRendition), slices.Index(l.broadcastIDs, fields[5]), fields[7], request.Header.Get(api.HeaderDiscontinuity)))
	l.uploads, l.declared = append(l.uploads, description), request.Header.Get(api.HeaderRenditions)
	l.mu.Unlock()
	if problem := l.rejectUpload(description); problem != nil {
		return buildResponse(func(writer http.ResponseWriter) { api.WriteError(writer, problem) })
	}
	return acknowledgeUpload(request)
}

func startRenditions(t *testing.T, rejectUpload func(description string) *api.Problem) (log *renditionLog, publisher *Publisher, high, low *RenditionPublisher) {
	log = &renditionLog{rejectUpload: rejectUpload}
	publisher, err := NewPublisher(PublisherOptions{
		URLs: buildBaseURLs("owner"), Stream: "chess", Key: "secret", Transport: &fakeTransport{nodes: map[string]fakeNode{"owner": log.handleRequest}},
		Renditions: []Rendition{{Name: "low", BitrateBps: 1}, {Name: "high", BitrateBps: 5}},
	})
	if err != nil {
		t.Fatal(err)
	}
	high, _ = publisher.SelectRendition("high")
	low, _ = publisher.SelectRendition("low")
	return log, publisher, high, low
}

func (l *renditionLog) expectUploads(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(l.uploads, expected) {
		t.Errorf("uploads = %q, expected %q", l.uploads, expected)
	}
}

func TestRenditionsKeepTheirIndexesAndShareTheNextBroadcast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _, high, low := startRenditions(t, func(description string) *api.Problem {
			return map[string]*api.Problem{
				"low 0 0":  api.NewProblem(http.StatusConflict, api.ProblemIndexPassed, "gap"),
				"high 0 1": api.NewProblem(http.StatusConflict, api.ProblemBroadcastEnded, "ended"),
			}[description]
		})
		if _, err := low.PublishSegment(t.Context(), Segment{Body: []byte("a")}); !errors.Is(err, ErrSegmentDropped) {
			t.Errorf("upload into a gap = %v, expected ErrSegmentDropped", err)
		}
		_, highErr := high.PublishSegment(t.Context(), Segment{Body: []byte("b"), Index: 1})
		if _, lowErr := low.PublishSegment(t.Context(), Segment{Body: []byte("c"), Index: 1, Discontinuity: true, BitrateBps: 3}); highErr != nil || lowErr != nil {
			t.Errorf("uploads of index 1 = %v and %v, expected saves", highErr, lowErr)
		}
		log.expectUploads(t, "low 0 0", "high 0 1", "high 1 1", "low 1 1 true")
		if expected := `[{"name":"high","bitrate_bps":5},{"name":"low","bitrate_bps":3}]`; log.declared != expected {
			t.Errorf("declared renditions = %s, expected %s", log.declared, expected)
		}
	})
}

func TestRenditionMarksTheIndexesThatItOmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, _, _, low := startRenditions(t, func(string) *api.Problem { return nil })
		parts := make(chan Part)
		go func() {
			for _, part := range []struct {
				index  uint64
				isLast bool
			}{{0, true}, {1, false}, {2, true}, {5, false}, {5, true}, {5, true}} {
				timing.SleepFor(t.Context(), time.Second)
				parts <- Part{Segment: Segment{Body: []byte("a"), Duration: time.Second, Index: part.index}, IsLast: part.isLast}
			}
		}()
		if err := low.PublishParts(t.Context(), parts, func(PartResult) {}); err == nil || !strings.Contains(err.Error(), "expected at least 6") {
			t.Errorf("PublishParts = %v, expected the refusal of the repeated index", err)
		}
		log.expectUploads(t, "low 0 0/parts/0", "low 0 1/parts/0", "low 0 2/parts/0 true", "low 0 5/parts/0 true", "low 0 5/parts/1")
	})
}

func TestPublisherWithRenditionsRefusesMisuse(t *testing.T) {
	log, publisher, _, _ := startRenditions(t, nil)
	_, uploadErr := publisher.PublishSegment(t.Context(), Segment{Body: []byte("a")})
	_, selectErr := publisher.SelectRendition("other")
	if setErr := publisher.SetRenditions(nil); uploadErr == nil || selectErr == nil || setErr == nil {
		t.Errorf("errors = %v, %v and %v, expected three", uploadErr, selectErr, setErr)
	}
	log.expectUploads(t)
}
