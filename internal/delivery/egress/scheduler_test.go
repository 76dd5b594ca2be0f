package egress

import (
	"bytes"
	"context"
	"errors"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// slowLinkBps carries 1 MB a second at pacingShare. WriteBody waits for one chunk at a time, so the
// queue empties after each and burstPacingShare applies.
const slowLinkBps = 8_163_266

func TestWriteBodyPacesChunks(t *testing.T) {
	for fairShare, expected := range map[bool]time.Duration{false: 2200 * time.Millisecond, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := New(Options{CapacityBps: slowLinkBps, FairShare: fairShare})
			body, recorder, startedAt := bytes.Repeat([]byte("0123456789"), 200_000), httptest.NewRecorder(), time.Now()
			if err := scheduler.WriteBody(t.Context(), recorder, ClassLive, body, startedAt.Add(time.Minute)); err != nil {
				t.Fatal(err)
			}
			if actual := time.Since(startedAt).Round(100 * time.Millisecond); actual != expected {
				t.Errorf("FairShare %v: 2 MB took %v, expected %v", fairShare, actual, expected)
			}
			if !bytes.Equal(recorder.Body.Bytes(), body) || recorder.Header().Get("Content-Length") != "2000000" {
				t.Errorf("response has %d bytes and headers %v, expected the body", recorder.Body.Len(), recorder.Header())
			}
		})
	}
}

func TestHeadersAreFlushedWhileBodyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, recorder := New(Options{CapacityBps: slowLinkBps}), httptest.NewRecorder()
		scheduler.ChargeBytes(2_000_000)
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		transfer := Transfer{Class: ClassLive, Deadline: time.Now().Add(time.Minute), FlushAt: time.Now().Add(time.Second)}
		if err := scheduler.WriteTransfer(ctx, recorder, transfer, []byte("body")); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error = %v, expected the context's", err)
		}
		if !recorder.Flushed || recorder.Body.Len() != 0 || scheduler.countWaiters(ClassLive) != 0 {
			t.Errorf("flushed = %v, body = %q, waiters = %d; expected only headers and no waiter",
				recorder.Flushed, recorder.Body, scheduler.countWaiters(ClassLive))
		}
	})
}

func TestBusyLinkRefusesWindowFetches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startedAt := New(Options{CapacityBps: slowLinkBps}), time.Now()
		// This transfer uses up the background share and the link.
		if err := scheduler.AcquireGrant(t.Context(), ClassWindow, 2_000_000, startedAt); err != nil {
			t.Fatal(err)
		}
		results := make(chan error)
		for range maxBackgroundItems + 1 {
			go func() { results <- scheduler.AcquireGrant(t.Context(), ClassWindow, 1, startedAt.Add(time.Second)) }()
		}
		for index := range maxBackgroundItems + 1 {
			expected := time.Duration(min(index, 1)) * time.Second // The queue's overflow is refused at once.
			if err := <-results; !errors.Is(err, ErrLinkBusy) || time.Since(startedAt) != expected {
				t.Fatalf("result %d = %v after %v, expected ErrLinkBusy after %v", index, err, time.Since(startedAt), expected)
			}
		}
	})
}

func TestFlushedResponseIsNeverSilentForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startedAt := New(Options{CapacityBps: slowLinkBps}), time.Now()
		scheduler.ChargeBytes(2_000_000)
		time.AfterFunc(time.Second, func() { scheduler.ChargeBytes(2_000_000) })
		transfer := Transfer{Class: ClassLive, Deadline: startedAt.Add(time.Minute), FlushAt: startedAt}
		err := scheduler.WriteTransfer(t.Context(), httptest.NewRecorder(), transfer, []byte("body"))
		if actual := time.Since(startedAt); err != nil || actual != maxSilence {
			t.Errorf("body after %v with error %v, expected it after %v", actual, err, maxSilence)
		}
	})
}

func TestFlushedResponsePrecedesEarlierDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startedAt := New(Options{CapacityBps: slowLinkBps}), time.Now()
		for range 100 {
			go func() { _ = scheduler.AcquireGrant(t.Context(), ClassLive, 50_000, startedAt.Add(time.Minute)) }()
		}
		synctest.Wait()
		transfer := Transfer{Class: ClassLive, Deadline: startedAt.Add(time.Hour), FlushAt: startedAt.Add(time.Second)}
		err := scheduler.WriteTransfer(t.Context(), httptest.NewRecorder(), transfer, []byte("body"))
		if actual, expected := time.Since(startedAt), 1100*time.Millisecond; err != nil || actual > expected {
			t.Errorf("body after %v with error %v, expected it within %v", actual, err, expected)
		}
	})
}

