package history

import (
	"net/http"
	"testing"
)

func TestOfflineAnswerIsFalseOnlyBetweenSavesOfOneBroadcast(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusGone} {
		t.Run(http.StatusText(status), func(t *testing.T) { runOfflineScenarios(t, status) })
	}
}

func runOfflineScenarios(t *testing.T, status int) {
	// The first broadcast saves from second 2 to 6, and the second one from 12 to 14.
	newScript := func(kind Kind, sentSeconds, finishedSeconds float64) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(3)
			s.acknowledgeUpload(12, "second", 0, 4)
			s.acknowledgeUpload(14, "second", 1, 5)
			s.watchStream(ViewerInfo{}, 15, modifyExchange(newResponse(finishedSeconds, status), func(e *Exchange) {
				e.Kind, e.SentAt, e.IsJoin = kind, getTime(sentSeconds), kind == KindLive
			}))
		}
	}
	runScenarios(t, []scenarioTest{
		{"before the first save", newScript(KindLive, 1, 1.5), nil},
		{"sent before the first save", newScript(KindLive, 1.9, 3), nil},
		{"join of a running broadcast", newScript(KindLive, 2.1, 2.2), expectOne(ClauseFalseEnd)},
		{"HLS entry of a running broadcast", newScript(KindPlayerEntry, 4.1, 4.2), expectOne(ClauseFalseEnd)},
		{"during an outage", withFault(2, 5, true, newScript(KindLive, 3, 3.1)), expectOne(ClauseFalseEnd)},
		{"answered after the last save", newScript(KindLive, 5, 7), nil},
		{"between two broadcasts", newScript(KindLive, 8, 9), nil},
		{"join of the second broadcast", newScript(KindLive, 12.5, 13), expectOne(ClauseFalseEnd)},
	})
}

func TestPlayerThatJoinsAgainAfterTheEndIsNotDropped(t *testing.T) {
	// The player has number 1, and the last save is at second 4.
	newScript := func(kind Kind, seconds float64) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(2)
			setKind := func(kind Kind, exchange Exchange) Exchange {
				return modifyExchange(exchange, func(e *Exchange) { e.Kind = kind })
			}
			s.watchStream(ViewerInfo{}, seconds, setKind(KindPlaylist, newDelivery(2.2, 1)), setKind(KindPlayerSegment, newDelivery(2.3, 1)),
				setKind(kind, newResponse(seconds, http.StatusNotFound)))
		}
	}
	runScenarios(t, []scenarioTest{
		{"entry after the end", newScript(KindPlayerEntry, 5), nil},
		{"entry before the end", newScript(KindPlayerEntry, 3), expectOne(ClauseFalseEnd)},
		{"playlist after the end", newScript(KindPlaylist, 5), expectOne(ClauseDropped)},
	})
}

func TestGoneAfterAnEarlierBroadcastIsTrue(t *testing.T) {
	runScenarios(t, []scenarioTest{{"during the second broadcast", func(s *scenario) {
		s.publishSegments(3)
		s.acknowledgeUpload(12, "second", 0, 4)
		s.acknowledgeUpload(14, "second", 1, 5)
		s.watchStream(ViewerInfo{}, 15, modifyExchange(newResponse(13, http.StatusGone), func(e *Exchange) {
			e.SentAt, e.HasAfter = getTime(12.5), true
		}))
	}, nil}})
}

func TestGoneIsCheckedForTheEntryOfAnAdmittedPlayer(t *testing.T) {
	// The player has number 1, and the last save is at second 6.
	newScript := func(seconds float64) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(3)
			setKind := func(kind Kind, exchange Exchange) Exchange {
				return modifyExchange(exchange, func(e *Exchange) { e.Kind = kind })
			}
			s.watchStream(ViewerInfo{}, seconds, setKind(KindPlaylist, newDelivery(2.2, 1)), setKind(KindPlayerSegment, newDelivery(2.3, 1)),
				setKind(KindPlayerEntry, newResponse(seconds, http.StatusGone)))
		}
	}
	runScenarios(t, []scenarioTest{{"before the end", newScript(3), expectOne(ClauseFalseEnd)}, {"after the end", newScript(7), nil}})
}

func TestOfflineAnswersBeforeTheFirstSaveAreCounted(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		recorder, checker := NewRecorder(Options{}), NewChecker()
		s := scenario{publisher: recorder, viewers: recorder, fetcher: recorder}
		s.publishSegments(2)
		s.watchStream(ViewerInfo{}, 9, newResponse(1, http.StatusNotFound), newResponse(1.5, http.StatusNotFound), newResponse(8, http.StatusNotFound))
		mergeRecorder(t, checker, recorder, func(string) bool { return isLocal })
		if actual := checker.CheckPromises(s.options); actual.OfflineAnswerCount != 3 || actual.OfflineBeforeSaveCount != 2 {
			t.Errorf("totals with isLocal %t = %+v, expected 3 offline answers, 2 of them before the first save", isLocal, actual.Totals)
		}
	}
}
