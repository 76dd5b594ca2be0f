package history

import (
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/segment"
)

// streamValidator decides the clauses that need all records of one stream. Viewer decides those
// that need only the exchanges of one viewer.
type streamValidator struct {
	*aggregates
	name    string
	stream  *streamRecord
	numbers []uint64 // Ascending.
	// firstAvailable[i] is the number in numbers[i:] that was available first, or 0.
	firstAvailable []uint64
	// clockError bounds the error of a difference between two instants.
	clockError time.Duration
}

func (a *aggregates) validateStream(name string, stream *streamRecord, clockError time.Duration) {
	validator := streamValidator{a, name, stream, stream.listNumbers(), make([]uint64, len(stream.segments)+1), clockError}
	var firstNumber uint64
	var firstAt instant
	for index, number := range slices.Backward(validator.numbers) {
		if availableAt := stream.segments[number].availableAt; availableAt != 0 && availableAt == selectEarliest(firstAt, availableAt) {
			firstNumber, firstAt = number, availableAt
		}
		validator.firstAvailable[index] = firstNumber
	}
	validator.validateSaved()
	validator.validateRetries()
	validator.validateOrder()
	validator.validateOfflineAnswers()
	validator.validateParts()
	validator.validateSkips()
	validator.validateJoins()
	validator.collectWaits()
}

func (v streamValidator) newViolation(clause Clause, number uint64, at instant) Violation {
	return Violation{Clause: clause, At: at.toTime(), Stream: v.name, Number: number}
}

// validateSaved checks that no fetch that began inside the window failed.
func (v streamValidator) validateSaved() {
	for _, fetch := range v.stream.failedFetches {
		if fetch.IsPart {
			v.validatePartFetch(fetch)
			continue
		}
		record := v.stream.segments[fetch.Number]
		if record == nil || record.availableAt == 0 {
			continue
		}
		startedAt := newInstant(fetch.StartedAt)
		age := startedAt.measureSince(record.availableAt)
		if age < v.clockError || age > segment.WindowDuration-v.clockError {
			continue
		}
		clause := ClauseFetchFailed
		if fetch.Status == 0 || fetch.Status == http.StatusServiceUnavailable {
			clause = ClauseFetchUnanswered
		}
		v.reportViolation(v.newViolation(clause, fetch.Number, startedAt),
			"fetch began %v after the segment was available and ended with status %d, expected 200", age, fetch.Status)
	}
}

// validateOneContent checks two records of one number against each other.
func (a *aggregates) validateOneContent(stream string, number uint64, first, second *segmentRecord) {
	sharedFlags := first.flags & second.flags
	hasOtherContent := sharedFlags&flagHasContent != 0 && first.content != second.content
	if hasOtherContent || (sharedFlags&flagAcknowledged != 0 && first.upload != second.upload) {
		at := max(first.availableAt, second.availableAt).toTime()
		a.reportViolation(Violation{Clause: ClauseContentConflict, At: at, Stream: stream, Number: number},
			"number has content %016x (upload %v) and content %016x (upload %v)",
			first.content, first.upload, second.content, second.upload)
	}
}

// visitAcknowledged calls visit with each acknowledged number and the acknowledged one before it,
// which is 0 for the first.
func (v streamValidator) visitAcknowledged(visit func(previousNumber, number uint64, previous, record *segmentRecord)) {
	previousNumber, previous := uint64(0), new(segmentRecord)
	for _, number := range v.numbers {
		if record := v.stream.segments[number]; record.flags&flagAcknowledged != 0 {
			visit(previousNumber, number, previous, record)
			previousNumber, previous = number, record
		}
	}
}

// countSegments returns how many numbers in first..last a client has received. A restart may leave
// other numbers unused.
func (v streamValidator) countSegments(first, last uint64) (count uint64) {
	index, _ := slices.BinarySearch(v.numbers, first)
	for ; index < len(v.numbers) && v.numbers[index] <= last; index++ {
		if v.stream.segments[v.numbers[index]].flags&flagHasContent != 0 {
			count++
		}
	}
	return count
}

