package validate

import (
	"fmt"
	"testing"

	"bitlark.example/bitlark/test/blackbox/history"
)

// accessFixture has a stream that is served at 1 s, and is private from 10 s.
type accessFixture struct {
	fixture
	privateCall *history.AccessEvent
}

func (f *accessFixture) addEvent(kind history.Kind, route string, status int, finishedAt float64) *history.AccessEvent {
	e := &history.AccessEvent{Route: route, Exchange: history.Exchange{Kind: kind, Stream: "show", Status: status}}
	moveExchange(&e.Exchange, finishedAt)
	f.AccessEvents = append(f.AccessEvents, e)
	return e
}

func (f *accessFixture) addProbe(credential history.Credential, status int, finishedAt float64) *history.AccessEvent {
	e := f.addEvent(history.KindProbe, "live", status, finishedAt)
	e.Credential = credential
	return e
}

func (f *accessFixture) addCall(route string, status int, finishedAt float64) *accessFixture {
	f.addEvent(history.KindAdminCall, route, status, finishedAt)
	return f
}

func (f *accessFixture) addVersionRefusal(route string, finishedAt float64) *accessFixture {
	f.addEvent(history.KindAdminCall, route, 428, finishedAt).Problem = "version-required"
	return f
}

func (f *accessFixture) addFeed(types ...string) {
	for _, eventType := range types {
		f.FeedEvents = append(f.FeedEvents, history.FeedEvent{ID: fmt.Sprint(len(f.FeedEvents) % len(types)), Type: eventType, Stream: "show"})
	}
}

func TestEachCheckOfAccessFindsItsViolation(t *testing.T) {
	const none, valid = history.CredentialNone, history.CredentialValid
	for name, testCase := range map[string]struct {
		check          string
		plantViolation func(f *accessFixture)
	}{
		"within 6 s":        {"", func(f *accessFixture) { f.addProbe(none, 200, 15.9) }},
		"refused":           {"", func(f *accessFixture) { f.addProbe(none, 403, 17) }},
		"signed":            {"", func(f *accessFixture) { f.addProbe(valid, 200, 17) }},
		"public again":      {"", func(f *accessFixture) { f.addCall(history.RoutePublic, 204, 20).addProbe(none, 200, 21) }},
		"unsigned":          {"access/unsigned-served", func(f *accessFixture) { f.addProbe(none, 200, 16.2) }},
		"expired":           {"access/unsigned-served", func(f *accessFixture) { f.addProbe(history.CredentialExpired, 200, 17) }},
		"streamed too long": {"access/unsigned-served", func(f *accessFixture) { f.addProbe(none, 200, 15).LastByteAt = convertSeconds(17) }},
		"before it is public": {"access/unsigned-served", func(f *accessFixture) {
			f.addCall(history.RoutePublic, 204, 20).addProbe(none, 200, 19)
		}},
		"in a restart": {"access/unsigned-served", func(f *accessFixture) {
			f.addFault(history.ScopeCluster, "server-1", 16, 18)
			f.addProbe(none, 200, 17)
		}},
		"unconfirmed in a fault": {"", func(f *accessFixture) {
			f.addFault(history.ScopePartition, "server-1", 9, 11)
			f.privateCall.Status = 503
			f.addProbe(none, 200, 17)
		}},
		"428 without a version": {"", func(f *accessFixture) {
			f.addVersionRefusal(history.RoutePublic, 20).addCall(history.RoutePublic, 204, 20.1)
		}},
		"428 with a version": {"access/call-unconfirmed", func(f *accessFixture) {
			f.addVersionRefusal(history.RoutePublic, 20).addVersionRefusal(history.RoutePublic, 20.1).addCall(history.RoutePublic, 204, 21)
		}},
		"409 with the version of the 428": {"access/call-unconfirmed", func(f *accessFixture) {
			f.addVersionRefusal(history.RoutePublic, 20).addCall(history.RoutePublic, 409, 20.1)
		}},
		"428 of another route":    {"access/call-unconfirmed", func(f *accessFixture) { f.addVersionRefusal(history.RouteTakedown, 20) }},
		"428 without its problem": {"access/call-unconfirmed", func(f *accessFixture) { f.addCall(history.RoutePublic, 428, 20) }},
		"unconfirmed":             {"access/call-unconfirmed", func(f *accessFixture) { f.privateCall.Status = 503 }},
		"signed refused":          {"access/signed-refused", func(f *accessFixture) { f.addProbe(valid, 403, 17) }},
		"never private":           {"access/public-refused", func(f *accessFixture) { f.addProbe(none, 403, 5) }},
		"still private":           {"access/public-refused", func(f *accessFixture) { f.addCall(history.RoutePublic, 204, 20).addProbe(none, 403, 27) }},
		"takedown":                {"access/takedown-served", func(f *accessFixture) { f.addCall(history.RouteTakedown, 204, 20).addProbe(valid, 200, 26.2) }},
		"events": {"", func(f *accessFixture) {
			f.addCall(history.RouteTakedown, 204, 20).addFeed("broadcast.started", "broadcast.ended", "stream.taken_down")
		}},
		"lost event":              {"events/missing", func(f *accessFixture) { f.addCall(history.RouteTakedown, 204, 20).addFeed("broadcast.ended") }},
		"two starts":              {"events/not-alternating", func(f *accessFixture) { f.addFeed("broadcast.started", "broadcast.started") }},
		"repeated event":          {"events/repeated", func(f *accessFixture) { f.addFeed("raid.canceled"); f.addFeed("raid.canceled") }},
		"reset without a restore": {"events/false-reset", func(f *accessFixture) { f.addFeed(history.FeedReset) }},
		"revoked key": {"access/revoked-key-saved", func(f *accessFixture) {
			f.addCall(history.RouteNewKey, 200, 20).addEvent(history.KindProbe, history.RouteUpload, 201, 20.2)
		}},
		"wrong route": {"access/route-never-served", func(f *accessFixture) { f.addEvent(history.KindProbe, "typo", 404, 5) }},
	} {
		f := &accessFixture{}
		f.addProbe(none, 200, 1)
		f.privateCall = f.addEvent(history.KindAdminCall, history.RoutePrivate, 204, 10)
		testCase.plantViolation(f)
		assertFailedCheck(t, name, &f.History, testCase.check)
	}
}
