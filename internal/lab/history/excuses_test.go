package history

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/api"
)

func TestRetryDoesNotHideADelayedSave(t *testing.T) {
	// The script's attempt fails at second 7, and the other one is acknowledged at 7.3.
	newScript := func(sentSeconds float64, isRecordedLast bool) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(1)
			if isRecordedLast {
				s.acknowledgeUpload(7.3, "first", 1, 2)
			}
			s.publisher.RecordUpload(Upload{
				Timing: Timing{SentAt: getTime(sentSeconds), FinishedAt: getTime(7)}, Stream: testStream, BroadcastID: "first", Index: 1, HasRetryHint: true,
				Status: http.StatusServiceUnavailable,
			})
			if !isRecordedLast {
				s.acknowledgeUpload(7.3, "first", 1, 2)
			}
		}
	}
	runScenarios(t, []scenarioTest{
		{"retry after 3.3 s", newScript(4, false), expectOne(ClauseSaveDelayed)},
		{"first attempt that ends after the second", newScript(4, true), expectOne(ClauseSaveDelayed)},
		{"acknowledgement after an attempt of the next upload", func(s *scenario) {
			s.publishSegments(1)
			s.publisher.RecordUpload(Upload{Timing: Timing{SentAt: getTime(6), FinishedAt: getTime(7)}, Stream: testStream, BroadcastID: "first", Index: 2})
			s.publisher.RecordUpload(Upload{
				Timing: Timing{SentAt: getTime(4), FinishedAt: getTime(7.3)}, Stream: testStream, BroadcastID: "first", Index: 1, Status: http.StatusCreated, Number: 2,
			})
		}, expectOne(ClauseSaveDelayed)},
		{"retry after 1.3 s", newScript(6, false), nil},
	})
}

func TestIdleTimeBeforeASaveExcusesNoLateness(t *testing.T) {
	// Number 2 is available at second 4. The viewer does not ask from 2.2 to sentSeconds.
	newScript := func(sentSeconds, finishedSeconds float64) func(*scenario) {
		return newExactScript(newDelivery(2.2, 1), setHeadersTime(sentSeconds+0.05, newDelivery(finishedSeconds, 2)))
	}
	runScenarios(t, []scenarioTest{
		{"idle before the save, and late", newScript(3.9, 10.5), expectOne(ClauseLate)},
		{"idle before the save, and in time", newScript(3.9, 9.95), nil},
		{"idle until after the save, and late", newScript(5, 11.1), expectOne(ClauseLate)},
		{"idle until after the save, and in time", newScript(5, 10.9), nil},
	})
}

func TestFailureOfAStreamWithoutASnapshotIsUndecided(t *testing.T) {
	recorder := NewRecorder(Options{})
	script := scenario{publisher: recorder, viewers: recorder}
	fault := Fault{Kind: FaultStop, Hosts: []string{otherServer}, UnknownStreams: map[string]bool{testStream: true}}
	addFault(2, 9, fault, newWatchScript(7, newDelivery(2.2, 1), newSkip(6.2, 2, 3)))(&script)
	checker := NewChecker()
	mergeRecorder(t, checker, recorder, nil)
	if result := checker.CheckPromises(script.options); result.UndecidedCount != 1 || result.ExcusedViolationCount != 0 || result.ViolationCount != 0 {
		t.Errorf("result = %+v, expected only one undecided failure", result)
	}
}

func TestJoinCountsAtItsResponse(t *testing.T) {
	// The displaced viewer is refused from second 4 to 13.
	newScript := func(sentSeconds, answeredSeconds float64) func(*scenario) {
		return withFault(3, 20, false, func(s *scenario) {
			s.publishSegments(10)
			s.watchStream(ViewerInfo{}, 13, newDelivery(2.2, 1), newResponse(3, 0), newRefusal(4, api.ProblemNoCapacity), newRefusal(13, api.ProblemNoCapacity))
			s.watchStream(ViewerInfo{}, answeredSeconds,
				modifyExchange(newDelivery(answeredSeconds, uint64(answeredSeconds/2)), func(e *Exchange) { e.SentAt = getTime(sentSeconds) }))
		})
	}
	runScenarios(t, []scenarioTest{
		{"asked before the refusals, and admitted among them", newScript(2.5, 8.5), expectOne(ClauseDisplacedOutranked)},
		{"asked among the refusals, and admitted after them", newScript(8.5, 16.5), nil},
	})
}
