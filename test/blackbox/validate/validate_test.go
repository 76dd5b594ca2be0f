package validate

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

type plantedViolation struct {
	check          string
	plantViolation func(*fixture)
}

func listPlantedViolations() []plantedViolation {
	return []plantedViolation{
		{"saved/fetch-failed", func(f *fixture) { f.fetches[3].Status = 404 }},
		{"saved/fetch-failed", func(f *fixture) { f.addExchange(history.KindFetch, "late", 410, 1, 301.9) }},
		{"saved/fetch-failed", func(f *fixture) { f.fetches[3].Status = 410; f.addFault(history.ScopeCluster, "server-1", 0, 40) }},
		{"saved/fetch-unanswered", func(f *fixture) { f.fetches[3].Status = 503; f.addFault(history.ScopeServer, "server-1", 0, 40) }},
		{"saved/fetch-unanswered", func(f *fixture) {
			f.addFetchAtPausedNode(5, 20)
			f.addExchange(history.KindFetch, "unanswered", 307, 3, 7)
		}},
		{"saved/fetch-unanswered", func(f *fixture) { f.addFetchAtPausedNode(5, 20); f.Faults[0].Scope = history.ScopePartition }},
		{"saved/fetch-unanswered", func(f *fixture) { f.addFetchAtPausedNode(7.1, 20) }},
		{"saved/fetch-unanswered", func(f *fixture) { f.addFetchAtPausedNode(5, 9.9) }},
		{"saved/expired-before-saved", func(f *fixture) { f.addExchange(history.KindFetch, "early", 410, 9, 3) }},
		{"one-content/conflict", func(f *fixture) { f.deliveries[3].Digest = "digest-4" }},
		{"one-content/conflict", func(f *fixture) { f.fetches[3].Digest = "digest-4" }},
		{"one-content/never-uploaded", func(f *fixture) { f.addExchange(history.KindLive, "second", 200, 99, 41) }},
		{"one-content/retry-renumbered", func(f *fixture) { f.addUpload("retry", 201, 20, 41).Number = 21 }},
		{"one-content/retry-unrecognized", func(f *fixture) { f.addUpload("retry", 409, 3, 41) }},
		{"one-content/conflict-accepted", func(f *fixture) { f.addUpload("retry", 200, 3, 41).Digest = "other" }},
		{"order/numbering-reversed", func(f *fixture) { f.uploads[3].Index, f.uploads[4].Index = 4, 3 }},
		{"order/not-increasing", func(f *fixture) { f.addExchange(history.KindLive, "viewer", 200, 3, 6.5) }},
		{"order/wrong-gap", func(f *fixture) { f.skipDelivery(3); f.deliveries[4].Gap = "" }},
		{"order/wrong-gap", func(f *fixture) { f.deliveries[4].Gap = "3-3" }},
		{"order/missing-discontinuity", func(f *fixture) { f.skipDelivery(3); f.deliveries[4].Discontinuity = false }},
		{"order/missing-discontinuity", (*fixture).loseUpload},
		{"order/missing-discontinuity", func(f *fixture) { f.uploads[20].Broadcast = "next" }},
		{"order/skipped", func(f *fixture) { f.skipDelivery(3) }},
		{"order/skipped", func(f *fixture) { f.skipDelivery(3); f.addFault(history.ScopeTransparent, "etcd", 0, 40) }},
		{"order/skipped", func(f *fixture) { f.skipDelivery(9); f.addFault(history.ScopeServer, "server-1", 0, 1) }},
		{"order/skipped", func(f *fixture) { f.addNumberJump() }},
		{"order/skipped", func(f *fixture) {
			f.addNumberJump()
			f.addUpload("unseen", 201, 21, 90.9)
			f.addFault(history.ScopeCluster, "server-1", 50, 51)
		}},
		{"order/false-offline", func(f *fixture) { f.addExchange(history.KindLive, "joiner", 404, 0, 9) }},
		{"order/false-end", func(f *fixture) { f.deliveries[20].Status = 410 }},
		{"freshness/late", func(f *fixture) { f.addResponse(204, "", 10.1) }},
		{"freshness/late", func(f *fixture) { f.addResponse(503, "stale-replica", 10.1) }},
		{"freshness/late", func(f *fixture) { f.addResponse(0, "", 10.1).Error = "silence" }},
		{"freshness/late", func(f *fixture) { f.deliveries[20].FinishedAt = convertSeconds(46.1) }},
		{"freshness/late", func(f *fixture) { f.addResponse(307, "", 5).Node = "directory"; f.addResponse(503, "", 10.1) }},
		{"freshness/stale-response", func(f *fixture) { f.addExchange(history.KindLive, "joiner", 200, 1, 10.1) }},
		{"freshness/stale-join", func(f *fixture) { f.addExchange(history.KindLive, "joiner", 200, 19, 40.1).IsJoin = true }},
		{"freshness/stale-join", func(f *fixture) {
			join := f.addExchange(history.KindLive, "joiner", 200, 19, 42.6)
			join.IsJoin, join.MaxStale = true, 9*time.Second
		}},
		{"freshness/redirect-unanswered", func(f *fixture) { f.addResponse(307, "", 3); f.addResponse(503, "", 9.1).Node = "server-2" }},
		{"overload/dropped", func(f *fixture) { f.addResponse(503, "no-capacity", 3) }},
		{"overload/dropped", func(f *fixture) { f.addResponse(0, "", 3).Error = "connection reset" }},
		{"overload/dropped", func(f *fixture) { f.addResponse(307, "", 3); f.addResponse(503, "no-capacity", 3.1).Node = "server-2" }},
		{"overload/dropped", func(f *fixture) {
			f.addResponse(503, "no-capacity", 3)
			f.addFault(history.ScopeServer, "server-2", 0, 9)
		}},
		{"overload/displaced-outranked", func(f *fixture) {
			f.addResponse(503, "no-capacity", 3)
			f.addResponse(503, "no-capacity", 9.1)
			f.addExchange(history.KindLive, "joiner", 200, 3, 6.1)
		}},
		{"overload/expired-token-outranked", func(f *fixture) {
			f.addResponse(503, "stale-replica", 3)
			f.addResponse(503, "no-capacity", 27)
			f.addResponse(503, "no-capacity", 33.1)
			f.addExchange(history.KindLive, "joiner", 200, 15, 30.1)
			f.addFault(history.ScopeServer, "server-1", 2, 3)
		}},
		{"hls/dropped", func(f *fixture) { f.playlists[3].Status = 503 }},
		{"hls/listed-segment-missing", func(f *fixture) { f.addExchange(history.KindHLSSegment, "player", 404, 3, 7) }},
		{"hls/wrong-sequence", func(f *fixture) { f.playlists[20].Playlist.MediaSequence = 2 }},
		{"hls/wrong-sequence", func(f *fixture) { f.playlists[20].Playlist.Entries[2].Number += minNumberFloor }},
		{"hls/missing-discontinuity", (*fixture).loseUpload},
		{"hls/stale-playlist", func(f *fixture) { moveExchange(f.playlists[1], 10.05) }},
		{"hls/false-end", func(f *fixture) { f.playlists[3].Playlist.Ended = true }},
		{"hls/playlist-regressed", func(f *fixture) { f.playlists[4].Playlist = f.playlists[2].Playlist }},
		{"hls/playlist-regressed", func(f *fixture) { f.playlists[4].Playlist.Entries[2].DiscontinuitySequence = 1 }},
		{"api/false-discontinuity", func(f *fixture) { f.deliveries[3].Discontinuity = true }},
		{"api/foreign-url", func(f *fixture) { f.deliveries[3].Node = "" }},
		{"api/headers", func(f *fixture) { f.deliveries[3].HeaderDefects = []string{"wrong Repr-Digest"} }},
		{"api/hold-time", func(f *fixture) { f.addResponse(204, "", 5).StartedAt = convertSeconds(2.2) }},
		{"api/rate-refused", func(f *fixture) { f.addUpload("retry", 429, 21, 41) }},
		{"api/saved-after-end", func(f *fixture) { f.addExchange(history.KindEnd, "end", 204, 0, 9).Broadcast = "run" }},
		{"api/undocumented-status", func(f *fixture) { f.fetches[3].Status = 500 }},
		{"order/skipped", func(f *fixture) { f.addBacklog(2) }},
		{"order/skipped", func(f *fixture) { f.skipDelivery(3); f.deliveries[4].LinkRatio = 0.6 }},
		{"order/skipped", func(f *fixture) { f.skipDelivery(3); f.addRelayFault("owner") }},
		{"order/backlog-skipped", func(f *fixture) { f.addBacklog(3); f.ServerSlotCount = 100 }},
		{"freshness/resume-late", func(f *fixture) { f.addResume(0, 7, 11.1) }},
		{"freshness/resume-late", func(f *fixture) { f.addResume(1.2, 5, 9.1) }},
		{"freshness/late", func(f *fixture) { f.addResume(2, 5.9, 10.1) }},
		{"freshness/late", func(f *fixture) { f.addBody(1, "", 2.1, 10.1); f.setLink(0.25, false) }},
		{"freshness/late", func(f *fixture) { f.addReset(1, "", 2.1, 9); f.addBody(4, "", 9.1, 12); f.setLink(0.25, false) }},
		{"freshness/late", func(f *fixture) { f.addLostMarker(); f.addBody(6, "2-5", 13.1, 16); f.setLink(0.25, false) }},
		{"freshness/late", func(f *fixture) { f.addReset(1, "", 2.1, 9); f.addResponse(503, "", 11) }},
		{"freshness/late", func(f *fixture) { f.addResponse(307, "", 9); f.addBody(5, "2-4", 10.5, 11) }},
		{"freshness/late", func(f *fixture) { f.addResponse(503, "", 10.1); f.addFault(history.ScopeShortage, "server-1", 3, 5) }},
		{"order/wrong-gap", func(f *fixture) { f.deliveries[4].Gap = "3-3"; f.addFault(history.ScopeShortage, "server-1", 0, 40) }},
		{"overload/dropped", func(f *fixture) { f.addResponse(503, "stale-replica", 3); f.addRelayFault("owner") }},
		{"overload/dropped", func(f *fixture) { f.addResponse(0, "", 3).Error = "connection reset"; f.addRelayFault("relay") }},
		{"hls/dropped", func(f *fixture) { f.playlists[3].Status = 503; f.addRelayFault("relay") }},
		{"isolation/save-delayed", func(f *fixture) { f.uploads[3].StartedAt = convertSeconds(4.9); f.addRelayFault("relay") }},
		{"isolation/behind-control", func(f *fixture) {
			f.addCall(0, 1, 0.5, 2)
			f.ControlStream = "control"
			f.addUpload("control", 201, 1, 0.9).Stream = f.ControlStream
			call := f.addCall(0, 1, 0.5, 0.9)
			call.Client, call.Stream = "control-encoder", f.ControlStream
		}},
		{"freshness/late", func(f *fixture) { // The resumed body of number 2 does not complete.
			f.addBody(1, "", 2.1, 2.2)
			f.addReset(2, "", 4, 5)
			f.addReset(2, "", 5.1, 9)
			f.Exchanges[len(f.Exchanges)-1].Node = "server-2"
			f.addBody(2, "", 9.1, 11.9).Node = "server-2"
			f.setLink(2, true)
			f.addFault(history.ScopeServer, "server-1", 5, 20)
		}},
		{"freshness/late", func(f *fixture) { f.addLostMarker(); f.addResponse(204, "", 13.05); f.addBody(6, "2-5", 13.1, 16) }},
		{"freshness/late", func(f *fixture) { f.addLostMarker(); f.addResponse(307, "", 13.05); f.addBody(6, "2-5", 13.1, 16) }},
		{"order/skipped", func(f *fixture) { // The server withholds number 2 for 2.4 s.
			f.addBody(1, "", 2.1, 4.3)
			f.addBody(2, "", 6.7, 8.9)
			f.addBody(4, "3-3", 8.9, 11.1)
			f.setLink(0.9, false)
		}},
		{"isolation/save-delayed", func(f *fixture) { f.addUpload("publish-3", 503, 3, 4.5) }},
		{"isolation/save-delayed", func(f *fixture) { f.addUpload("publish-3", 0, 3, 4.5).Error, f.uploads[3].Status = "timeout", 200 }},
		{"isolation/save-delayed", func(f *fixture) { f.addQueuedUploads(48, 50.1) }},
		{"isolation/save-delayed", func(f *fixture) { f.addQueuedUploads(48, 51.1); f.addFault(history.ScopeTransparent, "etcd", 41, 49) }},
		{"isolation/save-delayed", func(f *fixture) {
			f.addUpload("publish-3", 503, 3, 4.5)
			f.addFault(history.ScopeTransparent, "etcd", 0, 40)
		}},
		{"takedown/served", func(f *fixture) { f.addTakedown(34) }},
		{"one-content/conflict", func(f *fixture) { f.addTakedown(39); f.fetches[20].Digest = "digest-4" }},
		{"freshness/late", func(f *fixture) {
			f.addResponse(503, "", 10.1).HasSlowLink = true
			f.addFault(history.ScopeServer, "server-2", 5, 20)
		}},
		{"freshness/late", func(f *fixture) { f.addResponse(503, "", 10.1); f.addFault(history.ScopeServer, "server-1", 5, 20) }},
		{"target/stock-resume-late", func(f *fixture) { f.addLateResume(history.ScopeServer, false) }},
		{"freshness/late", func(f *fixture) { f.addLateResume(history.ScopeServer, true) }},
		{"freshness/late", func(f *fixture) { f.addLateResume(history.ScopePartition, false) }},
		{"one-content/retry-renumbered", func(f *fixture) { e := f.addRejectedUpload(); e.Status, e.Problem, e.Number = 201, "", 21 }},
		{"overload/displaced-outranked", func(f *fixture) {
			f.addResponse(503, "no-capacity", 3)
			f.addResponse(503, "no-capacity", 6)
			f.addResponse(0, "", 6.01).Error = "a concurrent lookup was answered"
			f.addResponse(503, "no-capacity", 9.1)
			f.addExchange(history.KindLive, "joiner", 200, 3, 6.1)
		}},
		{"hls/late", func(f *fixture) { f.playlists[20].FinishedAt = convertSeconds(46.2) }},
		{"api/headers-late", func(f *fixture) { f.addServerResponse(307, 5) }},
		{"api/headers-late", func(f *fixture) { f.addServerResponse(307, 5).ProcessingAt = []time.Duration{convertSeconds(2.3)} }},
		{"api/headers-late", func(f *fixture) { f.addServerResponse(307, 5).ProcessingAt = []time.Duration{convertSeconds(4.9)} }},
		{"api/headers-late", func(f *fixture) {
			f.addServerResponse(0, 5).Error = "silence"
			f.addFault(history.ScopePartition, "server-1", 0, 9)
		}},
		{"api/token-not-renewed", func(f *fixture) { f.addResponse(503, "stale-replica", 3).TokenAge = time.Second }},
		{"api/idle-broadcast-live", func(f *fixture) { f.addExchange(history.KindLive, "joiner", 200, 20, 141) }},
		{"api/first-upload-as-retry", func(f *fixture) { f.uploads[3].Status = 200 }},
		{"api/false-interruption", func(f *fixture) { f.addUpload("retry", 503, 21, 41).Problem = "broadcast-interrupted" }},
		{"api/saved-after-end", func(f *fixture) { f.addUpload("retry", 503, 21, 9).Problem = "broadcast-interrupted" }},
		{"isolation/upload-dropped", func(f *fixture) { f.addCall(0, 0, 2, 17) }},
		{"isolation/upload-dropped", func(f *fixture) {
			f.addCall(0, 1, 1.9, 2)
			f.addCall(1, 0, 4, 19)
			f.addFault(history.ScopeTransparent, "etcd", 0, 40)
		}},
		{"api/publisher-stuck", func(f *fixture) {
			f.addCall(20, 0, 42, 57)
			f.addUpload("publish-2001", 201, 2001, 73)
			f.addCall(21, 2001, 72.9, 73)
			f.addFault(history.ScopeHolders, "server-1", 41, 90)
		}},
		{"api/publisher-stuck", func(f *fixture) { f.addIdleEncoder(170.1) }},
		{"api/publisher-stuck", func(f *fixture) { f.addStalledCall(43, 73.1) }},
		{"api/publisher-stuck", func(f *fixture) { f.addStalledCall(56, 84.1) }},
		{"api/publisher-stuck", func(f *fixture) { f.addStalledCall(53, 74).UsesGoClient = true }},
		{"api/publisher-stuck", func(f *fixture) {
			f.addCall(20, 0, 42, 57)
			f.addUpload("publish-21", 201, 21, 74)
			f.addCall(0, 21, 58, 74).IdleTime = time.Second
		}},
		{"overload/displaced-outranked", func(f *fixture) {
			f.addOutrankedViewer()
			f.addResponse(503, "no-capacity", 11)
			f.addExchange(history.KindLive, "joiner", 200, 5, 10.1)
		}},
		{"target/stock-resume-late", func(f *fixture) { f.addPausedResponse(307, 10.05) }},
		{"freshness/late", func(f *fixture) { f.addPausedResponse(307, 10.05).UsesGoClient = true }},
		{"freshness/late", func(f *fixture) { f.addPausedResponse(307, 9.95) }},
		{"freshness/late", func(f *fixture) { f.addPausedResponse(204, 10.05) }},
		{"freshness/late", func(f *fixture) { f.addPausedResponse(200, 10.05).Number = 2 }},
		{"freshness/resume-refused", func(f *fixture) { f.addRefusedResume(10.1) }},
		{"overload/displaced-outranked", func(f *fixture) { f.addOutrankedViewer(); f.addExchange(history.KindEntry, "joiner", 200, 0, 6.1) }},
		{"overload/displaced-outranked", func(f *fixture) {
			for _, refusal := range f.addOutrankedViewer() {
				refusal.HasSlowLink = true
			}
			f.addExchange(history.KindLive, "joiner", 200, 3, 6.1)
		}},
		{"one-content/retry-unrecognized", func(f *fixture) {
			f.addUpload("publish-21", 409, 21, 42).Problem = "broadcast-ended"
			f.addExchange(history.KindFetch, "unseen", 200, 21, 60)
		}},
		{"one-content/retry-unanswered", func(f *fixture) { f.addUpload("final-3", 503, 3, 41) }},
		{"api/busy-stream-replaced", func(f *fixture) { f.uploads[19].SegmentDuration, f.uploads[20].Broadcast = 2*time.Second, "next" }},
		{"client/unmarked-loss", func(f *fixture) { f.addCall(0, 1, 1.9, 2); f.addCall(2, 2, 3.9, 4) }},
		{"order/missing-discontinuity", func(f *fixture) { f.addExchange(history.KindLive, "switcher", 200, 3, 6.1).HasSwitched = true }},
		{"overload/switch-refused", func(f *fixture) { f.addSwitchOnFullCluster().RaisesReservation = false }},
		{"overload/switch-refused", func(f *fixture) { f.addSwitchOnFullCluster().Problem = "stale-replica" }},
		{"overload/switch-refused", func(f *fixture) { moveExchange(f.addSwitchOnFullCluster(), 13) }},
		{"overload/switch-refused", func(f *fixture) { f.addSwitchOnFullCluster(); f.addExchange(history.KindLive, "joiner", 200, 3, 6.5) }},
		{"overload/switch-refused", func(f *fixture) { f.addExchange(history.KindLive, "switcher", 503, 0, 6.1).HasSwitched = true }},
		{"client/wrong-number", func(f *fixture) { f.addCall(0, 1, 1.9, 2).Number = 2 }},
		{"client/wrong-delivery", func(f *fixture) {
			f.addGoExchange(history.KindLive, 200, 1, 2.1)
			f.addGoExchange(history.KindReceiveCall, 0, 1, 2.2).Discontinuity = true
		}},
		{"client/dropped-delivery", func(f *fixture) {
			f.addGoExchange(history.KindLive, 200, 1, 2.1)
			f.addGoExchange(history.KindLive, 200, 2, 4.1)
		}},
		{"overload/false-slow-link", func(f *fixture) { f.addResponse(503, "slow-link", 3) }},
		{"isolation/broadcast-ended", func(f *fixture) { f.addUpload("publish-21", 409, 21, 42).Problem = "broadcast-ended" }},
		{"saved/fetch-refused", func(f *fixture) { f.addExchange(history.KindFetch, "fetch-3", 503, 3, 6.06) }},
		{"target/upload-latency", func(f *fixture) { f.uploads[20].FinishedAt = convertSeconds(43.1) }},
	}
}

