package streamlog

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// interregionalConn discards all bytes while isCut is set.
type interregionalConn struct {
	net.Conn
	isCut *atomic.Bool
}

func (c interregionalConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isCut.Load() {
			return count, err
		}
	}
}

func (c interregionalConn) Write(content []byte) (int, error) {
	if c.isCut.Load() {
		return len(content), nil
	}
	return c.Conn.Write(content)
}

func TestOwnerKeepsItsStreamWhenTwoRegionsLoseTheirLink(t *testing.T) {
	for _, serversPerRegion := range []int{2, 3, 7} {
		for phase := range 5 {
			runInBubble(t, func(t *testing.T) {
				var isCut atomic.Bool
				c := startCluster(t, 2, serversPerRegion)
				c.fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
					sender, _ := c.fabric.Roster.GetMember(from)
					if receiver, _ := c.fabric.Roster.GetMember(to); sender.Region == receiver.Region {
						return connection
					}
					return interregionalConn{connection, &isCut}
				}
				owner := c.servers[0]
				owner.publishSegments(t, 0, 2)
				time.Sleep(time.Duration(phase) * 100 * time.Millisecond)
				isCut.Store(true)
				time.Sleep(15 * time.Second)
				if actual, _ := c.getHolders(); actual != owner {
					t.Fatalf("owner with %d servers in each region, in phase %d = %s, expected server-0", serversPerRegion, phase, actual.options.Self.ID)
				}
				owner.publishSegments(t, 3, 4)
				owner.expectWindow(t, 4)
			})
		}
	}
}

// ffmpeg has one URL, so it cannot repeat the upload at a node that reaches the owner.
func TestServerThatIsCutOffFromBothHoldersSavesAnUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var isCut atomic.Bool
		c := startCluster(t, 4, 1)
		c.servers[0].publishSegments(t, 0, 1)
		owner, backup := c.getHolders()
		cutOff := c.getBystander()
		c.fabric.WrapConn = func(from, to cluster.NodeID, connection net.Conn) net.Conn {
			if from != cutOff.options.Self.ID || (to != owner.options.Self.ID && to != backup.options.Self.ID) {
				return connection
			}
			return interregionalConn{connection, &isCut}
		}
		cutOff.publishSegments(t, 2, 2)
		isCut.Store(true)
		time.Sleep(30 * time.Second)
		startedAt := time.Now()
		status := cutOff.serveRequest(newUpload("a", 3, makeBody("a", 3))).Code
		if elapsed := time.Since(startedAt); elapsed > submitTimeout || (status != http.StatusCreated && status != http.StatusServiceUnavailable) {
			t.Fatalf("upload = %d after %v, expected 201 or 503 within %v", status, elapsed, submitTimeout)
		}
		if repeated := owner.serveRequest(newUpload("a", 3, makeBody("a", 3))); repeated.Code != http.StatusCreated && repeated.Code != http.StatusOK {
			t.Fatalf("repetition at the owner = %d %s, expected a save", repeated.Code, repeated.Body)
		}
		if status != http.StatusCreated {
			t.Errorf("upload 30 s after the cut = %d, expected 201", status)
		}
		time.Sleep(2 * time.Second)
		startedAt = time.Now()
		if status := cutOff.serveRequest(newUpload("a", 4, makeBody("a", 4))).Code; status != http.StatusCreated || time.Since(startedAt) > ownerCheckDelay {
			t.Errorf("the next upload = %d after %v, expected 201 through the relay at once", status, time.Since(startedAt))
		}
	})
}

// A second copy through a relay would double the load of the full link.
func TestUploadOnAFullLinkUsesNoRelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the delayed writes.
		c, latency := startCluster(t, 4, 1), new(atomic.Int64)
		c.servers[0].publishSegments(t, 0, 1)
		owner, _ := c.getHolders()
		sender := c.getBystander()
		c.fabric.WrapConn = func(from, _ cluster.NodeID, connection net.Conn) net.Conn {
			if from != sender.options.Self.ID {
				return connection
			}
			return &latencyConn{Conn: connection, latency: latency}
		}
		sender.publishSegments(t, 2, 2)
		for index, queueTime := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 1100 * time.Millisecond, 3 * time.Second} {
			latency.Store(int64(queueTime))
			sender.publishSegments(t, index+3, index+3)
			if actual := sender.relays.getRelay(string(owner.options.Self.ID)); actual != "" {
				t.Errorf("relay behind a queue of %v = %q, expected none", queueTime, actual)
			}
		}
	})
}
