package linksim

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Backbone has one first-in, first-out queue for each ordered pair of regions. All processes of a host
// that open the same file share the queues. Only synthetic bodies wait in them: on a real link, the
// backlog is in the senders' socket buffers, which other connections bypass.
type Backbone struct {
	ratesBps []int64
	// idleTimes has the Unix time in nanoseconds at which the queue to each region is empty.
	idleTimes []atomic.Int64
}

// OpenBackbone maps the queues from region to the others. ratesBps has their full-size capacities, of
// which 0 is unlimited. The mapping lasts until the process ends.
func OpenBackbone(path string, region int, ratesBps []int64) (*Backbone, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the queues between regions: %w", err)
	}
	defer file.Close()
	regionCount := len(ratesBps)
	size := regionCount * regionCount * int(unsafe.Sizeof(atomic.Int64{}))
	truncateErr := file.Truncate(int64(size))
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateErr, err); err != nil {
		return nil, fmt.Errorf("map %d bytes of %s: %w", size, path, err)
	}
	idleTimes := unsafe.Slice((*atomic.Int64)(unsafe.Pointer(&memory[0])), regionCount*regionCount)
	return &Backbone{ratesBps: ratesBps, idleTimes: idleTimes[region*regionCount:][:regionCount]}, nil
}

// enqueueBytes returns the time from now until byteCount more bytes have left for region.
func (b *Backbone) enqueueBytes(now time.Time, region int, byteCount int64) time.Duration {
	if b == nil || b.ratesBps[region] == 0 {
		return 0
	}
	sendDuration := int64(8 * float64(byteCount) / float64(b.ratesBps[region]) * float64(time.Second))
	for {
		idleAt := b.idleTimes[region].Load()
		if sentAt := max(idleAt, now.UnixNano()) + sendDuration; b.idleTimes[region].CompareAndSwap(idleAt, sentAt) {
			return time.Duration(sentAt - now.UnixNano())
		}
	}
}

// crossBackbone counts a chunk that has left the sender's own link at now, and returns its delay between regions.
func (s *sender) crossBackbone(now time.Duration, sent *chunk) time.Duration {
	emulator, route := s.conn.emulator, s.conn.route
	if !sent.isPayload || route.hasClient() || route.local.Region == route.remote.Region {
		return 0
	}
	emulator.interRegionBytes[route.remote.Region].Add(sent.charge)
	return emulator.options.Backbone.enqueueBytes(emulator.startedAt.Add(now), route.remote.Region, sent.charge)
}

// TakeInterRegionBytes returns the full size of the synthetic bodies that this process has sent to the nodes of
// region since the previous call. It is 0 for the process's own region.
func (e *Emulator) TakeInterRegionBytes(region int) int64 { return e.interRegionBytes[region].Swap(0) }
