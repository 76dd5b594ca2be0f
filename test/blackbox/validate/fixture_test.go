package validate

import (
	"fmt"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

const fixtureSegmentCount = 20

// fixture is a correct history in which segment n is acknowledged at 2n s. A viewer, an HLS player
// and a fetch receive it 0.1 s later. Slices are indexed by segment number.
type fixture struct {
	history.History
	uploads, deliveries, fetches, playlists []*history.Exchange
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func newFixture() *fixture {
	f := &fixture{}
	for _, exchanges := range []*[]*history.Exchange{&f.uploads, &f.deliveries, &f.fetches, &f.playlists} {
		*exchanges = make([]*history.Exchange, fixtureSegmentCount+1)
	}
	for number := uint64(1); number <= fixtureSegmentCount; number++ {
		savedAt := 2 * float64(number)
		f.uploads[number] = f.addUpload(fmt.Sprint("publish-", number), 201, number, savedAt)
		f.deliveries[number] = f.addExchange(history.KindLive, "viewer", 200, number, savedAt+0.1)
		f.fetches[number] = f.addExchange(history.KindFetch, fmt.Sprint("fetch-", number), 200, number, savedAt+0.1)
		f.playlists[number] = f.addExchange(history.KindPlaylist, "player", 200, 0, savedAt+0.1)
		f.playlists[number].Playlist = &history.Playlist{MediaSequence: 1}
		for listed := uint64(1); listed <= number; listed++ {
			f.playlists[number].Playlist.Entries = append(f.playlists[number].Playlist.Entries, history.PlaylistEntry{Number: listed})
		}
	}
	return f
}

// addExchange adds an exchange that takes 50 ms and finishes at the given second.
func (f *fixture) addExchange(kind history.Kind, client string, status int, number uint64, finishedAt float64) *history.Exchange {
	e := &history.Exchange{Kind: kind, Client: client, Stream: "show", Node: "server-1", Status: status, Number: number}
	if number > 0 {
		e.Digest = fmt.Sprint("digest-", number)
	}
	moveExchange(e, finishedAt)
	f.Exchanges = append(f.Exchanges, e)
	return e
}

func (f *fixture) addUpload(client string, status int, number uint64, finishedAt float64) *history.Exchange {
	e := f.addExchange(history.KindUpload, client, status, number, finishedAt)
	e.Broadcast, e.Index, e.AtServer, e.TimeAtBitrate = "run", number, true, 2*time.Second
	return e
}

// addQueuedUploads starts a broadcast at 50 s, and adds its second upload.
func (f *fixture) addQueuedUploads(startedAt, finishedAt float64) {
	first, second := f.addUpload("publish-21", 201, 21, 50), f.addUpload("publish-22", 201, 22, finishedAt)
	first.Broadcast, second.Broadcast, second.StartedAt = "next", "next", convertSeconds(startedAt)
}

// addResponse adds a live response without a segment for a second viewer, which joined with segment 1.
func (f *fixture) addResponse(status int, problem string, finishedAt float64) *history.Exchange {
	if f.Exchanges[len(f.Exchanges)-1].Client != "second" {
		f.addExchange(history.KindLive, "second", 200, 1, 2.1)
	}
	previous := f.Exchanges[len(f.Exchanges)-1]
	e := f.addExchange(history.KindLive, "second", status, 0, finishedAt)
	if e.Problem = problem; previous.Status != 503 && previous.Status != 0 || previous.Error == "silence" {
		e.StartedAt = previous.FinishedAt
	}
	return e
}

func (f *fixture) addFault(scope history.Scope, node string, from, to float64) {
	f.Faults = append(f.Faults, history.Fault{
		Scope: scope, Nodes: []string{node}, HasEtcdMember: node == "etcd",
		StartTime: f.StartTime.Add(convertSeconds(from)), EndTime: f.StartTime.Add(convertSeconds(to)),
	})
}

// skipDelivery removes the viewer's delivery of the number, and marks the gap correctly.
func (f *fixture) skipDelivery(number uint64) {
	f.deliveries[number].Client, f.deliveries[number+1].StartedAt = "another", f.deliveries[number-1].FinishedAt
	f.deliveries[number+1].Gap, f.deliveries[number+1].Discontinuity = fmt.Sprintf("%d-%d", number, number), true
}

// addNumberJump adds a viewer that joins at 90 s with the last segment, and then receives number 2001.
func (f *fixture) addNumberJump() {
	f.addExchange(history.KindLive, "joiner", 200, fixtureSegmentCount, 90)
	f.addUpload("publish-2001", 201, 2001, 91)
	delivery := f.addExchange(history.KindLive, "joiner", 200, 2001, 91.1)
	delivery.Gap, delivery.Discontinuity, delivery.StartedAt = "21-2000", true, convertSeconds(90)
}

// addBacklog saves the first four segments within 60 ms, at 2 s, and adds a viewer that receives number
// 4 after those before firstSkipped.
func (f *fixture) addBacklog(firstSkipped uint64) {
	for number := uint64(1); number <= 4; number++ {
		moveExchange(f.uploads[number], 1.92+0.02*float64(number))
		if number < firstSkipped {
			f.addBody(number, "", 2*float64(number)-0.05, 2*float64(number)+1.9)
		}
	}
	f.addBody(4, fmt.Sprintf("%d-3", firstSkipped), 2*float64(firstSkipped), 7.9)
}

// addBody adds a delivery to the second viewer, which asked for it as soon as its previous exchange ended.
func (f *fixture) addBody(number uint64, gap string, headersAt, finishedAt float64) *history.Exchange {
	previous := f.Exchanges[len(f.Exchanges)-1]
	e := f.addExchange(history.KindLive, "second", 200, number, finishedAt)
	e.Gap, e.Discontinuity, e.StartedAt, e.HeadersAt = gap, gap != "", convertSeconds(headersAt-0.01), convertSeconds(headersAt)
	if previous.Client == "second" {
		e.StartedAt = previous.FinishedAt
	}
	return e
}

// addReset is addBody for a body that does not complete.
func (f *fixture) addReset(number uint64, gap string, headersAt, finishedAt float64) {
	e := f.addBody(number, gap, headersAt, finishedAt)
	e.Error, e.Digest = "connection reset", ""
}

// setLink sets the link and the client of the second viewer.
func (f *fixture) setLink(linkRatio float64, usesGoClient bool) {
	for _, e := range f.Exchanges {
		if e.Client == "second" {
			e.LinkRatio, e.HasSlowLink, e.UsesGoClient = linkRatio, linkRatio > 0 && linkRatio < 1, usesGoClient
			if usesGoClient && e.HasStatus(200) {
				call := *e
				call.Kind, call.Status = history.KindReceiveCall, 0
				f.Exchanges = append(f.Exchanges, &call)
			}
		}
	}
}

// addResume adds a viewer of the client package whose server stops in the body of number 2, which is
// saved at 4 s. Another server sends number 4.
func (f *fixture) addResume(linkRatio, failedAt, resumedAt float64) {
	f.addBody(1, "", 2.1, 2.2)
	f.addReset(2, "", 4, failedAt)
	f.addBody(4, "2-3", resumedAt, resumedAt).Node = "server-2"
	f.setLink(linkRatio, true)
	f.addFault(history.ScopeServer, "server-1", failedAt, 20)
}

// addLostMarker adds a viewer whose marker for numbers 2 and 3 is in time, and whose number 4 is reset at 13 s.
func (f *fixture) addLostMarker() {
	f.addBody(1, "", 2.1, 8.4)
	f.addReset(4, "2-3", 8.5, 13)
}

// addRelayFault adds the failure of a replica. source is where server-1 pulls the stream.
func (f *fixture) addRelayFault(source string) {
	f.addFault(history.ScopeServer, "relay", 0, 9)
	f.Faults[0].Snapshot = map[string]history.Placement{"show": {
		Owner: "owner", Backup: "backup", Replicas: []history.Replica{{Server: "relay", Source: "owner"}, {Server: "server-1", Source: source}},
	}}
}

// addTakedown takes the stream down at the given second.
func (f *fixture) addTakedown(at float64) {
	f.addFault(history.ScopeTakedown, "", at, at)
	f.Faults[0].Stream = "show"
}

// loseUpload renumbers the broadcaster's indexes so that the one before the last segment is missing.
func (f *fixture) loseUpload() { f.uploads[fixtureSegmentCount].Index++ }

// addCall adds the outcome of an encoder's segment, which is an error for number 0.
func (f *fixture) addCall(index, number uint64, startedAt, finishedAt float64) *history.Exchange {
	call := f.addExchange(history.KindPublishCall, "encoder", 0, number, finishedAt)
	call.Index, call.StartedAt = index, convertSeconds(startedAt)
	if number == 0 {
		call.Error = "dropped"
	}
	return call
}

// addIdleEncoder adds an encoder whose last index goes to a racing upload at 40 s. It is then stopped for
// 100 s, and the first segment of its next run is saved at the given second.
func (f *fixture) addIdleEncoder(savedAt float64) {
	f.addCall(fixtureSegmentCount, 0, 39.9, 40.1).Error = ""
	f.addUpload("publish-21", 201, 21, savedAt)
	f.addCall(0, 21, 140.1, savedAt).IdleTime = 100 * time.Second
}

// addStalledCall adds a segment that is complete at 42 s, first sent at 54 s and dropped. Both holders fail
// at faultStart, and the next save is at savedAt. It returns the call of that segment.
func (f *fixture) addStalledCall(faultStart, savedAt float64) *history.Exchange {
	call, attempt := f.addCall(21, 0, 42, 57), f.addUpload("publish-21", 503, 21, 54.05)
	call.Digest = attempt.Digest
	f.addUpload("publish-2001", 201, 2001, savedAt)
	f.addCall(22, 2001, savedAt-0.1, savedAt)
	f.addFault(history.ScopeHolders, "server-1", faultStart, 90)
	return call
}

// addGoExchange adds an exchange or a call of a viewer that uses the client package.
func (f *fixture) addGoExchange(kind history.Kind, status int, number uint64, finishedAt float64) *history.Exchange {
	e := f.addExchange(kind, "go-viewer", status, number, finishedAt)
	e.UsesGoClient = true
	return e
}

// addLateResume adds a viewer whose request fails at 5 s, and which is refused 0.1 s too late.
func (f *fixture) addLateResume(scope history.Scope, usesGoClient bool) {
	failure, refusal := f.addResponse(0, "", 5), f.addResponse(503, "", 10.1)
	failure.Error, failure.UsesGoClient, refusal.UsesGoClient = "silence", usesGoClient, usesGoClient
	refusal.StartedAt = failure.FinishedAt
	f.addFault(scope, "server-1", 4, 20)
}

// addPausedResponse adds a response at 10.1 s, which is too late, of a server that was paused until the given second.
func (f *fixture) addPausedResponse(status int, pauseEnd float64) *history.Exchange {
	f.addFault(history.ScopeServer, "server-1", 7, pauseEnd)
	return f.addResponse(status, "", 10.1)
}

// addRefusedResume adds a viewer of the client package that is refused after its server fails, and receives
// number 2 at the given second. The cluster serves ten more viewers at 38 s.
func (f *fixture) addRefusedResume(deliveredAt float64) {
	f.addGoExchange(history.KindLive, 200, 1, 2.1)
	f.addGoExchange(history.KindReceiveCall, 0, 1, 2.2)
	failure := f.addGoExchange(history.KindLive, 0, 0, 5)
	failure.Error, failure.AtServer = "silence", true
	f.addGoExchange(history.KindLive, 503, 0, 5.1)
	f.addGoExchange(history.KindLive, 200, 2, deliveredAt)
	f.addFault(history.ScopeServer, "server-1", 4, 20)
	f.addAudience(19)
}

// addAudience adds ten viewers that receive only the number.
func (f *fixture) addAudience(number uint64) {
	for index := range 10 {
		f.addExchange(history.KindLive, fmt.Sprintf("audience-%d-%d", number, index), 200, number, 2*float64(number)+0.1)
	}
}

// addOutrankedViewer adds a displaced viewer that is refused for capacity from 3 to 9.1 s.
func (f *fixture) addOutrankedViewer() []*history.Exchange {
	f.addFault(history.ScopeServer, "server-1", 2, 3)
	return []*history.Exchange{f.addResponse(503, "no-capacity", 3), f.addResponse(503, "no-capacity", 9.1)}
}

// addServerResponse adds a response of a server to a request that began at 2.2 s.
func (f *fixture) addServerResponse(status int, finishedAt float64) *history.Exchange {
	e := f.addResponse(status, "", finishedAt)
	e.AtServer, e.StartedAt = true, convertSeconds(2.2)
	return e
}

// addSwitchOnFullCluster adds two refusals for capacity: of a new viewer, and of a switch to longer segments, which it returns.
func (f *fixture) addSwitchOnFullCluster() *history.Exchange {
	f.addExchange(history.KindLive, "refused", 503, 0, 6).Problem = "no-capacity"
	e := f.addExchange(history.KindLive, "switcher", 503, 0, 6.1)
	e.HasSwitched, e.RaisesReservation, e.Problem = true, true, "no-capacity"
	return e
}

// addRejectedUpload adds an attempt to upload the last segment in an earlier broadcast, which had ended.
func (f *fixture) addRejectedUpload() *history.Exchange {
	e := f.addUpload("rejected", 409, fixtureSegmentCount, 39.5)
	e.Broadcast, e.Problem, e.Number = "earlier", "broadcast-ended", 0
	return e
}

// addFetchAtPausedNode adds an attempt of a fetch that times out from 7 to 10 s, at a node that is paused in [from, to].
func (f *fixture) addFetchAtPausedNode(from, to float64) {
	e := f.addExchange(history.KindFetch, "unanswered", 0, 3, 10)
	e.Node, e.Error, e.StartedAt = "server-2", "timeout", convertSeconds(7)
	f.addFault(history.ScopeServer, "server-2", from, to)
}

func moveExchange(e *history.Exchange, finishedAt float64) {
	e.StartedAt, e.HeadersAt, e.FinishedAt = convertSeconds(finishedAt-0.05), convertSeconds(finishedAt), convertSeconds(finishedAt)
}
