package history

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/api"
)

func TestFaultExcusesOnlyWhatItTouched(t *testing.T) {
	first := newDelivery(2.2, 1)
	closed, skipped := newWatchScript(5, first, newResponse(3, 0), newDelivery(4.2, 2)), newWatchScript(7, first, newSkip(6.2, 2, 3))
	refused := func(problem api.ProblemType) func(*scenario) { return newWatchScript(5, first, newRefusal(4, problem)) }
	late := newWatchScript(10.1, first, newDelivery(10.1, 2))
	newFault := func(kind FaultKind, host string, independentHosts ...string) Fault {
		return Fault{Kind: kind, Hosts: []string{host}, Streams: map[string][]string{testStream: independentHosts}}
	}
	redirect := newResponse(2.3, http.StatusTemporaryRedirect)
	noCapacity := newRefusal(5.2, api.ProblemNoCapacity)
	upstream, shortage := newFault(FaultStop, otherServer), newFault(FaultShortage, testServer)
	runScenarios(t, []scenarioTest{
		{"drop during a directory outage", addFault(2, 9, Fault{Kind: FaultStop, Hosts: []string{testDirectory}}, closed), expectOne(ClauseDropped)},
		{"skip of another stream", addFault(2, 9, Fault{Kind: FaultStop, Hosts: []string{otherServer}}, skipped), expectOne(ClauseSkipped)},
		{"skip downstream", addFault(2, 9, upstream, skipped), nil},
		{"skip at an independent replica", addFault(2, 9, newFault(FaultStop, otherServer, testServer), skipped), expectOne(ClauseSkipped)},
		{"stale-replica downstream", addFault(2, 9, upstream, refused(api.ProblemStaleReplica)), nil},
		{"no-capacity downstream", addFault(2, 9, upstream, refused(api.ProblemNoCapacity)), expectOne(ClauseDropped)},
		{"refusal while the paused target of a move is silent", addFault(2, 9, upstream, newWatchScript(6, first, redirect, noCapacity)), expectOne(ClauseDropped)},
		{"the same with a running target", addFault(2, 9, newFault(FaultStop, testDirectory), newWatchScript(6, first, redirect, noCapacity)), expectOne(ClauseDropped)},
		{"the same after the target has answered", addFault(2, 9, upstream,
			newWatchScript(6, first, redirect, setHost(otherServer, newResponse(3, http.StatusTemporaryRedirect)), noCapacity)), expectOne(ClauseDropped)},
		{"closed downstream", addFault(2, 9, upstream, closed), expectOne(ClauseDropped)},
		{"late downstream", addFault(2, 9, upstream, late), expectOne(ClauseLate)},
		{"drop in a shortage", addFault(2, 9, shortage, closed), nil},
		{"skip in a shortage", addFault(2, 9, shortage, skipped), nil},
		{"late in a shortage", addFault(2, 9, shortage, late), nil},
		{"late over 5 s after a shortage", addFault(2, 4, shortage, late), expectOne(ClauseLate)},
		{"late downstream of a shortage", addFault(2, 9, newFault(FaultShortage, otherServer), late), expectOne(ClauseLate)},
		{"disorder in a shortage", addFault(2, 9, shortage, newWatchScript(5, first, newDelivery(3, 1))), expectOne(ClauseNotIncreasing)},
		{"missing marker in a shortage", addFault(2, 9, shortage, newWatchScript(7, first, newSkip(6.2, 1, 3))), expectOne(ClauseWrongGap)},
	})
}

func TestSkipsAreJudgedByAReplay(t *testing.T) {
	// Numbers 2 to 8 are saved within 0.7 s of second 4. The replay ends them at seconds 6.1, 8.1, 10.1...
	newBacklogScript := func(exchanges ...Exchange) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(1)
			for number := uint64(2); number <= 8; number++ {
				s.acknowledgeUpload(4+min(0.3*float64(number-2), 0.7), "first", number-1, number)
			}
			s.acknowledgeUpload(12, "first", 8, 9)
			s.acknowledgeUpload(14, "first", 9, 10)
			exchanges := append([]Exchange{newDelivery(2.1, 1)}, exchanges...)
			s.watchStream(ViewerInfo{}, exchanges[len(exchanges)-1].FinishedAt.Sub(getTime(0)).Seconds(), exchanges...)
		}
	}
	second, third := setHeadersTime(4, newDelivery(5.7, 2)), setHeadersTime(5.7, newDelivery(7.4, 3))
	runScenarios(t, []scenarioTest{
		{"first of a backlog", newBacklogScript(newSkip(6, 2, 8)), expectOne(ClauseSkipped)},
		{"second of a backlog", newBacklogScript(second, newSkip(7.4, 3, 8)), expectOne(ClauseSkipped)},
		{"third of a backlog, up to the newest", newBacklogScript(second, third, newSkip(9, 4, 8)), nil},
		{"after the backlog", newBacklogScript(second, third, newSkip(9, 4, 8), newSkip(14.2, 9, 10)), expectOne(ClauseSkipped)},
	})
}

func TestIsolationPromise(t *testing.T) {
	newSaveScript := func(broadcastID string, seconds float64) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(1)
			s.publisher.RecordUpload(Upload{
				Timing: Timing{SentAt: getTime(4), FinishedAt: getTime(seconds)}, Stream: testStream, BroadcastID: broadcastID,
				Index: 1, Status: http.StatusCreated, Number: 2,
			})
		}
	}
	runScenarios(t, []scenarioTest{
		{"prompt save", newSaveScript("first", 5.9), nil},
		{"delayed save", newSaveScript("first", 6.1), expectOne(ClauseSaveDelayed)},
		{"start of a broadcast", newSaveScript("second", 6.1), nil},
		{"fault of another stream", withFault(3, 9, false, newSaveScript("first", 6.1)), expectOne(ClauseSaveDelayed)},
		{"fault of a replica that is no holder", addFault(3, 9, Fault{Kind: FaultStop, Streams: map[string][]string{testStream: {testServer}}},
			newSaveScript("first", 6.1)), expectOne(ClauseSaveDelayed)},
		{"fault of this stream", addFault(3, 9, Fault{Kind: FaultStop, Streams: map[string][]string{testStream: nil}}, newSaveScript("first", 6.1)), nil},
	})
}

func TestResultHasExcusedCountAndEncoderLag(t *testing.T) {
	script := scenario{publisher: NewRecorder(Options{}), viewers: NewRecorder(Options{})}
	withFault(3, 3, false, newWatchScript(4.2, newDelivery(2.2, 1), newResponse(3, 0), newDelivery(4.2, 2)))(&script)
	script.publisher.RecordEncoding(testStream, 2, getTime(-53.8))
	checker := NewChecker()
	mergeRecorder(t, checker, script.publisher, nil)
	mergeRecorder(t, checker, script.viewers, nil)
	if actual := checker.CheckPromises(script.options); actual.ExcusedViolationCount != 1 || actual.MaxEncoderLag.Seconds() != 58 {
		t.Errorf("result = %+v, expected 1 excused violation and an encoder lag of 58 s", actual)
	}
}
