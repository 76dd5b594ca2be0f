package e2e

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// partitionedPair is the two holders of the stream "chess". They reach each other, and neither etcd nor any other node.
type partitionedPair struct {
	*testcluster.Cluster
	key, ownerID, backupID string
	nextIndex              int
}

// startPartitionedPair also defines the stopped nodes "bystander", and "duplicate" with the owner's ID. The duplicate
// has a copy of the owner's disk if copiesDisk, and otherwise the owner's peer-address. The directory node is stopped.
func startPartitionedPair(t *testing.T, copiesDisk bool) *partitionedPair {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	holderIDs, duplicateAddress := c.ListIDs(cluster.RoleServer), c.AllocateAddress()
	p := &partitionedPair{Cluster: c, key: c.CreateKey("chess"), ownerID: holderIDs[0], backupID: holderIDs[1]}
	c.DefineNode("bystander", p.ownerID)
	c.DefineNode("duplicate", p.ownerID, "--id="+p.ownerID, "--peer-listen="+duplicateAddress, "--peer-address="+duplicateAddress)

	// Each peer-address is a relay, like a DNS name. The partition affects only new connections.
	var isPartitioned atomic.Bool
	endpointFlag, cutEtcdLink := startEtcdProxy(t, c)
	for _, id := range holderIDs {
		listener, err := net.Listen("tcp", c.AllocateAddress())
		requireNoError(t, err)
		holderAddress := c.GetFlag(id, "peer-listen")
		relayConnections(t, listener, func() (net.Conn, error) {
			switch {
			case !isPartitioned.Load():
				return net.Dial("tcp", holderAddress)
			case id == p.ownerID && !copiesDisk:
				return net.Dial("tcp", duplicateAddress)
			}
			return nil, net.ErrClosed
		})
		c.KillNode(id)
		c.SetFlags(id, endpointFlag, "--peer-address="+listener.Addr().String())
	}
	c.RestartNodes(holderIDs...)
	p.saveSegment(t)
	cutEtcdLink()
	isPartitioned.Store(true)
	for _, id := range c.ListIDs(cluster.RoleDirectory) {
		c.KillNode(id)
		address := c.AllocateAddress()
		c.SetFlags(id, "--peer-listen="+address, "--peer-address="+address)
	}
	if copiesDisk {
		c.SetFlags("duplicate", "--data-dir="+c.CopyDisk(p.ownerID))
	} else {
		c.SetFlags("duplicate", "--peer-address="+c.GetFlag(p.ownerID, "peer-address"))
	}
	return p
}

// saveSegment requires that the pair saves the next segment of its broadcast.
func (p *partitionedPair) saveSegment(t *testing.T) {
	t.Helper()
	if actual := repeatUpload(t, p.GetNode(p.ownerID).URL, p.key, "a", p.nextIndex); actual.Number != uint64(p.nextIndex+1) {
		t.Fatalf("upload %d at the partitioned owner = %+v, expected the next number", p.nextIndex, actual)
	}
	p.nextIndex++
}

// requireSingleOwner requires that the pair saves, and that a competing broadcast gets 503 at node id. It returns the detail of the 503.
func (p *partitionedPair) requireSingleOwner(t *testing.T, id string) string {
	t.Helper()
	p.saveSegment(t)
	actual := uploadShortSegment(t, p.GetNode(id).URL, p.key, "b", 0)
	if actual.Status != http.StatusServiceUnavailable {
		t.Fatalf("competing upload at %s = %+v, expected 503", id, actual)
	}
	return actual.Detail
}

func TestDuplicateOfAPartitionedHolderGivesNoSecondOwner(t *testing.T) {
	t.Parallel()
	for name, copiesDisk := range map[string]bool{"with its address": false, "with a copy of its disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startPartitionedPair(t, copiesDisk)
			p.RestartNodes(append(p.ListIDs(cluster.RoleDirectory), "bystander", "duplicate")...)
			for _, id := range []string{"bystander", "duplicate"} {
				testwait.WaitUntil(t, time.Minute, func() error {
					if detail := p.requireSingleOwner(t, id); !strings.Contains(detail, "bitlark remove") || !strings.Contains(detail, p.backupID) {
						return fmt.Errorf("the 503 of %s says %q, expected the advice to remove %s", id, detail, p.backupID)
					}
					return nil
				})
			}

			p.KillNode(p.ownerID)
			p.KillNode(p.backupID)
			p.RunCommand("remove", p.backupID)
			if actual := repeatUpload(t, p.GetNode("bystander").URL, p.key, "b", 0); actual.Number <= uint64(p.nextIndex) {
				t.Errorf("upload after the removal = %+v, expected a number above %d", actual, p.nextIndex)
			}
		})
	}
}

// The restored etcd has no registration of the holders, so even a duplicate with an empty disk and a new address registers.
func TestDuplicateOfAPartitionedHolderGivesNoSecondOwnerAfterARestore(t *testing.T) {
	t.Parallel()
	const observedTime = 25 * time.Second // Covers the expiry of a lease and the delay of a jump.
	p, backupPath := startPartitionedPair(t, true), filepath.Join(t.TempDir(), "backup.json")
	p.RunCommand("etcd", "backup", "--etcd-endpoints="+p.GetFlag(etcdID, "client-url"), backupPath)
	p.KillNode(etcdID)
	p.WipeDisk(etcdID)
	p.RestartNodes(etcdID)
	p.RunCommand("etcd", "restore", "--etcd-endpoints="+p.GetFlag(etcdID, "client-url"), backupPath)
	p.SetFlags("duplicate", "--data-dir="+t.TempDir())
	ids := []string{"bystander", "duplicate"}
	for _, id := range ids {
		process, err := subprocess.StartProcess(p.GetNode(id).Argv, devcluster.GetLogPath(p.DataDirectory, id))
		requireNoError(t, err)
		t.Cleanup(func() { subprocess.StopProcesses(time.Second, process) })
		testwait.WaitUntil(t, time.Minute, func() error {
			_, _, err := requestStatus(t.Context(), http.MethodGet, p.GetNode(id).URL+"/healthz", "", nil)
			return err
		})
	}
	for deadline := time.Now().Add(observedTime); time.Now().Before(deadline); time.Sleep(time.Second) {
		for _, id := range ids {
			p.requireSingleOwner(t, id)
		}
	}
}