// validateRetries checks that no upload has two numbers. A broadcast that has more segments than
// indexes saved an upload twice, even if only one of the numbers was acknowledged.
func (v streamValidator) validateRetries() {
	numbersByUpload := make(map[uploadID]uint64)
	v.visitAcknowledged(func(previousNumber, number uint64, previous, record *segmentRecord) {
		violation := v.newViolation(ClauseRetryRenumbered, number, record.availableAt)
		isSameBroadcast := previousNumber != 0 && previous.upload.broadcastHash == record.upload.broadcastHash
		if otherNumber, found := numbersByUpload[record.upload]; found {
			v.reportViolation(violation, "index %d was also acknowledged as number %d", record.upload.index, otherNumber)
		} else if isSameBroadcast && record.upload.index < previous.upload.index+v.countSegments(previousNumber+1, number) {
			v.reportViolation(violation, "index %d follows index %d, which has number %d",
				record.upload.index, previous.upload.index, previousNumber)
		}
		numbersByUpload[record.upload] = number
	})
}

// validateOrder checks that no upload was lost, that lost uploads and new broadcasts were marked,
// and that no viewer was
// told of the end of a broadcast that has a later segment.
func (v streamValidator) validateOrder() {
	v.visitAcknowledged(func(previousNumber, number uint64, previous, record *segmentRecord) {
		if previousNumber == 0 {
			return
		}
		isSameBroadcast := previous.upload.broadcastHash == record.upload.broadcastHash
		hasLostUploads := record.upload.index > previous.upload.index+(number-previousNumber)
		if (!isSameBroadcast || hasLostUploads) && v.isUnmarked(previousNumber+1, number) {
			v.reportViolation(v.newViolation(ClauseMissingDiscontinuity, number, record.availableAt),
				"upload %v does not continue upload %v, but was delivered without a discontinuity", record.upload, previous.upload)
		}
		if isSameBroadcast && hasLostUploads {
			v.reportViolation(v.newViolation(ClauseUploadDropped, number, record.availableAt),
				"index %d follows index %d, so the broadcaster dropped a segment", record.upload.index, previous.upload.index)
		}
		if isSameBroadcast && previous.flags&flagEnded != 0 {
			v.reportViolation(v.newViolation(ClauseFalseEnd, previousNumber, record.availableAt),
				"a viewer received 410 after this segment, but the broadcast continues with number %d", number)
		}
		if isSameBroadcast && previous.offlineAt != 0 {
			v.reportViolation(v.newViolation(ClauseDropped, previousNumber, previous.offlineAt),
				"a viewer received 404 after this segment, but the broadcast continues with number %d", number)
		}
	})
}

// isUnmarked reports whether every number in first..last was delivered without a discontinuity.
func (v streamValidator) isUnmarked(first, last uint64) bool {
	for number := first; number <= last; number++ {
		if record := v.stream.segments[number]; record == nil || record.flags&flagUnmarked == 0 {
			return false
		}
	}
	return true
}

// validateOverload checks that no new viewer was admitted in a region while a displaced viewer of
// that region received only refusals. It ignores the first and the last second of each streak.
func (a *aggregates) validateOverload() {
	for streak, viewerCount := range a.RefusalStreaks {
		joinCount := 0
		for second := streak.FirstSecond + 1; second < streak.LastSecond; second++ {
			joinCount += a.JoinCounts[regionSecond{streak.Region, second}]
		}
		if joinCount == 0 {
			continue
		}
		for range viewerCount {
			a.reportViolation(Violation{Clause: ClauseDisplacedOutranked, At: time.Unix(streak.LastSecond, 0).UTC()},
				"region %d admitted %d new viewers while it refused a displaced viewer for %d s",
				streak.Region, joinCount, streak.LastSecond-streak.FirstSecond)
		}
	}
}
