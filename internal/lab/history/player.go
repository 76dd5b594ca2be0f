package history

import "net/http"

// recordPlayerExchange checks an exchange of an HLS player. The promises cover what its playlists
// list and each file that it asks for, but not the times at which it asks.
func (v *Viewer) recordPlayerExchange(exchange *Exchange) {
	state, session := v.recorder.state, &v.session
	switch exchange.Status {
	case http.StatusOK:
	case http.StatusMovedPermanently, http.StatusTemporaryRedirect:
		return
	case http.StatusServiceUnavailable:
		v.recordRefusal(exchange)
		session.isAdmitted = false // A stock player joins again without its token.
		return
	case http.StatusNotFound, http.StatusGone:
		if exchange.Kind == KindPlayerSegment {
			state.addFailedFetch(Fetch{Stream: session.stream, Number: exchange.Number, StartedAt: exchange.SentAt, Status: exchange.Status})
		} else {
			// An entry has no position, so it is owed no segment of an ended broadcast. validateOfflineAnswers checks that end.
			session.isAdmitted = session.isAdmitted && exchange.Kind != KindPlayerEntry
			v.recordEnd(exchange)
		}
		return
	case 0:
		session.failedAt, session.peer = exchange.FinishedAt, exchange.Host
		return
	default:
		session.peer = exchange.Host
		v.reportDrop(exchange)
		return
	}

	session.interruption, session.server, session.servedAt, v.answeredAt = interruption{}, exchange.Host, exchange.SentAt, exchange.HeadersAt
	switch exchange.Kind {
	case KindPlayerEntry:
		session.position = 0
	case KindPlaylist:
		if exchange.Number < session.position {
			state.reportViolation(v.newViolation(ClauseNotIncreasing, exchange.Number, exchange.FinishedAt),
				"playlist ends with number %d, and the previous one with number %d", exchange.Number, session.position)
		}
		session.position, session.receivedNumber, session.coveredNumber = exchange.Number, exchange.Number, exchange.Number
		v.observeResponse(exchange.FinishedAt)
	case KindPlayerSegment:
		state.Totals.DeliveryCount++
		state.mergeSegment(session.stream, exchange.Number,
			segmentRecord{flags: flagHasContent, content: exchange.Content, availableAt: newInstant(exchange.FinishedAt)})
		v.markAdmitted(exchange)
	}
	if exchange.Kind != KindPlayerEntry && exchange.FinishedAt.Sub(exchange.SentAt) > FreshnessBound {
		v.reportDrop(exchange) // The player was starved.
	}
}
