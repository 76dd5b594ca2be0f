package delivery

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// startSavingParts calls saveParts in the background.
func (f *partsFixture) startSavingParts(t *testing.T, count int) {
	peertest.StartService(t, func(context.Context) error {
		f.saveParts(count)
		return nil
	})
}

func TestBlockedReloadEndsWithItsPart(t *testing.T) {
	for name, testCase := range map[string]struct {
		awaitedCount, expectedCount int
	}{"first": {1, 1}, "third": {3, 3}, "last": {partCount, partCount}, "whole": {0, partCount}} {
		t.Run(name, func(t *testing.T) {
			runPartsScenario(t, func(t *testing.T, f *partsFixture) {
				session, number := f.joinPlayer(t, shapedStream)
				f.startSavingParts(t, partCount)
				var elapsed time.Duration
				startedAt, claims := time.Now(), token.Claims{ViewerID: session.slot.viewerID, Stream: shapedStream}
				session.service.BlockReload(t.Context(), httptest.NewRecorder(), claims, PlaylistPosition{MediaSequence: number + 1, PartCount: testCase.awaitedCount}, startedAt.Add(time.Minute),
					func(http.ResponseWriter, bool) { elapsed = time.Since(startedAt) })
				if expected := time.Duration(testCase.expectedCount) * timeouts.PartDuration; elapsed < expected || elapsed > expected+maxPartDelay {
					t.Errorf("the reload took %v, expected %v", elapsed, expected)
				}
			})
		})
	}
}

func TestHintedPartsArriveWhenSavedAndFormTheSegment(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		session, number := f.joinPlayer(t, shapedStream)
		f.startSavingParts(t, partCount)
		var received []byte
		for index, startedAt := 0, time.Now(); index < partCount; index++ {
			part, err := session.FetchPart(t.Context(), number+1, index)
			if expected := time.Duration(index+1) * timeouts.PartDuration; err != nil || time.Since(startedAt) < expected || time.Since(startedAt) > expected+maxPartDelay {
				t.Fatalf("part %d = %v after %v, expected it after %v", index, err, time.Since(startedAt), expected)
			}
			received = append(received, part.Body...)
		}
		if !bytes.Equal(received, buildPartedBody(number+1)) {
			t.Error("the parts differ from their segment")
		}
		for _, missing := range [][2]uint64{{number + 1, partCount}, {number, 0}, {number + 4, 0}} {
			if _, err := session.FetchPart(t.Context(), missing[0], int(missing[1])); !errors.Is(err, segment.ErrNotSaved) {
				t.Errorf("part %d of segment %d = %v, expected ErrNotSaved", missing[1], missing[0], err)
			}
		}
	})
}

func TestNamedPartsOfASegmentCountAsOneDelivery(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		session, number := f.joinPlayer(t, shapedStream)
		f.startSavingParts(t, partCount)
		initialCount := testutil.ToFloat64(session.service.metrics.deliveries)
		for index := range partCount {
			part, err := session.FetchPart(t.Context(), number+1, index)
			if err == nil {
				err = session.WritePart(t.Context(), httptest.NewRecorder(), part)
			}
			if actual, expected := testutil.ToFloat64(session.service.metrics.deliveries)-initialCount, (index+1)/partCount; err != nil || int(actual) != expected {
				t.Fatalf("after part %d: %v deliveries and error %v, expected %d", index, actual, err, expected)
			}
		}
	})
}

func TestEachPartIsFreeOnceInAnyOrder(t *testing.T) {
	var served slot
	now := time.Now()
	for number := range uint64(10) {
		for _, index := range []int{1, 0, 70, 3, 2} {
			if !served.claimPart(now, number+1, index) {
				t.Fatalf("part %d of segment %d is denied, expected it to cost nothing", index, number+1)
			}
		}
	}
	repeatCount := 0
	for repeatCount < 100 && served.claimPart(now, 10-uint64(repeatCount%2), 1) {
		repeatCount++
	}
	if repeatCount != 2 {
		t.Errorf("%d repeats are granted, expected the credit's 2", repeatCount)
	}
}
