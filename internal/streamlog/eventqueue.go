package streamlog

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/notify"
)

// eventClass is the priority of an event of the node. A lower class runs first.
type eventClass int

const (
	// classControl has the ticks, pings and pongs, so the failure detector does not wait for
	// the work that it judges. Their cost grows with the streams, so they get at most half of the time while other events wait.
	classControl eventClass = iota
	// classMessage has the other messages of the heartbeat connections, the acknowledgements of appends, and the answers
	// of the metadata store. They end saves and takeovers, whose budgets bound them.
	classMessage
	// classProgress continues work that has begun, or only reads the node's state.
	classProgress
	// classRequest begins a save or a broadcast.
	classRequest
	// classRepair copies the window.
	classRepair
	eventClassCount
)

const (
	// maxPostedEvents is the length of a class's queue at which postEvent blocks.
	maxPostedEvents = 1024
	// maxPostedMessages replaces it for classMessage, whose events have no body. A blocked reader would delay the heartbeats.
	maxPostedMessages = 1 << 16
	// After maxOvertakeCount events of the classes between classControl and a waiting class, that class runs one.
	maxOvertakeCount = 16
	// maxTurnTime bounds the turn that the other classes get after an event of classControl.
	maxTurnTime = 100 * time.Millisecond
)

type event struct {
	handle   func()
	queuedAt time.Time
	done     chan struct{} // Nil if no caller waits.
}

// eventQueue runs events one at a time, by class and then in order. A mutex would serve its callers in turn, and so give a
// connection, which has one reader, one message for each round of thousands of requests. See journal/save-overload.md.
type eventQueue struct {
	wakeup chan struct{}
	// listingsPaidAt has the end of each stream's debt; see runListing. Only events use it.
	listingsPaidAt map[string]time.Time
	// waitingListings has the listings that have not begun; see shareListing.
	waitingListings singleflight.Group

	mu      sync.Mutex // Guards the fields below.
	waiting [eventClassCount][]event
	// overtakeCounts has the events that have preceded the first one of each class.
	overtakeCounts [eventClassCount]int
	// turnTime is how long the other classes still precede classControl.
	turnTime time.Duration
	// isBusy is true while an event runs or waits.
	isBusy bool
	// busyTime is the time for which isBusy was true before busySince, its latest start.
	busyTime  time.Duration
	busySince time.Time
	// hasWorker is true while runWorker is active.
	hasWorker bool
}

func newEventQueue() *eventQueue {
	return &eventQueue{wakeup: make(chan struct{}, 1), listingsPaidAt: make(map[string]time.Time)}
}

// runEvent returns after handle has run.
func (q *eventQueue) runEvent(class eventClass, handle func()) { q.addEvent(class, handle, 0) }

// postEvent waits for handle only if the queue of class is full.
func (q *eventQueue) postEvent(class eventClass, handle func()) {
	if class == classMessage {
		q.addEvent(class, handle, maxPostedMessages)
	} else {
		q.addEvent(class, handle, maxPostedEvents)
	}
}

// addEvent waits for handle if at least maxLength events of class precede it. A caller that always waits runs handle itself if the queue
// is idle. The others leave that to the worker, because the stack of each connection and each write would have to grow for it.
func (q *eventQueue) addEvent(class eventClass, handle func(), maxLength int) {
	q.mu.Lock()
	added := event{handle: handle, queuedAt: time.Now()}
	if !q.isBusy {
		q.isBusy, q.busySince = true, added.queuedAt
		if maxLength == 0 || !q.hasWorker {
			q.mu.Unlock()
			defer q.passToWorker()
			handle()
			return
		}
		notify.SendSignal(q.wakeup)
	}
	if len(q.waiting[class]) >= maxLength {
		added.done = make(chan struct{})
	}
	q.waiting[class] = append(q.waiting[class], added)
	q.mu.Unlock()
	if added.done != nil {
		<-added.done
	}
}

// passToWorker ends the turn of a caller of addEvent.
func (q *eventQueue) passToWorker() {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch q.isBusy = q.selectClass() < eventClassCount; {
	case !q.isBusy:
		q.busyTime += time.Since(q.busySince)
	case q.hasWorker:
		notify.SendSignal(q.wakeup)
	default:
		go q.drainEvents() // It ends with the last waiting event.
	}
}

// runWorker runs the waiting events until ctx ends. Its stack stays large, unlike that of a goroutine for each burst.
func (q *eventQueue) runWorker(ctx context.Context) {
	setWorker := func(hasWorker bool) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.hasWorker = hasWorker
	}
	setWorker(true)
	for {
		select {
		case <-q.wakeup:
			q.drainEvents()
		case <-ctx.Done():
			if setWorker(false); len(q.wakeup) > 0 {
				<-q.wakeup
				q.drainEvents()
			}
			return
		}
	}
}

func (q *eventQueue) drainEvents() {
	for next, class := q.takeEvent(0); class < eventClassCount; {
		startedAt := time.Now()
		if next.handle(); next.done != nil {
			close(next.done)
		}
		if class == classControl {
			next, class = q.takeEvent(time.Since(startedAt))
		} else {
			next, class = q.takeEvent(-time.Since(startedAt))
		}
	}
}

// takeEvent adds turnChange to turnTime, and removes the next event. class is eventClassCount if none waits.
func (q *eventQueue) takeEvent(turnChange time.Duration) (next event, class eventClass) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.turnTime = min(max(q.turnTime+turnChange, 0), maxTurnTime)
	class = q.selectClass()
	if q.isBusy = class < eventClassCount; !q.isBusy {
		q.turnTime, q.busyTime = 0, q.busyTime+time.Since(q.busySince)
		return event{}, class
	}
	next, q.waiting[class][0] = q.waiting[class][0], event{}
	q.waiting[class], q.overtakeCounts[class] = q.waiting[class][1:], 0
	for lower := class + 1; lower < eventClassCount && class != classControl; lower++ {
		if len(q.waiting[lower]) > 0 {
			q.overtakeCounts[lower]++
		}
	}
	return next, class
}

// selectClass returns the class of the next event, or eventClassCount if none waits. It requires q.mu.
func (q *eventQueue) selectClass() eventClass {
	selected := eventClassCount
	for class := range eventClassCount {
		isOverdue := q.overtakeCounts[class] >= maxOvertakeCount
		if selected == classControl {
			isOverdue = q.turnTime > 0
		}
		if len(q.waiting[class]) > 0 && (selected == eventClassCount || isOverdue) {
			selected = class
		}
	}
	return selected
}

// getBusyTime returns the total time in which an event has run or waited.
func (q *eventQueue) getBusyTime() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.isBusy {
		return q.busyTime + time.Since(q.busySince)
	}
	return q.busyTime
}

// getDelay returns how long the oldest event of the classes up to lastClass has waited.
func (q *eventQueue) getDelay(lastClass eventClass) (delay time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, waiting := range q.waiting[:lastClass+1] {
		if len(waiting) > 0 {
			delay = max(delay, time.Since(waiting[0].queuedAt))
		}
	}
	return delay
}
