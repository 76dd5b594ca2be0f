package delivery

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// cuttableConn discards what it sends and receives while isCut returns true.
type cuttableConn struct {
	net.Conn
	isCut func() bool
}

func (c cuttableConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isCut() {
			return count, err
		}
	}
}

func (c cuttableConn) Write(buffer []byte) (int, error) {
	if c.isCut() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

// runPartitionScenario adds server w of another region to the fixture.
func runPartitionScenario(t *testing.T, scenario func(t *testing.T, f *fixture)) {
	runInBubble(t, func(t *testing.T) {
		scenario(t, newFixtureWithCPUQueues(t, testCapacityBps, 0, nil, cluster.Member{
			ID: "w", Role: cluster.RoleServer, Region: "west", PublicURL: "http://w", CapacityBps: testCapacityBps, Live: true,
		}))
	})
}

// startPartition stops the proofs and messages of server a, and all answers to lookups.
func (f *fixture) startPartition(contact placement.Contact) {
	f.publishProofs()
	f.servers["a"].isPartitioned.Store(true)
	f.isServerACutOff.Store(true)
	f.isRouterSilent.Store(true)
	f.contact.Store(uint32(contact))
}

func (f *fixture) pollUntilReleased(link string) reply {
	result := f.sendRequest(http.MethodGet, link)
	for result.Code == http.StatusNoContent {
		result = f.sendRequest(http.MethodGet, result.next)
	}
	return result
}

func getRedirectHost(result reply) string {
	if location, err := url.Parse(result.Header().Get("Location")); err == nil {
		return location.Host
	}
	return ""
}

func TestPartitionedServerSendsItsViewersToTheirStandby(t *testing.T) {
	for contact, standbyIndex := range map[placement.Contact]int{placement.ContactNoHeartbeats: 0, placement.ContactNoReports: 0, placement.ContactNoSummaries: 1} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			joined := f.expectStatus(formatJoinURL("a"), http.StatusOK)
			f.startPartition(contact)
			cutAt := time.Now()
			released := f.pollUntilReleased(joined.next)
			expected := strings.Split(joined.Header().Get(api.HeaderStandby), ", ")[standbyIndex]
			if elapsed := time.Since(cutAt); "http://"+getRedirectHost(released) != expected || elapsed < timeouts.MaxFirstProofAge ||
				elapsed >= timeouts.MaxProofAge {
				t.Fatalf("contact %d: %d to %q after %v, expected a redirect to %s after %v to %v", contact, released.Code, released.next, elapsed,
					expected, timeouts.MaxFirstProofAge, timeouts.MaxProofAge)
			}
			f.saveSegment(testStream, testBitrateBps)
			f.expectSegment(released.next, 2, "")
		})
	}
}

func TestPartitionedServerRedirectsJoinsAtOnce(t *testing.T) {
	for contact, expected := range map[placement.Contact]string{placement.ContactNoHeartbeats: "bc", placement.ContactNoReports: "bc", placement.ContactNoSummaries: "w"} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			f.startPartition(contact)
			f.saveSegment("new", testBitrateBps)
			expectRedirect := func(name, joinURL string) {
				redirect := f.expectStatus(joinURL, http.StatusTemporaryRedirect)
				if !strings.Contains(expected, getRedirectHost(redirect)) || redirect.elapsed > 0 {
					t.Errorf("contact %d, %s: redirect to %s after %v, expected one of the servers %q at once", contact, name, redirect.next, redirect.elapsed, expected)
				}
				f.expectStatus(redirect.next+"&max_stale=2.5", http.StatusOK)
			}
			time.Sleep(1500 * time.Millisecond)
			expectRedirect("exact join", formatJoinURL("a"))
			expectRedirect("no replica", "http://a/v1/streams/new/live")
			f.expectStatus(formatJoinURL("a")+"?max_stale=2.5", http.StatusOK)
			time.Sleep(timeouts.MaxFirstProofAge)
			expectRedirect("outdated proof", formatJoinURL("a")+"?max_stale=2.5")
		})
	}
}

func TestSecondPartitionedServerRedirectsToAnotherRegion(t *testing.T) {
	runPartitionScenario(t, func(t *testing.T, f *fixture) {
		f.servers["b"].isPartitioned.Store(true)
		f.servers["c"].isPartitioned.Store(true)
		f.startPartition(placement.ContactNoReports)
		time.Sleep(timeouts.MaxFirstProofAge)
		second := f.expectStatus(f.expectStatus(formatJoinURL("a"), http.StatusTemporaryRedirect).next, http.StatusTemporaryRedirect)
		if actual := getRedirectHost(second); actual != "w" {
			t.Errorf("target of the second redirect = %q, expected w", actual)
		}
	})
}

