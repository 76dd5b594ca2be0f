package hlsupload

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// windowDuration is how long fakeCluster lists a segment.
const windowDuration = 5 * time.Minute

var errOutage = errors.New("the fake is unreachable")

// fakeCluster applies the upload rules of docs/api.md to one stream, whose key is "key" unless replacedKey is set.
type fakeCluster struct {
	mu                sync.Mutex
	saved             []*segment.Segment
	records           []metadata.SegmentRecord // Of saved.
	broadcastID       string
	busyUntil         time.Time
	endedIDs          []string
	interruptedID     string
	lostResponseCount int
	epoch             uint64
	encoder           metadata.EncoderRecord
	replacedKey       string
	// lostCount is the number of segments, from the first, that no server has any longer.
	lostCount int
	// etcd answers nothing before etcdReturnsAt.
	etcdReturnsAt time.Time
	// startedAt is the origin of the times of a backlogCase.
	startedAt time.Time
	// recordDelay is how long the result of GetStream is in transit.
	recordDelay time.Duration
}

func (f *fakeCluster) UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	f.mu.Lock()
	isNew := upload.BroadcastID != f.broadcastID
	f.mu.Unlock()
	if isNew {
		if err := f.waitForEtcd(ctx); err != nil {
			return ingest.Result{}, err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if upload.Key != cmp.Or(f.replacedKey, "key") {
		return ingest.Result{}, api.NewInvalidKeyProblem(upload.Stream)
	}
	if upload.BroadcastID == f.interruptedID {
		return ingest.Result{}, api.NewProblem(http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted, "outcome unknown")
	}
	result, problemType := f.saveUpload(upload)
	if problemType != "" {
		return result, api.NewProblem(http.StatusConflict, problemType, "rejected")
	}
	if f.lostResponseCount > 0 {
		f.lostResponseCount--
		return ingest.Result{}, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "outcome unknown")
	}
	return result, nil
}

func (f *fakeCluster) saveUpload(upload ingest.Upload) (ingest.Result, api.ProblemType) {
	isNew, digest, tail := upload.BroadcastID != f.broadcastID, sha256.Sum256(upload.Body), f.getTail()
	for _, earlier := range f.listWindow() {
		if earlier.BroadcastID == upload.BroadcastID && earlier.Index == upload.Index {
			if earlier.Digest != digest {
				return ingest.Result{}, api.ProblemContentConflict
			}
			return ingest.Result{Number: earlier.Number, Created: earlier.RequestID == upload.RequestID}, ""
		}
	}
	switch {
	case slices.Contains(f.endedIDs, upload.BroadcastID):
		return ingest.Result{}, api.ProblemBroadcastEnded
	case isNew && f.broadcastID != "" && time.Now().Before(f.busyUntil):
		return ingest.Result{}, api.ProblemStreamBusy
	case isNew:
		f.endBroadcast()
		f.broadcastID = upload.BroadcastID
		f.epoch++
	case upload.Index <= tail.Index:
		return ingest.Result{}, api.ProblemIndexPassed
	}
	info := segment.Info{
		Number: tail.Number + 1, Duration: upload.Duration, ContentType: upload.ContentType, Size: len(upload.Body), Digest: digest,
		Discontinuity: len(f.saved) > 0 && (isNew || upload.Index != tail.Index+1+upload.UnusedIndexCount),
	}
	f.saved = append(f.saved, &segment.Segment{Body: upload.Body, Info: info, SavedAt: time.Now()})
	f.records = append(f.records, metadata.SegmentRecord{Info: info, BroadcastID: upload.BroadcastID, Index: upload.Index, RequestID: upload.RequestID})
	f.busyUntil = time.Now().Add(4 * time.Second)
	return ingest.Result{Number: info.Number, Created: true}, ""
}

func (f *fakeCluster) getTail() (tail metadata.SegmentRecord) {
	if len(f.records) > 0 {
		tail = f.records[len(f.records)-1]
	}
	return tail
}

