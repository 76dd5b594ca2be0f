package history

import (
	"testing"

	"bitlark.example/bitlark/internal/api"
)

func newSlowWatchScript(closeSeconds float64, exchanges ...Exchange) func(*scenario) {
	return func(s *scenario) {
		s.publishSegments(10)
		s.watchStream(ViewerInfo{SlowLink: true}, closeSeconds, exchanges...)
	}
}

// newExactScript records the exchanges with their own SentAt.
func newExactScript(exchanges ...Exchange) func(*scenario) {
	return func(s *scenario) {
		s.publishSegments(10)
		viewer := s.viewers.NewViewer(ViewerInfo{ID: 1})
		for _, exchange := range exchanges {
			viewer.RecordExchange(exchange)
		}
		viewer.closeAt(exchanges[len(exchanges)-1].FinishedAt)
	}
}

// Number n is available at second 2n, so its deadline is second 2n+6.
func TestOnlyRealOutcomesSatisfyFreshness(t *testing.T) {
	first, late := newDelivery(2.2, 1), expectOne(ClauseLate)
	lostMarker := truncateBody(8.5, newSkip(13, 2, 4))
	alternating := []Exchange{
		first, truncateBody(4, newDelivery(9, 2)), setHost(otherServer, truncateBody(9.1, newSkip(13, 2, 4))),
		setHost("server:3", setHeadersTime(13.1, newSkip(15.9, 2, 6))),
	}
	runScenarios(t, []scenarioTest{
		{"redirect to the same server", newSlowWatchScript(11, first, newResponse(9, 307), newSkip(11, 2, 5)), late},
		{"redirect back through a directory", newSlowWatchScript(11, first, newResponse(9, 307),
			setHost(testDirectory, newResponse(9.5, 307)), newSkip(11, 2, 5)), late},
		{"redirect to a silent server and back", newSlowWatchScript(13, first, newResponse(9, 307),
			setHost(otherServer, newResponse(12, 0)), newSkip(12.5, 2, 6)), nil},
		{"first body open within its successor's deadline", newSlowWatchScript(9.9, truncateBody(2.2, newDelivery(9.9, 1))), nil},
		{"first body open beyond it", newSlowWatchScript(10.1, truncateBody(2.2, newDelivery(10.1, 1))), late},
		{"first body replaced by another", newSlowWatchScript(12, truncateBody(2.2, newDelivery(9, 1)), setHeadersTime(9.1, newDelivery(12, 4))), late},
		{"first body after a redirect", newSlowWatchScript(12.1, first, newResponse(4.1, 307),
			setHost(otherServer, truncateBody(7, newDelivery(12.1, 2)))), late},
		{"marker and then a refusal", newSlowWatchScript(20, first, lostMarker, newResponse(13.1, 503)), nil},
		{"marker and then another marker", newSlowWatchScript(16, first, lostMarker, setHeadersTime(13.1, newSkip(16, 2, 6))), late},
		{"marker whose server fails", withFault(12.9, 20, false, newSlowWatchScript(16, first, lostMarker,
			setHost(otherServer, setHeadersTime(13.1, newSkip(16, 2, 6))))), nil},
		{"reset and then a marker", newSlowWatchScript(13, first, truncateBody(4, newDelivery(9, 2)), setHeadersTime(9.1, newSkip(13, 2, 4))), nil},
		{"reset and then a late refusal", newSlowWatchScript(20, first, truncateBody(4, newDelivery(9, 2)), newRefusal(11, api.ProblemSlowLink)), nil},
		{"the same on an adequate link", newWatchScript(20, first, truncateBody(4, newDelivery(9, 2)), newRefusal(11, api.ProblemSlowLink)),
			map[Clause]int{ClauseLate: 1, ClauseDropped: 1}},
		{"late reset", newSlowWatchScript(20, first, truncateBody(4, newDelivery(10.1, 2)), newRefusal(11, api.ProblemSlowLink)), late},
		{"late segment after a redirect and a 204", newSlowWatchScript(10.9, first, newResponse(5, 307),
			setHost(otherServer, newResponse(5.1, 204)), setHost(otherServer, setHeadersTime(5.2, newDelivery(10.9, 2)))), late},
		{"repeated redirects to a silent server", newSlowWatchScript(18, first, newResponse(9, 307), setHost(otherServer, newResponse(12, 0)),
			newResponse(13, 307), setHost(otherServer, newResponse(16, 0)), newSkip(18, 2, 9)), late},
		{"incomplete bodies of two running servers", newSlowWatchScript(15.9, alternating...), late},
		{"the first of them fails", withFault(8.9, 20, false, newSlowWatchScript(15.9, alternating...)), nil},
		{"the second of them fails", addFault(12.9, 20, Fault{Kind: FaultStop, Hosts: []string{otherServer}}, newSlowWatchScript(15.9, alternating...)), nil},
		{"stale segment after a pause", withFault(3, 12, false, newSlowWatchScript(12.1,
			modifyExchange(newDelivery(12.1, 1), func(e *Exchange) { e.SentAt = getTime(11) }))), late},
		{"client that does not ask", newExactScript(first, newSkip(12.2, 2, 6)), nil},
		{"client that does not ask is refused", newExactScript(first, newRefusal(7.7, api.ProblemSlowLink)), expectOne(ClauseDropped)},
		{"client that does not ask gets a stale segment", newExactScript(first, newDelivery(12.2, 2)), late},
	})
}

