package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement/backbone"
)

const pageCycleDuration = backbone.PageCount * SummaryInterval

// newImportFixture saves testStream only in "far", and has one viewer.
func newImportFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, DefaultSettings())
	for _, policy := range f.policies {
		policy.SetStream(f.now, cluster.StreamLocation{Stream: testStream, Owner: "far-server", BitrateBps: testBitrateBps, Live: true})
	}
	f.addSummary("near", 1000)
	f.addSummary("far", 1000)
	f.setOffer(false)
	f.joinViewers(1, 1)
	return f
}

// setOffer decides whether "near" offers testStream.
func (f *fixture) setOffer(isOffered bool) {
	streamHash := xxh3.HashString(testStream)
	f.summaries[1].RelayOffers = backbone.NewOfferPage(backbone.GetPageIndex(streamHash), nil)
	if f.summaries[0].RelayOffers = f.summaries[1].RelayOffers; isOffered {
		f.summaries[0].RelayOffers = backbone.NewOfferPage(backbone.GetPageIndex(streamHash), map[uint64]cluster.NodeID{streamHash: "near-server"})
	}
}

// checkImport waits for one cycle of pages, and then checks the replica's source and the region's own offer.
func (f *fixture) checkImport(expectedSource cluster.NodeID, expectsOffer bool) {
	f.t.Helper()
	f.advanceTime(pageCycleDuration)
	isOffered := false
	for index := range time.Duration(backbone.PageCount) {
		page := f.policies[0].SummarizeRegion(f.now.Add(index*SummaryInterval), f.random).RelayOffers
		isOffered = isOffered || slices.Contains(page.StreamHashes, xxh3.HashString(testStream))
	}
	if source := f.servers[0].replica.Source; source != expectedSource || isOffered != expectsOffer {
		f.t.Fatalf("source = %s and offered = %t, expected %s and %t", source, isOffered, expectedSource, expectsOffer)
	}
}

func TestSmallAudiencePullsFromARelayAndALargeOneFromTheOrigin(t *testing.T) {
	f := newImportFixture(t)
	f.checkImport("far-server", true)
	f.setOffer(true)
	f.checkImport("near-server", false)
	for _, step := range []struct {
		viewerCount int
		source      cluster.NodeID
	}{{100, "near-server"}, {101, "far-server"}, {51, "far-server"}, {50, "near-server"}} {
		f.servers[0].replica.ViewerCount = step.viewerCount
		f.checkImport(step.source, step.source == "far-server")
	}
	f.setOffer(false)
	f.checkImport("far-server", true)
	f.servers[0].replica.IsLate = true
	f.checkImport("far-server", false)
}

func TestReplicaStaysOnTheSourceOfItsFailover(t *testing.T) {
	f := newImportFixture(t)
	f.setOffer(true)
	f.checkImport("near-server", false)
	f.servers[0].replica.Source = "far-server"
	f.advanceTime(failoverHoldDuration - 2*pageCycleDuration)
	f.checkImport("far-server", true)
	f.advanceTime(pageCycleDuration)
	f.checkImport("near-server", false)
}

func TestLinkLoadEndsWithItsReplica(t *testing.T) {
	f := newImportFixture(t)
	for _, expectedBps := range []int64{testBitrateBps, 0} {
		f.advanceTime(pageCycleDuration)
		if link := f.policies[0].(Explainer).ListInboundLinks()[0]; link.Region != "far" || link.CopyBps != expectedBps {
			t.Fatalf("first link = %+v, expected %d bit/s of copies from far", link, expectedBps)
		}
		if replica := f.servers[0].replica; replica != nil {
			replica.ViewerCount = 0
		}
	}
}

func TestExplanationPredictsAJoinWithoutAnEffect(t *testing.T) {
	f := newFixture(t, 8, DefaultSettings())
	explainer := f.policies[0].(Explainer)
	var plan *StreamPlan
	for range 100 {
		plan = explainer.ExplainStream(f.now, f.random, testStream)
	}
	decision := f.policies[0].RouteViewer(f.now, f.random, RouteRequest{Stream: testStream})
	if !plan.JoinStartsReplica || plan.JoinTarget != decision.Target || len(decision.Commands) != 1 || decision.Commands[0].Reason != ReasonFirstViewer {
		t.Fatalf("plan = %+v and decision = %+v, expected one target, which starts the first replica", plan, decision)
	}
	f.executeCommands(decision.Commands)
	f.joinViewers(10, 50)
	if plan = explainer.ExplainStream(f.now, f.random, testStream); plan.ReplicaTarget < 5 || !plan.IsSurging || f.commands[len(f.commands)-1].Reason != ReasonAudience {
		t.Errorf("plan in a raid = %+v after the command %+v, expected a surge and at least 5 replicas for its audience", plan, f.commands[len(f.commands)-1])
	}
}
