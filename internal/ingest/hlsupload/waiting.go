package hlsupload

import (
	"bytes"
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// Servers list their waiting runs and blocked files in the metadata.EncoderRecord, so that later requests at other servers wait
// for them. The lists only delay requests. The owner's mark decides what is saved, so a failed call to etcd is ignored.

const (
	// blockedDelay is the time without an answer of the owner after which a file is listed as blocked.
	blockedDelay = time.Second
	// backlogExtension is added to the wait for an earlier run whenever that saves a file. Only a run that is faster than real time sustains the wait.
	backlogExtension = 400 * time.Millisecond
	// maxRunDelay leaves the rest of saveTimeout for the start of the broadcast.
	maxRunDelay = reorderTimeout + arrivalTimeout
)

// waitForEarlierRuns returns once the earlier runs have ended or timed out. Only the first call for a run polls.
func (r *run) waitForEarlierRuns(ctx context.Context) {
	r.startOnce.Do(func() {
		go func() {
			defer close(r.mayStart)
			ctx, cancel := context.WithTimeout(ctx, maxRunDelay)
			defer cancel()
			r.pollEarlierRuns(ctx)
		}()
	})
	<-r.mayStart
}

func (r *run) pollEarlierRuns(ctx context.Context) {
	var currentName, newestNumber uint64
	for idleSince := time.Now(); ; {
		stored, err := r.enqueueRun(ctx)
		earlierCount := slices.Index(stored.WaitingRuns, r.name)
		if err != nil || earlierCount < 0 {
			return
		}
		if stored.RunName != 0 && !stored.HasEnded {
			earlierCount++
		}
		if stored.RunName != currentName {
			currentName, idleSince = stored.RunName, time.Now()
		}
		hasTimedOut := time.Since(idleSince) >= time.Duration(earlierCount)*reorderTimeout && len(stored.BlockedIndexes) == 0
		if earlierCount == 0 || hasTimedOut || !timing.SleepFor(ctx, predecessorPollInterval) {
			return
		}
		read, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
		number, _ := r.service.readNewestNumber(read, r.stream) // A failure is no progress.
		if cancel(); number > newestNumber {
			newestNumber, idleSince = number, idleSince.Add(backlogExtension)
		}
	}
}

// enqueueRun returns the stored record, whose WaitingRuns has the run unless that or a later one has started.
func (r *run) enqueueRun(ctx context.Context) (metadata.EncoderRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
	defer cancel()
	stored, err := r.service.getOptions().Metadata.GetEncoder(ctx, r.stream)
	for err == nil {
		r.adoptRecord(stored)
		if !bytes.Equal(stored.KeyDigest, r.keyDigest[:]) {
			stored = metadata.EncoderRecord{Revision: stored.Revision, KeyDigest: r.keyDigest[:]}
		}
		position, isWaiting := slices.BinarySearch(stored.WaitingRuns, r.name)
		if isWaiting || stored.RunName >= r.name || len(stored.WaitingRuns) >= maxRunCount {
			break
		}
		stored.WaitingRuns = slices.Insert(slices.Clone(stored.WaitingRuns), position, r.name)
		stored, err = r.swapRecord(ctx, stored)
	}
	return stored, err
}

// updateHints applies change to the record of a run that has started.
func (r *run) updateHints(ctx context.Context, change func(*metadata.EncoderRecord)) {
	if record := r.getRecord(); record.Variant.FilePattern == "" && !record.HasRenditions() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalRecordTimeout)
	defer cancel()
	_ = r.updateRecord(ctx, func(record *metadata.EncoderRecord) error { change(record); return nil })
}

func (r *run) addBlockedIndex(ctx context.Context, index uint64) {
	r.updateHints(ctx, func(record *metadata.EncoderRecord) {
		if !slices.Contains(record.BlockedIndexes, index) && len(record.BlockedIndexes) < maxTicketCount {
			record.BlockedIndexes = append(slices.Clone(record.BlockedIndexes), index)
		}
	})
}

// removeBlockedIndexes removes the indexes up to savedIndex.
func (r *run) removeBlockedIndexes(ctx context.Context, savedIndex uint64) {
	isPassed := func(index uint64) bool { return index <= savedIndex }
	if slices.ContainsFunc(r.getRecord().BlockedIndexes, isPassed) {
		r.updateHints(ctx, func(record *metadata.EncoderRecord) {
			record.BlockedIndexes = slices.DeleteFunc(slices.Clone(record.BlockedIndexes), isPassed)
		})
	}
}

// hasBlockedPredecessor reads the record, and reports whether a server has listed a file that precedes own, and follows
// r.interruptedIndex. That index stays listed, so that other servers wait for the files behind it at this one.
func (r *run) hasBlockedPredecessor(ctx context.Context, own *ticket) bool {
	r.refreshRecord(ctx)
	var minIndex uint64
	r.readState(func() {
		if r.interruptedIndex != nil {
			minIndex = *r.interruptedIndex + 1
		}
	})
	return slices.ContainsFunc(r.getRecord().BlockedIndexes, func(index uint64) bool { return index >= minIndex && index+1 < own.rank })
}
