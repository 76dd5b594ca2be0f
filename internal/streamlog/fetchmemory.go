package streamlog

import (
	"cmp"
	"container/list"
	"context"
	"net/netip"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// slowFetchAge is the age from which a fetch yields its memory to any other. It has had as long as
	// a read and a live body together.
	slowFetchAge = readTimeout + timeouts.BodyDeadline
	// memoryRetryInterval separates the attempts of a fetch that waits for memory.
	memoryRetryInterval = 50 * time.Millisecond
)

// fetchMemory bounds the memory of the window fetches, which need no credentials. At its limit it evicts
// the oldest fetch of the client that uses more than the requester would, or else a slow one. So a client
// that does not read its responses blocks nobody.
type fetchMemory struct {
	mu        sync.Mutex // Guards the fields below, and those of all reservations.
	freeBytes int64
	clients   map[netip.Addr]*fetchClient
}

type fetchClient struct {
	usedBytes    int64
	reservations list.List // Oldest first.
}

// fetchReservation is the memory of one segment.
type fetchReservation struct {
	address netip.Addr
	// evict ends the fetches that use the segment. It does not block.
	evict context.CancelFunc

	byteCount  int64
	reservedAt time.Time
	element    *list.Element // Nil while byteCount is 0.
}

// reserveBytes repeats tryReserve until ctx ends.
func (m *fetchMemory) reserveBytes(ctx context.Context, reservation *fetchReservation, byteCount int64) (isReserved bool) {
	for !m.tryReserve(reservation, byteCount) {
		if !timing.SleepFor(ctx, memoryRetryInterval) {
			return false
		}
	}
	return true
}

func (m *fetchMemory) isReserved(reservation *fetchReservation) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return reservation.byteCount > 0
}

// tryReserve sets the size of reservation, and reports whether it fits. A size of 0 releases it.
func (m *fetchMemory) tryReserve(reservation *fetchReservation, byteCount int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for addedBytes := byteCount - reservation.byteCount; addedBytes > m.freeBytes; {
		victim := m.selectVictim(reservation, addedBytes)
		if victim == nil {
			return false
		}
		victim.evict()
		m.resizeReservation(victim, 0)
	}
	m.resizeReservation(reservation, byteCount)
	return true
}

// selectVictim returns nil if requester must wait. Like resizeReservation, it requires m.mu.
func (m *fetchMemory) selectVictim(requester *fetchReservation, addedBytes int64) (victim *fetchReservation) {
	largestBytes := addedBytes
	if own := m.clients[requester.address]; own != nil {
		largestBytes += own.usedBytes
	}
	var slowest *fetchReservation
	for _, client := range m.clients {
		oldest := client.reservations.Front().Value.(*fetchReservation)
		if remainingBytes := client.usedBytes - oldest.byteCount; remainingBytes >= largestBytes {
			victim, largestBytes = oldest, remainingBytes
		}
		if time.Since(oldest.reservedAt) > slowFetchAge && oldest != requester &&
			(slowest == nil || oldest.reservedAt.Before(slowest.reservedAt)) {
			slowest = oldest
		}
	}
	return cmp.Or(victim, slowest)
}

func (m *fetchMemory) resizeReservation(resized *fetchReservation, byteCount int64) {
	client := m.clients[resized.address]
	if resized.element == nil {
		if byteCount == 0 {
			return
		}
		if client == nil {
			client = new(fetchClient)
			m.clients[resized.address] = client
		}
		resized.reservedAt, resized.element = time.Now(), client.reservations.PushBack(resized)
	}
	client.usedBytes += byteCount - resized.byteCount
	m.freeBytes -= byteCount - resized.byteCount
	resized.byteCount = byteCount
	if byteCount > 0 {
		return
	}
	client.reservations.Remove(resized.element)
	resized.element = nil
	if client.usedBytes == 0 {
		delete(m.clients, resized.address)
	}
}
