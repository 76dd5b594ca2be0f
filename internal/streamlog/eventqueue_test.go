package streamlog

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// blockQueue keeps q busy until the returned function is called.
func blockQueue(q *eventQueue) (unblock func()) {
	released := make(chan struct{})
	go q.runEvent(classProgress, func() { <-released })
	synctest.Wait()
	return func() {
		close(released)
		synctest.Wait()
	}
}

func TestControlEventsPrecedeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newEventQueue()
		go q.runWorker(t.Context())
		unblock := blockQueue(q)
		var actual []eventClass
		for _, class := range []eventClass{classRepair, classRequest, classProgress, classControl} {
			for range 1000 {
				q.postEvent(class, func() { actual = append(actual, class) })
			}
		}
		time.Sleep(time.Second)
		if delay := q.getDelay(classRequest); delay != time.Second {
			t.Errorf("delay = %v, expected 1s", delay)
		}
		unblock()
		if len(actual) != 4000 || slices.Max(actual[:1000]) != classControl || actual[1000] != classProgress {
			t.Fatalf("order = %v, expected 4,000 events that begin with 1,000 of class 0 and one of class 1", actual)
		}
		counts := make(map[eventClass]int)
		for _, class := range actual[1000:2000] {
			counts[class]++
		}
		if counts[classProgress] < 850 || counts[classRequest] < 50 || counts[classRepair] < 50 {
			t.Errorf("counts by class = %v, expected at least 850 of class 1 and 50 of each later class", counts)
		}
	})
}

func TestFullEventQueueBlocksItsProducerAndKeepsTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newEventQueue() // Without a worker, as before and after Service.Run.
		unblock := blockQueue(q)
		var handled []int
		postedCount := 0
		go func() {
			for index := range 2 * maxPostedEvents {
				q.postEvent(classRepair, func() { handled = append(handled, index) })
				postedCount++
			}
		}()
		if synctest.Wait(); postedCount != maxPostedEvents {
			t.Errorf("%d calls have returned, expected %d", postedCount, maxPostedEvents)
		}
		if unblock(); len(handled) != 2*maxPostedEvents || !slices.IsSorted(handled) {
			t.Errorf("handled = %v, expected %d ascending indexes", handled, 2*maxPostedEvents)
		}
	})
}

func TestControlEventsLeaveHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newEventQueue()
		unblock := blockQueue(q)
		var controlCount, progressCount atomic.Int64
		for range 1000 {
			q.postEvent(classControl, func() { time.Sleep(10 * time.Millisecond); controlCount.Add(1) })
			q.postEvent(classProgress, func() { time.Sleep(time.Millisecond); progressCount.Add(1) })
		}
		unblock()
		time.Sleep(time.Second + time.Microsecond)
		if controlCount.Load() != 50 || progressCount.Load() != 500 {
			t.Errorf("%d control events and %d others have run in 1 s, expected 50 and 500", controlCount.Load(), progressCount.Load())
		}
		q.runEvent(classControl, func() {})
	})
}