func (f *fakeCluster) listWindow() []metadata.SegmentRecord {
	first := f.lostCount
	for first < len(f.saved) && time.Since(f.saved[first].SavedAt) > windowDuration {
		first++
	}
	return slices.Clone(f.records[first:])
}

func (f *fakeCluster) EndBroadcast(ctx context.Context, _, _, broadcastID string) error {
	if err := f.waitForEtcd(ctx); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if broadcastID == f.broadcastID {
		f.endBroadcast()
	}
	return nil
}

func (f *fakeCluster) endBroadcast() {
	if f.broadcastID != "" {
		f.broadcastID, f.endedIDs = "", append(f.endedIDs, f.broadcastID)
		f.epoch++
	}
}

// changeState calls change while no request uses f.
func (f *fakeCluster) changeState(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeCluster) ListUploads(context.Context, string) ([]metadata.SegmentRecord, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.saved) == 0 {
		return nil, cluster.ErrStreamUnknown
	}
	return f.listWindow(), nil
}

func (f *fakeCluster) ReadSegment(_ context.Context, _ string, number uint64) (*segment.Segment, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saved[number-1], nil
}

func (f *fakeCluster) VerifyKey(_ context.Context, _, key string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if key != cmp.Or(f.replacedKey, "key") {
		return metadata.ErrInvalidKey
	} else if len(f.saved) == 0 && time.Now().Before(f.etcdReturnsAt) { // No server has cached the key yet.
		return errOutage
	}
	return nil
}

func (f *fakeCluster) waitForEtcd(ctx context.Context) error {
	f.mu.Lock()
	delay := time.Until(f.etcdReturnsAt)
	f.mu.Unlock()
	if delay > 0 {
		timing.SleepFor(ctx, delay)
	}
	return ctx.Err()
}

func (f *fakeCluster) GetStream(ctx context.Context, _ string) (metadata.StreamRecord, error) {
	err := f.waitForEtcd(ctx)
	f.mu.Lock()
	record, delay := f.buildStreamRecord(), f.recordDelay
	f.mu.Unlock()
	time.Sleep(delay)
	return record, err
}

func (f *fakeCluster) buildStreamRecord() metadata.StreamRecord {
	record := metadata.StreamRecord{Revision: int64(f.epoch), Epoch: f.epoch, Live: f.broadcastID != "", BroadcastID: f.broadcastID}
	if !record.Live && f.lostCount < len(f.records) {
		record.Tail = f.getTail()
	}
	return record
}

func (f *fakeCluster) GetStreamAndEncoder(ctx context.Context, stream string) (metadata.StreamRecord, metadata.EncoderRecord, error) {
	record, streamErr := f.GetStream(ctx, stream)
	encoder, err := f.GetEncoder(ctx, stream)
	return record, encoder, cmp.Or(streamErr, err)
}

func (f *fakeCluster) GetEncoder(ctx context.Context, _ string) (metadata.EncoderRecord, error) {
	err := f.waitForEtcd(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.encoder, err
}

func (f *fakeCluster) SwapEncoder(ctx context.Context, _ string, record metadata.EncoderRecord) (metadata.StreamRecord, metadata.EncoderRecord, error) {
	err := f.waitForEtcd(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && record.Revision == f.encoder.Revision {
		f.encoder = record
		f.encoder.Revision++
	}
	return f.buildStreamRecord(), f.encoder, err
}

// describeSaved lists the bodies, with "|" for each discontinuity and "end" if none can follow.
func (f *fakeCluster) describeSaved() string {
	var words []string
	for _, saved := range f.saved {
		if saved.Discontinuity {
			words = append(words, "|")
		}
		words = append(words, string(saved.Body))
	}
	if len(f.endedIDs) > 0 && f.broadcastID == "" {
		words = append(words, "end")
	}
	return strings.Join(words, " ")
}
