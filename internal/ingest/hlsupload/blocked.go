package hlsupload

import (
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// recordIfDelayed adds the named files of this server to the record if ctx, that of the request of arrived, lasts for paceTolerance.
// It does not take the turn, which a call to a failed holder can keep for seconds while another server gets the later files.
func (e *encoder) recordIfDelayed(ctx context.Context, arrived metadata.EncoderFile) {
	for delay := paceTolerance; ; delay = retryDelay {
		if timing.SleepFor(ctx, delay); ctx.Err() != nil {
			return
		}
		if e.delayedRecording.TryAcquire(1) {
			isDone := e.recordNamedFiles(ctx, arrived)
			if e.delayedRecording.Release(1); isDone {
				return
			}
		}
	}
}

// recordNamedFiles makes one attempt, unless it reports that the record has arrived or cannot take it.
func (e *encoder) recordNamedFiles(ctx context.Context, arrived metadata.EncoderFile) (isDone bool) {
	if e.recordWrites.Tokens() <= recordBurstBytes/2 {
		return true
	}
	record, err := e.service.options.Metadata.GetEncoder(ctx, e.stream)
	if err != nil {
		return false
	}
	isRecorded := func(f metadata.EncoderFile) bool {
		return slices.ContainsFunc(record.Waiting, (&file{EncoderFile: f}).isRequest)
	}
	if isRecorded(arrived) {
		return true
	}
	record.Waiting = slices.DeleteFunc(slices.Clone(record.Waiting), isForgotten)
	for _, local := range e.queue.copyBacklog().files {
		if local.arrived.RunName != 0 && !isRecorded(local.arrived) {
			record.Waiting = append(record.Waiting, local.arrived)
		}
	}
	if record.Waiting = trimWaitingFiles(record.Waiting); !isRecorded(arrived) {
		return true
	}
	if nextSwapAt := e.nextSwapAt.Load(); nextSwapAt == nil || !time.Now().Before(*nextSwapAt) {
		_, _, _ = e.writeRecord(ctx, record) // The next attempt reads the outcome.
	}
	return false
}