func TestFailureOfTheViewersServer(t *testing.T) {
	first := newDelivery(2.2, 1)
	newResume := func(seconds float64) Exchange { return setHost(otherServer, newSkip(seconds, 2, 4)) }
	newScript := func(watch func(float64, ...Exchange) func(*scenario), failureSeconds, resumeSeconds float64) func(*scenario) {
		return withFault(failureSeconds, 20, false, watch(resumeSeconds, first, truncateBody(4, newDelivery(failureSeconds, 2)), newResume(resumeSeconds)))
	}
	listRefusals := func(seconds float64) []Exchange {
		return []Exchange{first, setHost(otherServer, newResponse(seconds, 503)), modifyExchange(newResponse(7, 503), func(e *Exchange) { e.SentAt = first.FinishedAt })}
	}
	runScenarios(t, []scenarioTest{
		{"recent segment in time", newScript(newWatchScript, 5, 9.9), nil},
		{"recent segment late", newScript(newWatchScript, 5.9, 10.1), expectOne(ClauseLate)},
		{"old segment and headers within 4 s", newScript(newWatchScript, 7, 10.9), nil},
		{"old segment and headers after 4 s", newScript(newWatchScript, 7, 11.1), expectOne(ClauseResumeLate)},
		{"slow link and headers after 4 s", newScript(newSlowWatchScript, 5, 9.1), expectOne(ClauseResumeLate)},
		{"refusal while the body is still open", withFault(7, 20, false, newWatchScript(12, first, setHost(otherServer, newResponse(10, 503)),
			modifyExchange(truncateBody(4, newDelivery(7, 2)), func(e *Exchange) { e.FinishedAt = getTime(11.5) }), newResume(11.5))), nil},
		{"refusal while a first body is still open", withFault(7, 20, false, newSlowWatchScript(12, setHost(otherServer, newResponse(10, 503)),
			modifyExchange(truncateBody(4, newDelivery(7, 2)), func(e *Exchange) { e.FinishedAt = getTime(11.5) }),
			setHost(otherServer, newDelivery(11.5, 5)))), nil},
		{"refusal in time before the paused server answers", withFault(2.5, 7, false, newSlowWatchScript(7, listRefusals(6.1)...)), nil},
		{"late refusal before the paused server answers", withFault(2.5, 7, false, newSlowWatchScript(7, listRefusals(6.3)...)), expectOne(ClauseResumeLate)},
		{"server that is only cut off", addFault(7, 20, Fault{Kind: FaultNetwork, Hosts: []string{testServer}},
			newWatchScript(10.9, first, truncateBody(4, newDelivery(7, 2)), newResume(10.9))), expectOne(ClauseLate)},
	})
}

func TestTwoAttemptsInFlight(t *testing.T) {
	first, second := newDelivery(2.2, 1), newDelivery(5.3, 2)
	cancelled := modifyExchange(newResponse(5.31, 0), func(e *Exchange) { e.SentAt = getTime(2.2) })
	runScenarios(t, []scenarioTest{
		{"join cancels its other attempt", newExactScript(second, setHost(otherServer, cancelled), newDelivery(6.2, 3)), nil},
		{"join closes its other body", newExactScript(setHost(otherServer, truncateBody(2.1, newDelivery(2.1, 1))), first, newDelivery(4.2, 2)), nil},
		{"server answers before the standby", newWatchScript(6, first, setHost(otherServer, newResponse(5.2, 0)), second), nil},
		{"standby replaces a silent server", newExactScript(first, setHost(otherServer, second), cancelled), expectOne(ClauseDropped)},
		{"moved viewer cancels its other attempt during the body", newExactScript(first, newResponse(3, 307),
			setHost(testDirectory, newResponse(4.2, 0)), setHost(otherServer, setHeadersTime(4.1, second))), nil},
		{"moved viewer cancels its other attempt before the headers", newExactScript(first, newResponse(3, 307),
			setHost(testDirectory, newResponse(5.28, 0)), setHost(otherServer, second)), nil},
		{"moved viewer's only attempt fails", newExactScript(first, newResponse(3, 307),
			setHost(otherServer, newResponse(4, 0)), setHost(otherServer, second)), expectOne(ClauseDropped)},
		{"standby's headers cancel the request to a silent server", newExactScript(first, cancelled,
			setHost(otherServer, setHeadersTime(5.3, newDelivery(5.5, 2)))), expectOne(ClauseDropped)},
		{"both bodies complete", newExactScript(first, setHost(otherServer, first)), expectOne(ClauseNotIncreasing)},
	})
}
