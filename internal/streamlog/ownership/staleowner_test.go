package ownership_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

func newRequest(broadcastID string, index uint64) ownership.Request {
	body := fmt.Appendf(nil, "%s/%d:0", broadcastID, index)
	return ownership.Request{BroadcastID: broadcastID, Index: index, Upload: ownership.Upload{Duration: 2 * time.Second, Body: body, Digest: sha256.Sum256(body)}}
}

// submitRequest returns a result that is nil until s answers.
func (s *server) submitRequest(request ownership.Request) (result **ownership.Outcome) {
	result = new(*ownership.Outcome)
	request.Stream, request.BitrateBps, request.Respond = streamName, 1e6, func(outcome ownership.Outcome) { *result = &outcome }
	s.scheduleCall(0, func(node *ownership.Node) {
		request.Deadline = s.sim.now.Add(4 * time.Second)
		node.SubmitRequest(s.sim.now, request)
	})
	return result
}

// waitForOutcome returns the answer to a request, which arrives by its deadline.
func (sim *simulation) waitForOutcome(result **ownership.Outcome) ownership.Outcome {
	if !sim.runUntil(time.Minute, func() bool { return *result != nil }) {
		sim.reportViolation("a request has no answer")
		return ownership.Outcome{}
	}
	return **result
}

func TestFormerOwnerDoesNotAnswerForTheCurrentBroadcast(t *testing.T) {
	for name, isEnd := range map[string]bool{"end": true, "upload": false} {
		t.Run(name, func(t *testing.T) {
			runScenarios(t, func(sim *simulation, owner, backup *server) {
				publisher, firstID := sim.broadcasters[0], sim.record.BroadcastID
				owner.pausedUntil = sim.now.Add(6 * time.Second)
				sim.cutLinks([]*server{owner}, sim.servers, owner.pausedUntil.Add(time.Second))
				owner.metadataCutUntil, sim.stopped = owner.pausedUntil.Add(time.Second), true
				sim.runUntil(4*time.Second, func() bool { return backup.node.GetRecord(streamName).Owner.ID == backup.member.ID })
				sim.waitForOutcome(backup.submitRequest(ownership.Request{BroadcastID: firstID, Kind: ownership.KindEnd}))
				sim.waitForOutcome(backup.submitRequest(newRequest("next", 0)))
				if sim.record.BroadcastID != "next" || owner.isRunning() {
					sim.reportViolation("record = %+v, expected the next broadcast within the pause", sim.record)
				}
				publisher.submitUpload(owner, 0, 0, func(ownership.Outcome) {})
				sim.runFor(owner.pausedUntil.Sub(sim.now) + 100*time.Millisecond)
				request := newRequest("next", 1)
				if isEnd {
					request.Kind = ownership.KindEnd
				}
				outcome := sim.waitForOutcome(owner.submitRequest(request))
				if !outcome.Redirected && (outcome.Problem == nil || outcome.Problem.Type != api.ProblemUnavailable) {
					sim.reportViolation("the former owner answers %+v, expected a redirect or 503", outcome.Problem)
				}
				sim.stopped = false
				publisher.scheduleUpload(0)
			})
		})
	}
}

func TestCompetitorDoesNotReplaceABroadcastThatWaitsForAPausedOwner(t *testing.T) {
	const publisherTimeout = 5 * time.Second
	runScenarios(t, func(sim *simulation, owner, _ *server) {
		broadcastID := sim.record.BroadcastID
		sim.startPinnedBroadcaster(sim.listOtherServers(owner))
		sim.runFor(3 * time.Second)
		sim.broadcasters[0].scheduleUpload(publisherTimeout)
		sim.broadcasters[0].side = []*server{sim.findServer(sim.record.Backup.ID)}
		owner.pausedUntil = sim.now.Add(10 * time.Second)
		if sim.runFor(10 * time.Second); sim.record.BroadcastID != broadcastID {
			sim.reportViolation("broadcast %q has replaced %q", sim.record.BroadcastID, broadcastID)
		}
		sim.broadcasters[0].side = nil
	})
}