func TestWindowBodyIsCompletedBeforeLaterOnesBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(Options{CapacityBps: slowLinkBps})
		results := make(chan error)
		const fetchCount = 40 // The link needs 10 s for them.
		for range fetchCount {
			go func() {
				results <- scheduler.WriteBody(t.Context(), httptest.NewRecorder(), ClassWindow, make([]byte, 4*minChunkSize), time.Now().Add(4*time.Second))
			}()
			time.Sleep(10 * time.Millisecond)
		}
		for range fetchCount {
			if err := <-results; err != nil && !errors.Is(err, ErrLinkBusy) {
				t.Errorf("error = %v, expected a complete body or ErrLinkBusy", err)
			}
		}
		if actual, expected := scheduler.GetWindowBps(), int64(slowLinkBps/10); actual < expected/2 || actual > expected {
			t.Errorf("GetWindowBps() = %d, expected at most and about %d", actual, expected)
		}
	})
}

func TestWaitingLiveBodiesStartInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferCount = 500
		scheduler, startedAt := New(Options{CapacityBps: 8_000_000}), time.Now()
		delays := make(chan time.Duration)
		for range transferCount {
			go func() {
				_ = scheduler.AcquireGrant(t.Context(), ClassLive, 1000, startedAt.Add(time.Minute))
				delays <- time.Since(startedAt)
			}()
		}
		batches := make(map[time.Duration]bool)
		for range transferCount {
			batches[<-delays] = true
		}
		elapsed := time.Since(startedAt)
		if elapsed < 490*time.Millisecond || len(batches) > int(elapsed/batchInterval)+batchSize {
			t.Errorf("500 ms of link time started in %d batches over %v", len(batches), elapsed)
		}
	})
}

func TestExpiredTransferSendsNothingUnlessItHasBegun(t *testing.T) {
	for flushDelay, expected := range map[time.Duration]error{0: nil, time.Second: ErrExpired, time.Minute: ErrExpired} {
		synctest.Test(t, func(t *testing.T) {
			scheduler, recorder, now := New(Options{CapacityBps: slowLinkBps}), httptest.NewRecorder(), time.Now()
			scheduler.ChargeBytes(2_000_000)
			transfer := Transfer{Class: ClassLive, Deadline: now.Add(time.Minute), FlushAt: now.Add(flushDelay), ExpiresAt: now.Add(time.Second / 2)}
			err := scheduler.WriteTransfer(t.Context(), recorder, transfer, []byte("body"))
			if hasSent := recorder.Flushed || recorder.Body.Len() > 0; !errors.Is(err, expected) || hasSent != (expected == nil) {
				t.Errorf("flush after %v: error = %v and sent = %v, expected error %v", flushDelay, err, hasSent, expected)
			}
		})
	}
}

func TestLiveBodyIsCompletedBeforeLaterOnesBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyCount = 8
		scheduler, startedAt, transferTimes := New(Options{CapacityBps: slowLinkBps}), time.Now(), make(chan time.Duration)
		scheduler.ChargeBytes(minChunkSize)
		for range bodyCount {
			go func() {
				var headersAt time.Time
				transfer := Transfer{Class: ClassLive, Deadline: startedAt.Add(time.Minute)}
				transfer.PrepareHeaders = func(now time.Time) time.Time { headersAt = now; return transfer.Deadline }
				if err := scheduler.WriteTransfer(t.Context(), httptest.NewRecorder(), transfer, make([]byte, 4*minChunkSize)); err != nil {
					t.Error(err)
				}
				transferTimes <- time.Since(headersAt)
			}()
		}
		for range bodyCount {
			if actual, expected := <-transferTimes, 4*minChunkSize*8*time.Second/slowLinkBps; actual > expected {
				t.Errorf("a body took %v from its headers, expected at most its link time of %v", actual, expected)
			}
		}
	})
}

func TestWindowFetchesYieldToTheMeasuredCopiesDuringARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := New(Options{CapacityBps: capacityBps})
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			scheduler.ChargeBytes(capacityBps / 8 / 10 / 5)
		}
		scheduler.SetRequiredRates(capacityBps/2, capacityBps*73/100)
		if share := scheduler.queue.newWindowShare; share < 0.04 || share > 0.06 {
			t.Errorf("share of new fetches = %.3f beside copies for 20%% and a repair for 73%% of the link, expected 0.05", share)
		}
	})
}
