package history

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/api"
)

func expectOne(clause Clause) map[Clause]int { return map[Clause]int{clause: 1} }

// newWatchScript publishes ten segments, number n at second 2n, and has one viewer watch them.
func newWatchScript(closeSeconds float64, exchanges ...Exchange) func(*scenario) {
	return func(s *scenario) {
		s.publishSegments(10)
		s.watchStream(ViewerInfo{}, closeSeconds, exchanges...)
	}
}

func addFault(start, end float64, fault Fault, script func(*scenario)) func(*scenario) {
	return func(s *scenario) {
		fault.Start, fault.End = getTime(start), getTime(end)
		s.options.Faults = append(s.options.Faults, fault)
		script(s)
	}
}

// withFault stops testServer, or all servers.
func withFault(start, end float64, isOutage bool, script func(*scenario)) func(*scenario) {
	fault := Fault{Kind: FaultStop, Hosts: []string{testServer}}
	if isOutage {
		fault.Kind = FaultOutage
	}
	return addFault(start, end, fault, script)
}

func TestSavedPromise(t *testing.T) {
	newFetchScript := func(seconds float64, status int) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(1)
			s.fetchSegment(seconds, 1, status, 1)
		}
	}
	runScenarios(t, []scenarioTest{
		{"fetch succeeds", newFetchScript(301, http.StatusOK), nil},
		{"not saved yet", newFetchScript(1.9, http.StatusNotFound), nil},
		{"expired on time", newFetchScript(302.1, http.StatusGone), nil},
		{"acknowledged but absent", newFetchScript(2.1, http.StatusNotFound), expectOne(ClauseFetchFailed)},
		{"expired early", newFetchScript(301.9, http.StatusGone), expectOne(ClauseFetchFailed)},
		{"unavailable under a fault", withFault(5, 20, false, newFetchScript(10, 503)), expectOne(ClauseFetchUnanswered)},
		{"no answer in an outage", withFault(5, 20, true, newFetchScript(10, 0)), nil},
		{"lost in an outage", withFault(5, 20, true, newFetchScript(10, http.StatusGone)), expectOne(ClauseFetchFailed)},
		{"delivered but absent", func(s *scenario) {
			s.watchStream(ViewerInfo{}, 3, newDelivery(2, 1))
			s.fetchSegment(4, 1, http.StatusNotFound, 0)
		}, expectOne(ClauseFetchFailed)},
	})
}

func TestOneContentPromise(t *testing.T) {
	newRetryScript := func(broadcastID string, index, number uint64) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(2)
			s.acknowledgeUpload(5, broadcastID, index, number)
		}
	}
	runScenarios(t, []scenarioTest{
		{"retry keeps its number", newRetryScript("first", 1, 2), nil},
		{"retry gets another number", newRetryScript("first", 1, 3), expectOne(ClauseRetryRenumbered)},
		{"restart leaves numbers unused", newRetryScript("first", 2, 2002), nil},
		{"upload is delivered before a restart and saved again", func(s *scenario) {
			newRetryScript("first", 2, 2002)(s)
			s.watchStream(ViewerInfo{}, 4.5, newDelivery(4.5, 3))
		}, expectOne(ClauseRetryRenumbered)},
		{"later broadcast reuses a number", newRetryScript("second", 0, 1), expectOne(ClauseContentConflict)},
		{"delivery differs", newWatchScript(3,
			modifyExchange(newDelivery(2.2, 1), func(e *Exchange) { e.Content = 99 })), expectOne(ClauseContentConflict)},
		{"digest header differs", newWatchScript(3,
			modifyExchange(newDelivery(2.2, 1), func(e *Exchange) { e.HasWrongDigest = true })), expectOne(ClauseWrongDigest)},
		{"fetch differs under a fault", withFault(0, 20, true, func(s *scenario) {
			s.publishSegments(1)
			s.fetchSegment(3, 1, http.StatusOK, 99)
		}), expectOne(ClauseContentConflict)},
	})
}

