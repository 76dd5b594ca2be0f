package hlsupload

import (
	"bytes"
	"context"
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
)

// fakeCluster applies the upload rules of docs/api.md to one stream with the key "key".
type fakeCluster struct {
	mu                sync.Mutex
	saved             []*segment.Segment
	broadcastID       string
	bodies            map[uint64][]byte // Of broadcastID, by index.
	numbers           map[uint64]uint64 // Of bodies.
	nextIndex         uint64
	busyUntil         time.Time
	endedIDs          []string
	interruptedID     string
	lostResponseCount int
	epoch             uint64
	// recordDelay is how long the result of GetStream is in transit.
	recordDelay time.Duration
}

func (f *fakeCluster) UploadSegment(_ context.Context, upload ingest.Upload) (ingest.Result, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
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
	isNew := upload.BroadcastID != f.broadcastID
	switch earlier := f.bodies[upload.Index]; {
	case slices.Contains(f.endedIDs, upload.BroadcastID):
		return ingest.Result{}, api.ProblemBroadcastEnded
	case isNew && f.broadcastID != "" && time.Now().Before(f.busyUntil):
		return ingest.Result{}, api.ProblemStreamBusy
	case isNew:
		f.broadcastID, f.bodies, f.numbers = upload.BroadcastID, make(map[uint64][]byte), make(map[uint64]uint64)
		f.epoch++
	case bytes.Equal(earlier, upload.Body):
		return ingest.Result{Number: f.numbers[upload.Index]}, ""
	case earlier != nil:
		return ingest.Result{}, api.ProblemContentConflict
	case upload.Index < f.nextIndex:
		return ingest.Result{}, api.ProblemIndexPassed
	}
	f.saved = append(f.saved, &segment.Segment{Body: upload.Body, Info: segment.Info{
		Number: uint64(len(f.saved) + 1), Duration: upload.Duration, ContentType: upload.ContentType,
		Discontinuity: len(f.saved) > 0 && (isNew || upload.Index != f.nextIndex),
	}})
	f.bodies[upload.Index], f.nextIndex, f.busyUntil = upload.Body, upload.Index+1, time.Now().Add(4*time.Second)
	f.numbers[upload.Index] = uint64(len(f.saved))
	return ingest.Result{Number: uint64(len(f.saved)), Created: true}, ""
}

func (f *fakeCluster) EndBroadcast(_ context.Context, _, _, broadcastID string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if broadcastID == f.broadcastID {
		f.broadcastID, f.endedIDs = "", append(f.endedIDs, broadcastID)
		f.epoch++
	}
	return nil
}

func (f *fakeCluster) ListWindow(context.Context, string) ([]segment.Info, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.saved) == 0 {
		return nil, cluster.ErrStreamUnknown
	}
	return []segment.Info{f.saved[len(f.saved)-1].Info}, nil
}

func (f *fakeCluster) ReadSegment(_ context.Context, _ string, number uint64) (*segment.Segment, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saved[number-1], nil
}

func (f *fakeCluster) VerifyKey(_ context.Context, _, key string) error {
	if key != "key" {
		return metadata.ErrInvalidKey
	}
	return nil
}

func (f *fakeCluster) GetStream(ctx context.Context, _ string) (metadata.StreamRecord, error) {
	defer time.Sleep(f.recordDelay)
	f.mu.Lock()
	defer f.mu.Unlock()
	return metadata.StreamRecord{Epoch: f.epoch, Live: f.broadcastID != "", BroadcastID: f.broadcastID}, ctx.Err()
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
