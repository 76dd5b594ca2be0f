package streamlog

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timeouts"
)

// No server of a testCluster has a lease from etcd.
func (s *testServer) getLease() access.Lease { return s.options.Leases.GetLease(testStream) }

// severableConn fails its writes while isCut reports true.
type severableConn struct {
	net.Conn
	isCut func() bool
}

func (c severableConn) Write(data []byte) (int, error) {
	if c.isCut() {
		c.Close()
	}
	return c.Conn.Write(data)
}

// startLeasedStream returns a cluster with a broadcast and without etcd, and a function that separates side from the other servers.
func startLeasedStream(t *testing.T, regionCount, serversPerRegion int) (c *testCluster, partition func(side []cluster.NodeID)) {
	c = startCluster(t, regionCount, serversPerRegion)
	var current atomic.Pointer[[]cluster.NodeID]
	current.Store(new([]cluster.NodeID))
	c.fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
		return severableConn{connection, func() bool { return slices.Contains(*current.Load(), from) != slices.Contains(*current.Load(), to) }}
	}
	c.servers[0].publishSegments(t, 0, 1)
	c.metadata.setDownSince(time.Now())
	return c, func(side []cluster.NodeID) { current.Store(&side) }
}

func (c *testCluster) findServer(process metadata.Holder) *testServer {
	return c.servers[slices.IndexFunc(c.servers, func(s *testServer) bool { return s.options.Self.ID == process.ID })]
}

func TestOnlyTheSideWithAMajorityOfTheLeaseGroupKeepsALease(t *testing.T) {
	for _, size := range [][2]int{{1, 3}, {2, 2}, {2, 3}, {4, 10}} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(size, seed), func(t *testing.T) {
				runInBubble(t, func(t *testing.T) {
					c, partition := startLeasedStream(t, size[0], size[1])
					var side []cluster.NodeID
					for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(c.servers))[:(len(c.servers)*45+50)/100] {
						side = append(side, c.servers[index].options.Self.ID)
					}
					partition(side)
					time.Sleep(timeouts.FreshnessBound)
					group := c.metadata.getRecord(testStream).GetLeaseGroup()
					for _, holder := range group.ListHolders() {
						reachable := slices.DeleteFunc(slices.Clone(group.Members), func(member metadata.Holder) bool {
							return slices.Contains(side, member.ID) != slices.Contains(side, holder.ID)
						})
						if actual := c.findServer(holder).getLease().IsValid(); actual != (2*len(reachable) > len(group.Members)) {
							t.Errorf("%s has a lease = %t with %d of %d members", holder.ID, actual, len(reachable), len(group.Members))
						}
					}
				})
			})
		}
	}
}

func TestLeaseOutlastsEtcdAndOneHolderForTheWindow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, _ := startLeasedStream(t, 1, 3)
		owner, backup := c.getHolders()
		reader := c.getBystander()
		owner.stop()
		time.Sleep(segment.WindowDuration - 10*time.Second)
		if reader.getLease().IsValid() {
			t.Fatal("a server without a role has a lease before its read")
		}
		if reader.expectSegment(t, 1); !backup.getLease().IsValid() || !reader.getLease().IsValid() {
			t.Fatalf("leases = %+v at the backup and %+v at the reader, expected valid ones", backup.getLease(), reader.getLease())
		}
		time.Sleep(20 * time.Second) // A successor of the record may now omit this lease group.
		if backup.getLease().IsValid() {
			t.Error("the backup has a lease after its newest segment has left the window")
		}
	})
}

func TestLeaseHasThePolicyOfEveryMemberThatAnswers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, _ := startLeasedStream(t, 1, 4)
		record := c.metadata.getRecord(testStream)
		expected := access.Policy{IsPrivate: true, Access: 9, SealedSecrets: "sealed", SecretsVersion: 5, TakedownEpoch: 7, TakenDownThrough: 1}
		c.findServer(record.Voters[0]).policies.AddPolicy(testStream, expected)
		time.Sleep(2 * timeouts.ProofInterval)
		reader := c.findServer(record.Voters[1])
		if reader.expectSegment(t, 1); reader.getLease().Policy != expected {
			t.Errorf("policy at the reader = %+v, expected %+v", reader.getLease().Policy, expected)
		}
	})
}

func TestNewProcessOfAMemberRenewsNoLease(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, _ := startLeasedStream(t, 1, 3)
		owner, backup := c.getHolders()
		voter := c.getBystander()
		owner.stop()
		voter.stop()
		c.startServer(voter.index, memfs.New())
		time.Sleep(timeouts.FreshnessBound)
		if backup.getLease().IsValid() {
			t.Error("the backup has a lease from a process that its record does not name")
		}
	})
}

func TestServerWithoutStateOfAStreamHasSealedOnlyForATakedown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[0]
		for _, takedownEpoch := range []uint64{6, 0} {
			isSealed, _ := server.ReportEpoch(metadata.Revocation{Stream: testStream, Epoch: 5, Takedown: metadata.Takedown{Epoch: takedownEpoch}})
			if expected := takedownEpoch != 0; isSealed != expected {
				t.Errorf("with the takedown epoch %d, epoch 5 is sealed = %t, expected %t", takedownEpoch, isSealed, expected)
			}
		}
	})
}

func TestStreamStaysPrivateAfterTheMemberThatReportedItStops(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, _ := startLeasedStream(t, 1, 4)
		owner, _ := c.getHolders()
		informed := c.getBystander()
		informed.policies.AddPolicy(testStream, access.Policy{IsPrivate: true})
		time.Sleep(2 * timeouts.ProofInterval)
		informed.stop()
		time.Sleep(2 * access.LeaseDuration)
		if lease := owner.getLease(); !lease.IsValid() || !lease.Policy.IsPrivate {
			t.Errorf("lease = %+v, expected a valid and private one", lease)
		}
	})
}

// The majority of a lease group gets the same messages in both cases, and must serve in the second.
func TestLeaseGroupCannotTellAPartitionFromTheCrashOfAllOtherServers(t *testing.T) {
	for _, isPartition := range []bool{true, false} {
		runInBubble(t, func(t *testing.T) {
			c, partition := startLeasedStream(t, 4, 10)
			group := c.metadata.getRecord(testStream).GetLeaseGroup()
			var side []cluster.NodeID
			for _, member := range group.Members[:group.CountMajority()] {
				side = append(side, member.ID)
			}
			for _, server := range c.servers {
				if !isPartition && !slices.Contains(side, server.options.Self.ID) {
					server.stop()
				}
			}
			partition(side)
			time.Sleep(timeouts.FreshnessBound)
			owner := c.findServer(group.Members[0])
			if owner.expectSegment(t, 1); !owner.getLease().IsValid() {
				t.Errorf("with isPartition = %t the owner has no lease from %d of %d servers, expected one", isPartition, len(side), len(c.servers))
			}
		})
	}
}
