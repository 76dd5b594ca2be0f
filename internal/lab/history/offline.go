package history

import (
	"net/http"
	"strings"
)

// offlineAnswer is a 404 for a viewer, or a 410 for one without a position. Only the publisher's history shows whether it was true.
type offlineAnswer struct {
	SentAt, FinishedAt instant
	ViewerID           uint64
	Host               string
	Status             int
}

// recordOfflineAnswer keeps exchange if it has told the viewer that its stream is offline or has ended.
// A 410 for a viewer with a position may concern an earlier broadcast, so recordEnd keeps it with that position.
func (v *Viewer) recordOfflineAnswer(exchange *Exchange) {
	isAdmitted := v.session.isAdmitted && getStreamName(exchange.Stream) == getStreamName(v.session.stream)
	hasPosition := exchange.Kind != KindPlayerEntry && (isAdmitted || exchange.HasAfter && !exchange.IsJoin)
	isOffline := exchange.Status == http.StatusNotFound || exchange.Status == http.StatusGone && !hasPosition
	if !isOffline || exchange.Kind == KindLeave || exchange.Kind == KindPlayerSegment {
		return
	}
	v.recorder.state.addOfflineAnswers(strings.Clone(exchange.Stream), // The field is a slice of a request URL.
		offlineAnswer{newInstant(exchange.SentAt), newInstant(exchange.FinishedAt), v.info.ID, exchange.Host, exchange.Status})
}

func (s *state) addOfflineAnswers(name string, answers ...offlineAnswer) {
	stream := s.ensureStream(name)
	stream.offlineAnswers = append(stream.offlineAnswers, answers...)
}

// validateOfflineAnswers checks that no offlineAnswer lies between two saves of one broadcast. The schedule is no evidence that
// a broadcast runs: its first save can be late, and the cluster can end it early.
func (v streamValidator) validateOfflineAnswers() {
	if len(v.stream.offlineAnswers) == 0 {
		return
	}
	type saveInterval struct {
		firstNumber     uint64
		firstAt, lastAt instant
	}
	var broadcasts []saveInterval
	v.visitAcknowledged(func(previousNumber, number uint64, previous, record *segmentRecord) {
		if previousNumber == 0 || previous.upload.broadcastHash != record.upload.broadcastHash {
			broadcasts = append(broadcasts, saveInterval{firstNumber: number, firstAt: record.availableAt})
		}
		broadcasts[len(broadcasts)-1].lastAt = record.availableAt
	})
	for _, answer := range v.stream.offlineAnswers {
		v.Totals.OfflineAnswerCount++
		if len(broadcasts) == 0 || answer.SentAt.measureSince(broadcasts[0].firstAt) <= v.clockError {
			v.Totals.OfflineBeforeSaveCount++
		}
		for _, broadcast := range broadcasts {
			age := answer.SentAt.measureSince(broadcast.firstAt)
			if age > v.clockError && broadcast.lastAt.measureSince(answer.FinishedAt) > v.clockError+summaryResolution {
				violation := v.newViolation(ClauseFalseEnd, broadcast.firstNumber, answer.FinishedAt)
				violation.ViewerID = answer.ViewerID
				v.reportViolation(violation,
					"%s answered %d to a request sent %v after this segment was available, but its broadcast continues", answer.Host, answer.Status, age)
			}
		}
	}
}
