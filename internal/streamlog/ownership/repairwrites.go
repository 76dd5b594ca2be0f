package ownership

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

const (
	// maxRepairWriteDelay is the time that the repair's writes in flight may add to a commit of the log.
	maxRepairWriteDelay = 150 * time.Millisecond
	minRepairWriteBytes = 256 << 10
	// No fetch starts while the queue has maxRepairQueueFactor times limitBytes, which takes the disk about a second.
	maxRepairQueueFactor = 8
)

// repairWrites makes saves precede repairs on the disk. A save is written at once. A fetched entry waits in a queue, from
// which the log gets only the bytes that it commits in maxRepairWriteDelay. That wait does not count as a stall of the disk.
type repairWrites struct {
	queue       []queuedWrite
	queuedBytes int
	// inFlight has the body size of each write that has left the queue.
	inFlight                  map[segmentlog.Key]int
	inFlightBytes, limitBytes int
	// baseWriteTime is the duration of the latest write, or the shortest during a repair since probeKey.
	baseWriteTime time.Duration
	// probeKey is the latest write that has started within the least limit. The repair cannot have made it slow.
	probeKey segmentlog.Key
}

type queuedWrite struct {
	window *window
	entry  *entry
	body   []byte
}

func newRepairWrites() repairWrites {
	return repairWrites{inFlight: make(map[segmentlog.Key]int), limitBytes: minRepairWriteBytes}
}

// storeFetchedEntry is storeEntry for an entry that no save waits for.
func (w *window) storeFetchedEntry(added *entry, body []byte) {
	n := w.stream.node
	if reserved, r := w.reserveEntry(added), &n.repairWrites; reserved != nil {
		r.queue, r.queuedBytes = append(r.queue, queuedWrite{w, reserved, body}), r.queuedBytes+len(body)
		r.startWrites()
	}
}

func (r *repairWrites) isQueueFull() bool { return r.queuedBytes >= maxRepairQueueFactor*r.limitBytes }

func (r *repairWrites) startWrites() {
	for len(r.queue) > 0 && (len(r.inFlight) == 0 || r.inFlightBytes+len(r.queue[0].body) <= r.limitBytes) {
		next := r.queue[0]
		r.queue[0], r.queue = queuedWrite{}, r.queue[1:]
		r.startWrite(next)
	}
}

func (r *repairWrites) startWrite(next queuedWrite) {
	key := next.window.getLogKey(next.entry.getKey())
	r.addInFlight(key, len(next.body))
	r.queuedBytes -= len(next.body)
	next.window.writeEntry(key, next.entry, next.body)
}

func (r *repairWrites) addInFlight(key segmentlog.Key, byteCount int) {
	if r.limitBytes == minRepairWriteBytes && r.inFlightBytes+byteCount <= max(minRepairWriteBytes, byteCount) {
		r.probeKey = key
	}
	r.inFlight[key] = byteCount
	r.inFlightBytes += byteCount
}

// expediteWrite starts the write of awaited if it is in the queue, because a takeover needs it as its tail.
func (r *repairWrites) expediteWrite(awaited *entry) {
	if index := slices.IndexFunc(r.queue, func(queued queuedWrite) bool { return queued.entry == awaited }); index >= 0 {
		next := r.queue[index]
		r.queue = slices.Delete(r.queue, index, index+1)
		r.startWrite(next)
	}
}

// completeWrite follows every write of the log. While entries wait, each fast commit doubles limitBytes, a timely one adds
// a quarter, and a late one halves it. A write may wait for one commit before its own.
// While lacksCPU, writeTime includes the wait of the result.
func (r *repairWrites) completeWrite(key segmentlog.Key, writeTime time.Duration, lacksCPU bool) {
	if len(r.inFlight) == 0 || r.baseWriteTime == 0 || writeTime < r.baseWriteTime || key == r.probeKey && !lacksCPU {
		r.baseWriteTime = max(writeTime, 1)
	}
	byteCount, isRepair := r.inFlight[key]
	if !isRepair {
		return
	}
	delete(r.inFlight, key)
	r.inFlightBytes -= byteCount
	switch isLate := writeTime > 2*r.baseWriteTime+maxRepairWriteDelay; {
	case isLate && !lacksCPU:
		r.limitBytes = max(r.limitBytes-byteCount/2, minRepairWriteBytes)
	case isLate || len(r.queue) == 0:
	case writeTime <= r.baseWriteTime+maxRepairWriteDelay/2:
		r.limitBytes += byteCount
	default:
		r.limitBytes += byteCount / 4
	}
	r.startWrites()
}
