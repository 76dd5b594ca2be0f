package hlsupload

import (
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"bitlark.example/bitlark/internal/metadata"
)

const (
	maxRunCount = 64
	// An encoder may write recordBurstBytes to etcd at once, and then recordBytesPerSecond. A write counts as at least minRecordBytes.
	recordBurstBytes     = 512 << 10
	recordBytesPerSecond = 4 << 10
	minRecordBytes       = 2 << 10
)

// encoder is this server's state of the requests with one stream key.
type encoder struct {
	service      *Service
	stream, key  string
	keyDigest    [sha256.Size]byte
	losses       lossDetector
	recordWrites *rate.Limiter
	usedAt       time.Time // Guarded by Service.mu.
	// needsOwnerCheck is true from a confirmation of the key by the owner until this server has verified it. Service.mu guards it.
	needsOwnerCheck bool

	mu      sync.Mutex    // Guards the fields below, and those of each run and ticket.
	changed chan struct{} // Closed and replaced by each updateState.
	stored  metadata.EncoderRecord
	runs    map[uint64]*run
	tickets []*ticket
	// steppedAt is the time of the latest step of the start of a run, and outageAt that of the latest sign of an outage; see deadline.go.
	steppedAt, outageAt time.Time
	// recoveredAt is the end of the latest wait for the key; see predecessor.go.
	recoveredAt time.Time
}

// run is this server's state of one ffmpeg process.
type run struct {
	*encoder
	name uint64
	// mayStart is closed once the run need not wait for earlier ones. startOnce begins that wait.
	mayStart  chan struct{}
	startOnce sync.Once

	// record is the run's latest known record. It outlasts the stored one.
	record     metadata.EncoderRecord
	listings   listings
	firstFiles firstFiles
	// lastSaved has the latest file that this server has saved, without its body, for each rendition or "".
	lastSaved map[string]*file
	variants  variantOffers
	// pendingInitSectionCount is the number of initialization sections that this server has received and is storing.
	pendingInitSectionCount int
	// hasInitSectionTimedOut is true once this server has refused a file for the lack of its initialization section.
	hasInitSectionTimedOut bool
	// interruptedIndex is that of a file whose broadcast has ended with an unknown outcome, or nil.
	interruptedIndex *uint64
}

func newEncoder(service *Service, stream, key string) *encoder {
	return &encoder{
		service: service, stream: stream, key: key, keyDigest: sha256.Sum256([]byte(key)), losses: lossDetector{service: service, stream: stream},
		recordWrites: rate.NewLimiter(recordBytesPerSecond, recordBurstBytes), changed: make(chan struct{}), runs: make(map[uint64]*run),
	}
}

func (e *encoder) openRun(name uint64) *run {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.runs[name] == nil {
		if len(e.runs) >= maxRunCount {
			delete(e.runs, slices.Min(slices.Collect(maps.Keys(e.runs))))
		}
		e.runs[name] = &run{
			encoder: e, name: name, mayStart: make(chan struct{}), record: metadata.EncoderRecord{KeyDigest: e.keyDigest[:], RunName: name},
			lastSaved: make(map[string]*file), variants: newVariantOffers(),
		}
	}
	return e.runs[name]
}

// readState calls read with e.mu held. The returned channel is closed by the next updateState.
func (e *encoder) readState(read func()) <-chan struct{} {
	e.mu.Lock()
	defer e.mu.Unlock()
	read()
	return e.changed
}

// updateState calls update with e.mu held, and wakes the waiting requests.
func (e *encoder) updateState(update func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	update()
	close(e.changed)
	e.changed = make(chan struct{})
}

// waitUntil reports whether isDone, which it calls with e.mu held, holds by deadline.
func (e *encoder) waitUntil(deadline time.Time, isDone func() bool) bool {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return e.waitForState(ctx, isDone)
}

// waitForState is waitUntil with the end of ctx as its deadline.
func (e *encoder) waitForState(ctx context.Context, isDone func() bool) bool {
	for {
		var result bool
		changed := e.readState(func() { result = isDone() })
		if result {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