func TestEachPlantedViolationIsFound(t *testing.T) {
	for _, test := range listPlantedViolations() {
		t.Run(test.check, func(t *testing.T) {
			f := newFixture()
			test.plantViolation(f)
			findings := ValidateHistory(&f.History).Findings
			if !slices.ContainsFunc(findings, func(finding Finding) bool { return finding.Check == test.check }) {
				t.Fatalf("findings = %+v, expected one of %s", findings, test.check)
			}
		})
	}
}

func TestEachCheckHasAPlantedViolation(t *testing.T) {
	tests := listPlantedViolations()
	for _, test := range tests {
		f := newFixture()
		test.plantViolation(f)
		for check := range ValidateHistory(&f.History).EvaluationCounts {
			if !slices.ContainsFunc(tests, func(test plantedViolation) bool { return test.check == check }) {
				t.Fatalf("check %s has no planted violation", check)
			}
		}
	}
}

func TestPermittedHistoriesHaveNoFinding(t *testing.T) {
	for name, modifyHistory := range map[string]func(*fixture){
		"unchanged":                           func(*fixture) {},
		"skip in a fault":                     func(f *fixture) { f.skipDelivery(3); f.addFault(history.ScopeServer, "server-1", 5, 6) },
		"skip on a slow link":                 func(f *fixture) { f.skipDelivery(3); f.deliveries[4].LinkRatio = 0.4 },
		"skip in a backlog":                   func(f *fixture) { f.addBacklog(3) },
		"skip downstream of a fault":          func(f *fixture) { f.skipDelivery(3); f.addRelayFault("relay") },
		"stale-replica downstream of a fault": func(f *fixture) { f.addResponse(503, "stale-replica", 3); f.addRelayFault("relay") },
		"late refusal in a shortage":          func(f *fixture) { f.addResponse(503, "", 10.1); f.addFault(history.ScopeShortage, "server-1", 3, 6) },
		"resume of an old segment within 4 s": func(f *fixture) { f.addResume(0, 7, 10.9) },
		"first body in time":                  func(f *fixture) { f.addBody(1, "", 2.1, 9.9) },
		"reset and then a refusal":            func(f *fixture) { f.addReset(1, "", 2.1, 9); f.addResponse(503, "", 11); f.setLink(0.2, false) },
		"marker and then a refusal":           func(f *fixture) { f.addLostMarker(); f.addResponse(503, "", 13.1); f.setLink(0.3, false) },
		"viewer that does not ask":            func(f *fixture) { f.addBody(1, "", 2.1, 2.2); moveExchange(f.addBody(6, "2-5", 0, 0), 12.1) },
		"lost window after a takedown":        func(f *fixture) { f.addTakedown(39); f.fetches[20].Status = 410 },
		"join that cancels its other attempt": func(f *fixture) {
			f.addBody(1, "", 2.1, 2.2)
			lost := f.addResponse(0, "", 2.3)
			lost.Node, lost.Error, lost.StartedAt, lost.AtServer = "server-2", "canceled", convertSeconds(1.9), true
		},
		"jump after an outage":                 func(f *fixture) { f.addNumberJump(); f.addFault(history.ScopeCluster, "server-1", 50, 51) },
		"410 after the window":                 func(f *fixture) { f.addExchange(history.KindFetch, "late", 410, 1, 302.1) },
		"fetch that asks only paused nodes":    func(f *fixture) { f.addFetchAtPausedNode(5, 20) },
		"404 before the save":                  func(f *fixture) { f.addExchange(history.KindFetch, "early", 404, 9, 17.9) },
		"410 after the last one":               func(f *fixture) { f.addExchange(history.KindLive, "viewer", 410, 0, 41) },
		"recognized retry":                     func(f *fixture) { f.addUpload("retry", 200, 3, 41) },
		"rejected bytes in the next broadcast": func(f *fixture) { f.addRejectedUpload() },
		"stall before a fault":                 func(f *fixture) { f.addStalledCall(53, 82.9) },
		"stopped encoder":                      func(f *fixture) { f.addIdleEncoder(169.9) },
		"resume in time after a refusal":       func(f *fixture) { f.addRefusedResume(9.9) },
		"refused resume without capacity":      func(f *fixture) { f.addRefusedResume(10.1); f.addAudience(2) },
		"upload behind a new broadcast":        func(f *fixture) { f.addQueuedUploads(48, 50.1); f.addFault(history.ScopeTransparent, "etcd", 41, 49) },
		"new broadcast without etcd": func(f *fixture) {
			f.addCall(0, 0, 42, 57)
			f.addUpload("publish-21", 201, 21, 80)
			f.addCall(1, 21, 64, 80)
			f.addCall(2, 0, 65, 80.1)
			f.addFault(history.ScopeTransparent, "etcd", 41, 79)
		},
		"larger slot on a full cluster": func(f *fixture) { f.addSwitchOnFullCluster() },
		"hold that a 102 restarts":      func(f *fixture) { f.addServerResponse(204, 5).ProcessingAt = []time.Duration{convertSeconds(4.3)} },
		"refusal in time": func(f *fixture) {
			f.addResponse(503, "stale-replica", 9.9)
			f.addFault(history.ScopePartition, "server-1", 3, 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			modifyHistory(f)
			if findings := ValidateHistory(&f.History).Findings; len(findings) > 0 {
				t.Fatalf("findings = %+v, expected none", findings)
			}
		})
	}
}
