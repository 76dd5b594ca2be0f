package history

import (
	"net/http"
	"testing"
)

func TestOfflineAnswerIsFalseOnlyBetweenSavesOfOneBroadcast(t *testing.T) {
	// The first broadcast saves from second 2 to 6, and the second one from 12 to 14.
	newScript := func(kind Kind, sentSeconds, finishedSeconds float64) func(*scenario) {
		return func(s *scenario) {
			s.publishSegments(3)
			s.acknowledgeUpload(12, "second", 0, 4)
			s.acknowledgeUpload(14, "second", 1, 5)
			s.watchStream(ViewerInfo{}, 15, modifyExchange(newResponse(finishedSeconds, http.StatusNotFound), func(e *Exchange) {
				e.Kind, e.SentAt = kind, getTime(sentSeconds)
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
