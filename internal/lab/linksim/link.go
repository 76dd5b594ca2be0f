package linksim

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// sharedLink is a fluid model of an egress link that transmissions share max-min fairly.
//
// Transmissions with the same rate limit always have the same rate, so they form a class with one
// virtual time: the bytes that each member has been served. An event costs
// O(classes + log transmissions).
type sharedLink struct {
	byteRate          float64 // 0 means unlimited.
	updatedAt         time.Duration
	classes           []*rateClass // Ascending by maxByteRate; none is empty.
	spareClass        *rateClass
	transmissionCount int

	nextClass    *rateClass // The class of the transmission that finishes next.
	nextFinishAt time.Duration
}

type rateClass struct {
	maxByteRate float64
	byteRate    float64 // The current rate of each member.
	servedBytes float64
	finishes    minHeap[float64, *sender] // Keyed by the servedBytes at which a member finishes.
}

func (l *sharedLink) getNextFinishTime() time.Duration {
	if l.transmissionCount == 0 {
		return never
	}
	return l.nextFinishAt
}

// startTransmission adds a transmission at now, which is not after getNextFinishTime.
func (l *sharedLink) startTransmission(now time.Duration, sender *sender, byteCount int64, maxByteRate float64) {
	l.serveUntil(now)
	index, found := slices.BinarySearchFunc(l.classes, maxByteRate, func(class *rateClass, rate float64) int {
		return cmp.Compare(class.maxByteRate, rate)
	})
	if !found {
		class := l.spareClass
		if class == nil {
			class = new(rateClass)
		}
		l.spareClass, class.maxByteRate, class.servedBytes = nil, maxByteRate, 0
		l.classes = slices.Insert(l.classes, index, class)
	}
	class := l.classes[index]
	class.finishes.pushEntry(class.servedBytes+float64(byteCount), sender)
	l.transmissionCount++
	l.allocateRates()
}

// finishTransmission removes the transmission that ends at getNextFinishTime.
func (l *sharedLink) finishTransmission() *sender {
	l.serveUntil(l.nextFinishAt)
	return l.removeTransmission(l.nextClass, 0)
}

// cancelTransmission removes the transmission of cancelled, and reports whether it had one.
func (l *sharedLink) cancelTransmission(now time.Duration, cancelled *sender) bool {
	for _, class := range l.classes {
		for index, entry := range class.finishes {
			if entry.value == cancelled {
				l.serveUntil(max(now, l.updatedAt))
				l.removeTransmission(class, index)
				return true
			}
		}
	}
	return false
}

func (l *sharedLink) removeTransmission(class *rateClass, heapIndex int) *sender {
	sender := class.finishes.removeEntry(heapIndex)
	if len(class.finishes) == 0 {
		index := slices.Index(l.classes, class)
		l.classes, l.spareClass = slices.Delete(l.classes, index, index+1), class
	}
	l.transmissionCount--
	l.allocateRates()
	return sender
}

func (l *sharedLink) serveUntil(now time.Duration) {
	elapsedSeconds := (now - l.updatedAt).Seconds()
	for _, class := range l.classes {
		class.servedBytes += class.byteRate * elapsedSeconds
	}
	l.updatedAt = now
}

// allocateRates sets the rate of each class by water-filling, and finds the next finish.
func (l *sharedLink) allocateRates() {
	freeRate, remainingCount := l.byteRate, l.transmissionCount
	l.nextFinishAt = never
	for _, class := range l.classes {
		class.byteRate = class.maxByteRate
		if l.byteRate > 0 {
			class.byteRate = min(class.byteRate, freeRate/float64(remainingCount))
		}
		freeRate -= class.byteRate * float64(len(class.finishes))
		remainingCount -= len(class.finishes)

		remainingSeconds := max(0, class.finishes[0].key-class.servedBytes) / class.byteRate
		finishAt := l.updatedAt + time.Duration(math.Ceil(remainingSeconds*float64(time.Second)))
		if finishAt < l.nextFinishAt {
			l.nextClass, l.nextFinishAt = class, finishAt
		}
	}
}