func TestOrderPromise(t *testing.T) {
	first := newDelivery(2.2, 1)
	newFaultyScript := func(second Exchange) func(*scenario) { return withFault(4, 4, false, newWatchScript(7, first, second)) }
	newRestartScript := func(broadcastID string, index uint64, isMarked bool) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(1)
			s.acknowledgeUpload(4, broadcastID, index, 2)
			s.watchStream(ViewerInfo{}, 5, first, modifyExchange(newDelivery(4.2, 2), func(e *Exchange) { e.Discontinuity = isMarked }))
		}
	}
	runScenarios(t, []scenarioTest{
		{"in order", newWatchScript(7, first, newDelivery(4.2, 2), newResponse(5, 204), newDelivery(6.2, 3)), nil},
		{"duplicate after a redirect", newWatchScript(5, first, newResponse(3, 307), newDelivery(3.3, 1)), expectOne(ClauseNotIncreasing)},
		{"decreasing", newWatchScript(5, newDelivery(4.2, 2), newDelivery(4.5, 1)), expectOne(ClauseNotIncreasing)},
		{"no number", newWatchScript(5, newDelivery(4.2, 0)), expectOne(ClauseNotIncreasing)},
		{"marked skip under a fault", newFaultyScript(newSkip(6.2, 2, 3)), nil},
		{"no gap marker", newFaultyScript(modifyExchange(newSkip(6.2, 2, 3), func(e *Exchange) { e.Gap = Gap{} })), expectOne(ClauseWrongGap)},
		{"gap too wide", newFaultyScript(newSkip(6.2, 1, 3)), expectOne(ClauseWrongGap)},
		{"gap without a skip", newFaultyScript(newSkip(4.2, 1, 2)), expectOne(ClauseWrongGap)},
		{"gap without a discontinuity", newFaultyScript(
			modifyExchange(newSkip(6.2, 2, 3), func(e *Exchange) { e.Discontinuity = false })), expectOne(ClauseMissingDiscontinuity)},
		{"skip without a fault", newWatchScript(7, first, newSkip(6.2, 2, 3)), expectOne(ClauseSkipped)},
		{"skip before a fault", withFault(8, 9, false, newWatchScript(7, first, newSkip(6.2, 2, 3))), expectOne(ClauseSkipped)},
		{"skip long after a fault", withFault(-9, -5, false, newWatchScript(7, first, newSkip(6.2, 2, 3))), expectOne(ClauseSkipped)},
		{"skip on a slow link", func(s *scenario) {
			s.publishSegments(3)
			s.watchStream(ViewerInfo{SlowLink: true}, 7, first, newSkip(6.2, 2, 3))
		}, nil},
		{"marked new broadcast", newRestartScript("second", 0, true), nil},
		{"unmarked new broadcast", newRestartScript("second", 0, false), expectOne(ClauseMissingDiscontinuity)},
		{"marked lost upload", newRestartScript("first", 2, true), expectOne(ClauseUploadDropped)},
		{"unmarked lost upload", withFault(3, 3, true, newRestartScript("first", 2, false)), expectOne(ClauseMissingDiscontinuity)},
		{"end after the last segment", newWatchScript(60, newDelivery(20.2, 10), newResponse(21, 410)), nil},
		{"end before the last segment", newFaultyScript(newResponse(4, 410)), expectOne(ClauseFalseEnd)},
		{"channel switch starts a new order", newWatchScript(60, newDelivery(6.2, 3),
			modifyExchange(newDelivery(7, 1), func(e *Exchange) { e.Stream = "other" })), nil},
	})
}

func TestFreshnessPromise(t *testing.T) {
	// Number 2 is available at second 4, so its deadline is second 10.
	first := newDelivery(2.2, 1)
	newFaultyScript := func(closeSeconds float64, exchanges ...Exchange) func(*scenario) {
		return withFault(3, 20, false, newWatchScript(closeSeconds, append([]Exchange{first}, exchanges...)...))
	}
	late := expectOne(ClauseLate)
	runScenarios(t, []scenarioTest{
		{"segment on time", newFaultyScript(10, newDelivery(9.95, 2)), nil},
		{"segment late", newFaultyScript(10.1, newDelivery(10.05, 2)), late},
		{"marker on time and body later", newFaultyScript(11, setHeadersTime(9.9, newSkip(11, 2, 4))), nil},
		{"marker late", newFaultyScript(11, setHeadersTime(10.1, newSkip(11, 2, 5))), late},
		{"marker on time and viewer leaves during the body", newFaultyScript(13.9, truncateBody(9.9, newSkip(13.9, 2, 4))), nil},
		{"marker on time and body never completes", newFaultyScript(14.1, truncateBody(9.9, newSkip(14.1, 2, 4))), late},
		{"marker that omits a number", newFaultyScript(11, truncateBody(9.9, newSkip(11, 3, 4))), late},
		{"silence until the end of the run", newFaultyScript(10.1), late},
		{"204 from a stale server", newFaultyScript(10.1, newResponse(7, 204), newResponse(10.1, 204)), late},
		{"redirect on time", newFaultyScript(12, newResponse(9, 307), setHost(otherServer, newSkip(11, 2, 5))), nil},
		{"redirect late", newFaultyScript(12, newResponse(10.1, 307), setHost(otherServer, newSkip(11, 2, 5))), late},
		{"redirect loop", newFaultyScript(16, newResponse(9, 307), setHost(otherServer, newResponse(12, 307)), setHost(testDirectory, newResponse(16, 307))), late},
		{"refusal on time", newFaultyScript(19, newResponse(9, 503), newResponse(18, 307), newSkip(18.5, 2, 9)), nil},
		{"refusal late", newFaultyScript(19, newResponse(10.1, 503)), late},
		{"stale segment after a refusal", newFaultyScript(12.5, newResponse(9, 503), newDelivery(12.5, 2)), late},
		{"resumed on time after a crash", newFaultyScript(10, newResponse(6, 0), setHost(testDirectory, newResponse(7, 307)), newDelivery(7.5, 2)), nil},
		{"resumed late after a crash", newFaultyScript(11, newResponse(8, 0), setHost(testDirectory, newResponse(9, 307)), newSkip(10.5, 2, 5)), late},
		{"silence in an outage", withFault(5, 30, true, newWatchScript(30, first)), nil},
		{"first segment recent", newWatchScript(9.9, newDelivery(9.9, 1)), nil},
		{"first segment stale", newWatchScript(10.1, newDelivery(10.1, 1)), late},
		{"left before the deadline", newWatchScript(60, first,
			modifyExchange(newResponse(3, 204), func(e *Exchange) { e.Kind = KindLeave })), nil},
		{"another viewer's delivery starts the clock", func(s *scenario) {
			s.watchStream(ViewerInfo{}, 4, newDelivery(4, 1001))
			s.watchStream(ViewerInfo{}, 10.1, first)
		}, late},
	})
}

