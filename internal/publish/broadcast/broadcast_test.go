package broadcast

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
)

// outageTransport acknowledges every request, except between outageStart and outageEnd.
type outageTransport struct {
	outageStart, outageEnd time.Time
	lastMethod             atomic.Value
}

func (o *outageTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if now := time.Now(); now.After(o.outageStart) && now.Before(o.outageEnd) {
		return nil, io.ErrClosedPipe
	}
	o.lastMethod.Store(request.Method)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"number": 1}`))}, nil
}

// publishFile publishes segmentCount segments of 2 s that are all available at once. It returns
// the time of each acknowledgement and the number of dropped segments.
func publishFile(t *testing.T, transport *outageTransport, segmentCount int) (savedAt []time.Duration, droppedCount int) {
	t.Helper()
	publisher, err := client.NewPublisher(client.PublisherOptions{URLs: []string{"http://node"}, Stream: "a", Key: "k", Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	startedAt := time.Now()
	err = PublishSource(t.Context(), publisher, func(emitPart func(media.Part) error) error {
		for range segmentCount {
			if err := emitPart(media.Part{Segment: media.Segment{Body: []byte{1}, Duration: 2 * time.Second}, IsLast: true}); err != nil {
				return err
			}
		}
		return nil
	}, func(outcome Outcome) {
		if outcome.Err != nil {
			droppedCount++
		} else {
			savedAt = append(savedAt, time.Since(startedAt).Round(time.Second))
		}
	})
	if err != nil || transport.lastMethod.Load() != http.MethodDelete {
		t.Fatalf("PublishSource = %v with last method %s, expected success and DELETE", err, transport.lastMethod.Load())
	}
	return savedAt, droppedCount
}

func TestFileIsPublishedInRealTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		actual, _ := publishFile(t, &outageTransport{}, 5)
		if expected := []time.Duration{0, 0, 0, 2 * time.Second, 4 * time.Second}; !slices.Equal(actual, expected) {
			t.Errorf("saved at %v, expected %v", actual, expected)
		}
	})
}

func TestOutageDropsOnlySegmentsOlderThanTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Segments complete at even seconds; those of seconds 2 to 22 expire before second 39.5.
		// The upload of second 24 starts in time, and its attempt outlasts the outage.
		now := time.Now()
		savedAt, droppedCount := publishFile(t, &outageTransport{outageStart: now.Add(time.Second), outageEnd: now.Add(39500 * time.Millisecond)}, 33)
		if last := savedAt[len(savedAt)-1]; droppedCount != 11 || last != time.Minute {
			t.Errorf("%d dropped and the last saved at %v, expected 11 and 1m", droppedCount, last)
		}
	})
}

func TestLiveSourceIsNeverHeld(t *testing.T) {
	// Each step is the time for which the encoder is silent, and the duration of its next segment, in seconds.
	for name, steps := range map[string][][2]time.Duration{
		"long segments": {{10, 10}, {10, 10}, {2, 2}, {25, 25}, {1, 1}},
		"stall":         {{2, 2}, {12, 2}, {0, 2}, {0, 2}, {0, 2}, {0, 2}, {0, 2}, {2, 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			_ = paceSource(t.Context(), func(emitPart func(media.Part) error) error {
				for index, step := range steps {
					time.Sleep(step[0] * time.Second)
					completedAt := time.Now()
					if err := emitPart(media.Part{Segment: media.Segment{Duration: step[1] * time.Second}, IsLast: true}); err != nil || time.Since(completedAt) > 0 {
						t.Errorf("%s: segment %d is held for %v, %v", name, index, time.Since(completedAt), err)
					}
				}
				return nil
			}, make(chan client.Part, len(steps)))
		})
	}
}

func TestInterruptionReportsTheUnsentSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &outageTransport{outageEnd: time.Now().Add(5 * time.Second)}
		publisher, _ := client.NewPublisher(client.PublisherOptions{URLs: []string{"http://node"}, Stream: "a", Key: "k", Transport: transport})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		outcomeCount := 0
		err := PublishSource(ctx, publisher, func(emitPart func(media.Part) error) (err error) {
			for err == nil {
				err = emitPart(media.Part{Segment: media.Segment{Body: []byte{1}, Duration: 2 * time.Second}, IsLast: true})
			}
			return err
		}, func(Outcome) { outcomeCount++ })
		if err != nil || outcomeCount != 4 {
			t.Errorf("PublishSource = %v with %d outcomes, expected success with 4", err, outcomeCount)
		}
	})
}

func TestRenditionsArePublishedTogetherAndEndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &outageTransport{}
		publisher, err := client.NewPublisher(client.PublisherOptions{
			URLs: []string{"http://node"}, Stream: "a", Key: "k", Transport: transport,
			Renditions: []client.Rendition{{Name: "high", BitrateBps: 2}, {Name: "low", BitrateBps: 1}},
		})
		if err != nil {
			t.Fatal(err)
		}
		source := func(emitPart func(media.Part) error) (err error) {
			for position := 0; position < 20 && err == nil; position++ {
				err = emitPart(media.Part{Segment: media.Segment{Body: []byte{1}, Duration: time.Second}, IsLast: position%2 == 1})
			}
			return err
		}
		savedCounts := map[string]int{}
		err = PublishRenditions(t.Context(), publisher, map[string]Source{"high": source, "low": source}, func(outcome Outcome) {
			savedCounts[outcome.Rendition] += int(outcome.Number)
		})
		if err != nil || savedCounts["high"] != 10 || savedCounts["low"] != 10 || transport.lastMethod.Load() != http.MethodDelete {
			t.Errorf("PublishRenditions = %v with segments %v and last method %s, expected 10 each and DELETE", err, savedCounts, transport.lastMethod.Load())
		}
	})
}
