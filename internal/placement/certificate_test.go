package placement

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

// expireCertificates marks the certificates of the nodes ids as unusable, and adds the members added.
func (f *fixture) expireCertificates(ids []cluster.NodeID, added ...cluster.Member) {
	roster := f.policies[0].(*regionPolicy).topology.Load().roster
	members := slices.Concat(roster.ListMembers(cluster.RoleServer, cluster.AllRegions), roster.ListMembers(cluster.RoleDirectory, cluster.AllRegions), added)
	for index := range members {
		members[index].CertificateUnusable = slices.Contains(ids, members[index].ID)
	}
	for _, policy := range f.policies {
		policy.SetRoster(f.now, cluster.NewRoster(members))
	}
}

func TestViewerOfAnotherRegionAvoidsAnUnusableCertificate(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.addSummary("far", 1000)
	f.advanceTime(PlanInterval)
	f.expireCertificates([]cluster.NodeID{"far-directory"})
	f.checkTarget(RouteRequest{Region: "far"}, "far-server")
	f.expireCertificates([]cluster.NodeID{"far-directory"}, cluster.Member{ID: "far-second", Role: cluster.RoleDirectory, Region: "far", Live: true})
	f.checkTarget(RouteRequest{Region: "far"}, "far-second")
}

func TestViewerOfAnIsolatedRegionAvoidsAnUnusableCertificate(t *testing.T) {
	f := newIsolatedFixture(t, 1000, 3000)
	f.advanceTime(lastSummaryLifetime)
	f.expireCertificates([]cluster.NodeID{"near-directory"})
	if counts := f.countDisplacedTargets(100); counts["far-directory"] != 100 {
		t.Errorf("targets = %v, expected only far-directory", counts)
	}
}