func TestOverloadPromise(t *testing.T) {
	first := newDelivery(2.2, 1)
	newRefusal := func(seconds float64) Exchange { return newRefusal(seconds, api.ProblemNoCapacity) }
	newDisplacementScript := func(joinRegion int) func(*scenario) {
		return withFault(3, 20, false, func(s *scenario) {
			s.publishSegments(10)
			s.watchStream(ViewerInfo{}, 12, first, newResponse(3, 0), newRefusal(4), newRefusal(8), newRefusal(11))
			s.watchStream(ViewerInfo{Region: joinRegion}, 7, newDelivery(6.5, 3))
		})
	}
	// The viewer is refused for capacity at seconds 4, 11 and laterSeconds, and with problem at second 12.
	newLongStreakScript := func(joinSeconds float64, problem api.ProblemType, laterSeconds ...float64) func(*scenario) {
		exchanges := []Exchange{first, newResponse(3, 0), newRefusal(4), newRefusal(11),
			modifyExchange(newRefusal(12), func(e *Exchange) { e.Problem = problem })}
		for _, seconds := range laterSeconds {
			exchanges = append(exchanges, newRefusal(seconds))
		}
		return withFault(3, 20, false, func(s *scenario) {
			s.publishSegments(10)
			s.watchStream(ViewerInfo{}, 21, exchanges...)
			s.watchStream(ViewerInfo{}, joinSeconds, newDelivery(joinSeconds, uint64(joinSeconds/2)))
		})
	}
	outranked := expectOne(ClauseDisplacedOutranked)
	dropped := expectOne(ClauseDropped)
	runScenarios(t, []scenarioTest{
		{"new viewer refused with a hint", newWatchScript(30, newRefusal(1), newRefusal(20)), nil},
		{"new viewer refused without a hint", newWatchScript(3,
			modifyExchange(newRefusal(1), func(e *Exchange) { e.HasRetryHint = false })), expectOne(ClauseMissingRetryHint)},
		{"upload refused without a hint", func(s *scenario) {
			s.publisher.RecordUpload(Upload{Timing: Timing{FinishedAt: getTime(1)}, Stream: testStream, Status: 503})
		}, expectOne(ClauseMissingRetryHint)},
		{"admitted viewer refused twice", newWatchScript(5, first, newRefusal(3), newRefusal(4)), dropped},
		{"admitted viewer redirected and refused", newWatchScript(5, first, newResponse(3, 307), newRefusal(4)), dropped},
		{"admitted viewer closed", newWatchScript(5, first, newResponse(3, 0), newDelivery(4.2, 2)), dropped},
		{"admitted viewer gets an error", newWatchScript(5, first, newResponse(3, 500)), dropped},
		{"admitted viewer told offline", newWatchScript(5, first, newResponse(3, 404)), map[Clause]int{ClauseDropped: 1, ClauseFalseEnd: 1}},
		{"admitted viewer moved", newWatchScript(5, first, newResponse(3, 307), newDelivery(4.2, 2)), nil},
		{"admitted viewer cancels its request", newWatchScript(3, first, newResponse(3, 0)), nil},
		{"admitted viewer refused under a fault", withFault(3, 3, false, newWatchScript(5, first, newRefusal(4))), nil},
		{"slow viewer refused", func(s *scenario) { s.watchStream(ViewerInfo{SlowLink: true}, 5, first, newRefusal(4)) }, nil},
		{"new viewer outranks a displaced one", newDisplacementScript(0), outranked},
		{"new viewer early in a long streak", newLongStreakScript(6.5, api.ProblemNoCapacity, 13, 20), outranked},
		{"new viewer late in a long streak", newLongStreakScript(14.5, api.ProblemNoCapacity, 13, 16), outranked},
		{"new viewer after a streak", newLongStreakScript(17.5, api.ProblemNoCapacity, 13, 16), nil},
		{"new viewer in a second streak", newLongStreakScript(14.5, api.ProblemUnavailable, 13, 20), outranked},
		{"new viewer in a second streak under 6 s", newLongStreakScript(14.5, api.ProblemUnavailable, 13, 16), nil},
		{"new viewer in another region", newDisplacementScript(1), nil},
	})
}
