package cpu

import (
	"runtime"
	"sync/atomic"
	"testing"
)

func TestRunnableGoroutinesRunFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	waiter, err := NewWaiter()
	if err != nil {
		t.Fatal(err)
	}
	const roundCount = 1000
	var finishedCount atomic.Int64
	orderedCount := 0
	for round := range int64(roundCount) {
		go finishedCount.Add(1)
		if err := waiter.WaitForProcessor(); err != nil {
			t.Fatal(err)
		}
		if finishedCount.Load() > round {
			orderedCount++
		}
	}
	// The scheduler's periodic poll may overtake a runnable goroutine.
	if orderedCount < roundCount*9/10 {
		t.Errorf("the other goroutine ran first in %d of %d rounds", orderedCount, roundCount)
	}
	if waiter.Close(); waiter.WaitForProcessor() == nil {
		t.Error("WaitForProcessor succeeded after Close")
	}
}
