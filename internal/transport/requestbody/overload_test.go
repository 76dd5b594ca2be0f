package requestbody

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The pool fits 20 bodies, and each takes 2 s, so at most 10 can be completed in a second.
func TestFullNodeKeepsCompletingUploads(t *testing.T) {
	const bodyBytes, fittingCount, chunkCount, seconds = 1<<20 - 1, 20, 16, 20
	chunk := make([]byte, bodyBytes/chunkCount)
	for _, test := range []struct {
		isChunked        bool
		uploadsPerSecond int
	}{{true, 100}, {false, 30}} {
		synctest.Test(t, func(t *testing.T) {
			budget, random := NewBudget(minBodyLimitBytes), rand.New(rand.NewPCG(1, 1))
			budget.verified.limitBytes = fittingCount * (bodyBytes + 1 + requestOverheadBytes)
			var completedCount atomic.Int64
			var senders sync.WaitGroup
			for index := range seconds * test.uploadsPerSecond {
				piece, contentLength := chunk[random.IntN(1000):], int64(-1)
				if !test.isChunked {
					contentLength = int64(chunkCount * len(piece))
				}
				upload := startPipeUpload(t, budget.BeginUpload(fmt.Sprint(index), "key"), contentLength)
				senders.Go(func() {
					if <-upload.result == nil {
						completedCount.Add(1)
					}
					upload.receiver.Close()
				})
				senders.Go(func() {
					for range chunkCount {
						_, _ = upload.sender.Write(piece) // It fails after an abort.
						time.Sleep(2 * time.Second / chunkCount)
					}
					upload.sender.Close()
				})
				time.Sleep(time.Second/time.Duration(test.uploadsPerSecond) - time.Millisecond)
			}
			senders.Wait()
			if actual, expected := completedCount.Load(), int64(seconds*fittingCount/2*3/4); actual < expected {
				t.Errorf("%+v: %d uploads are complete, expected at least %d", test, actual, expected)
			}
		})
	}
}
