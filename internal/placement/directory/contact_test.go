package directory_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/timeouts"
)

// expectContact waits as long as a proof from just before a fault stays recent enough for a join.
func (f *fixture) expectContact(expected placement.Contact) {
	f.t.Helper()
	time.Sleep(timeouts.MaxFirstProofAge - timeouts.ProofInterval)
	if actual := f.servers["east-server-0"].GetContact(); actual != expected {
		f.t.Errorf("contact = %d, expected %d", actual, expected)
	}
}

func TestServerLearnsThatItsReportsAreLost(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectContact(placement.ContactIntact)
		resume := f.servers["east-server-0"].pauseServer(t)
		f.expectContact(placement.ContactNoReports)
		resume()
		f.expectContact(placement.ContactIntact)
	})
}

func TestServerNoticesTheLossOfItsLastDirectoryNode(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.directories["east-directory-0"].stop()
		f.expectContact(placement.ContactIntact)
		f.directories["east-directory-1"].stop()
		f.expectContact(placement.ContactNoHeartbeats)
	})
}

func TestServerLearnsThatAllOfSeveralOtherRegionsAreSilent(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.expectContact(placement.ContactIntact)
		f.directories["west-directory-0"].stop()
		f.directories["west-directory-1"].stop()
		f.expectContact(placement.ContactIntact)
		f.metadata.changedRoster.Store(cluster.NewRoster(append(f.metadata.ListMembers(cluster.RoleDirectory, cluster.AllRegions),
			cluster.Member{ID: "north-directory-0", Region: "north", Role: cluster.RoleDirectory, Live: true})))
		f.expectContact(placement.ContactNoSummaries)
	})
}