func TestSilenceAloneMovesNoViewer(t *testing.T) {
	for name, testCase := range map[string]struct {
		contact     placement.Contact
		isSaturated bool
	}{
		"takeover":                         {contact: placement.ContactIntact},
		"takeover without directory nodes": {contact: placement.ContactNoHeartbeats},
		"shortage of CPU time":             {contact: placement.ContactNoReports, isSaturated: true},
	} {
		runPartitionScenario(t, func(t *testing.T, f *fixture) {
			link := f.joinViewers("a", 1)[0]
			f.startPartition(testCase.contact)
			f.isServerACutOff.Store(testCase.isSaturated)
			f.servers["a"].isSaturated.Store(testCase.isSaturated)
			var other sync.WaitGroup
			other.Go(func() {
				time.Sleep(4 * time.Second)
				f.servers["a"].isPartitioned.Store(false)
				f.saveSegment(testStream, testBitrateBps)
			})
			if result := f.pollUntilReleased(link); result.number != 2 {
				t.Errorf("%s: response = %d to %q, expected segment 2 after 4s", name, result.Code, result.next)
			}
			other.Wait()
		})
	}
}

func TestJoinThatIsRefusedDuringATakeoverReturnsSoon(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.servers["a"].isPartitioned.Store(true)
		time.Sleep(timeouts.MaxProofAge)
		if actual := f.expectStatus(formatJoinURL("a"), http.StatusServiceUnavailable).Header().Get("Retry-After"); actual != "1" {
			t.Errorf("Retry-After = %s, expected 1", actual)
		}
	})
}

// Some players return to their first server for each reload, and a partition loses the notice that their slot has moved.
func TestPlayerThatReturnsAfterAPartitionGetsNoOlderPlaylist(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		server := f.servers["a"]
		_, signed := f.requestAsPlayer("")
		reload := func() (*replica.Snapshot, error) {
			request := SessionRequest{Stream: testStream, Token: signed, Policy: playerPolicy}
			session, err := server.OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
			if err != nil {
				t.Fatal(err)
			}
			defer session.Close()
			return session.WaitUntilCurrent(t.Context())
		}
		server.isPartitioned.Store(true)
		f.setRouteTarget("b")
		time.Sleep(timeouts.MaxProofAge)
		if _, err := reload(); !errors.As(err, new(*Redirect)) {
			t.Fatalf("error of the reload = %v, expected a redirect", err)
		}
		provenAt := time.Now()
		time.Sleep(time.Second)
		f.saveSegment(testStream, testBitrateBps)
		broadcast := f.streams[testStream]
		server.options.Hub.PublishProof(broadcast.location, segment.Proof{NewestNumber: 1, ValidAt: provenAt})
		defer time.AfterFunc(100*time.Millisecond, func() { server.options.Hub.PublishSegment(broadcast.location, broadcast.segments[1]) }).Stop()
		if snapshot, err := reload(); err != nil {
			t.Error(err)
		} else if actual := snapshot.GetNewest().Number; actual != 2 {
			t.Errorf("newest number = %d, expected 2, which server b has listed", actual)
		}
	})
}

// The slot that a player has used during a partition is newer than the one at its first server, to which it returns.
func TestPlayerThatReturnsAfterAPartitionKeepsItsSlot(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		_, signed := f.requestAsPlayer("")
		openSession := func(server cluster.NodeID) *Session {
			request := SessionRequest{Stream: testStream, Token: signed, Hops: 1, Policy: playerPolicy}
			session, err := f.servers[server].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), request)
			if err != nil {
				t.Fatalf("OpenSession at %s = %v, expected a session", server, err)
			}
			return session
		}
		reloadPlaylist := func() error {
			session := openSession("a")
			defer session.Close()
			_, err := session.WaitUntilCurrent(t.Context())
			return err
		}
		f.servers["a"].isPartitioned.Store(true)
		f.setRouteTarget("b")
		time.Sleep(timeouts.MaxProofAge)
		if err := reloadPlaylist(); !errors.As(err, new(*Redirect)) {
			t.Fatalf("error of the reload = %v, expected a redirect", err)
		}
		abandoned := openSession("b")
		f.servers["b"].slots.commitSlot(abandoned.slot) // Unlike CommitSlot, it sends no message.
		abandoned.Close()

		time.Sleep(time.Millisecond)
		f.servers["a"].isPartitioned.Store(false)
		f.publishProofs()
		for startedAt := time.Now(); time.Since(startedAt) < 2*registrationInterval; time.Sleep(timeouts.SegmentDuration) {
			if err := reloadPlaylist(); err != nil {
				t.Fatal(err)
			}
		}
		f.expectViewerCounts(1, 0, 0)
	})
}
