package simulator

import "time"

// event calls run, or, if run is nil, gives segment number to replica. The second form is most of
// all events and allocates nothing.
type event struct {
	at      time.Duration
	run     func(at time.Duration)
	replica *replica
	number  int32
}

const nearStepCount = 1024

// calendar holds events in one bucket per step. A bucket is in insertion order. An event for a past
// step runs in the current one but keeps its exact time, so the step size does not accumulate as
// an error along a chain of events.
type calendar struct {
	step int64 // The current step, which starts at step*stepDuration.
	near [nearStepCount][]event
	far  map[int64][]event
}

func convertToStep(at time.Duration) int64 {
	if at < 0 {
		at -= stepDuration - 1
	}
	return int64(at / stepDuration)
}

func (c *calendar) addEvent(e event) {
	step := max(convertToStep(e.at), c.step)
	if step < c.step+nearStepCount {
		bucket := &c.near[step&(nearStepCount-1)]
		*bucket = append(*bucket, e)
	} else {
		c.far[step] = append(c.far[step], e)
	}
}

// runStep runs the events of the current step, including those that they add to it, and advances.
func (c *calendar) runStep() {
	bucket := &c.near[c.step&(nearStepCount-1)]
	*bucket = append(*bucket, c.far[c.step]...)
	delete(c.far, c.step)
	for index := 0; index < len(*bucket); index++ {
		if e := (*bucket)[index]; e.run != nil {
			e.run(e.at)
		} else {
			e.replica.receiveSegment(e.at, e.number)
		}
	}
	clear(*bucket)
	*bucket = (*bucket)[:0]
	c.step++
}
