package streamlog

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

func TestWindowSurvivesSuccessiveLosses(t *testing.T) {
	for name, isEnded := range map[string]bool{"live": false, "ended": true} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 3, 2)
				c.servers[0].publishSegments(t, 0, 40)
				if isEnded {
					c.servers[0].endBroadcast(t, "a")
				}
				for range 3 {
					owner, _ := c.getHolders()
					reader := c.getBystander()
					owner.stop()
					reader.expectWindow(t, 40)
					time.Sleep(10 * time.Second)
				}
				c.getBystander().expectWindow(t, 40)
				c.getBystander().expectSaved(t, "a", 3, http.StatusOK, 4)
			})
		})
	}
}

func TestEndedBroadcastKeepsItsFullWindowAcrossTwoWipes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const segmentCount = 149
		c := startCluster(t, 3, 2)
		startedAt := time.Now()
		c.servers[0].publishSegments(t, 0, segmentCount-1)
		c.servers[0].endBroadcast(t, "a")
		owner, backup := c.getHolders()
		reader := c.getBystander()
		wipes := map[int]*testServer{0: owner, 30: backup} // By the index that expires next: 60 s apart.
		for index := range segmentCount {
			if wiped := wipes[index]; wiped != nil {
				wiped.stop()
				c.startServer(wiped.index, memfs.New())
			}
			time.Sleep(time.Until(startedAt.Add(time.Duration(index)*2*time.Second + segment.WindowDuration)))
			reader.expectSegment(t, index)
		}
	})
}

func TestUploadFollowsTakeover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 2)
		owner, _ := c.getHolders()
		receiver := c.getBystander()
		owner.stop()
		stoppedAt := time.Now()
		receiver.expectSaved(t, "a", 3, http.StatusCreated, 4)
		if elapsed := time.Since(stoppedAt); elapsed > 2*time.Second {
			t.Fatalf("acknowledgement took %v of virtual time, expected at most 2 s", elapsed)
		}
		_, backup := c.getHolders()
		backup.stop()
		owner, _ = c.getHolders()
		owner.expectSaved(t, "a", 4, http.StatusCreated, 5)
		owner.expectWindow(t, 4)
	})
}

func TestRepetitionByANodeIsNotARetry(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		expectStatus := func(server *testServer, requestID string, expected int) {
			t.Helper()
			request := newUpload("a", 0, makeBody("a", 0))
			request.Header.Set(api.HeaderRequestID, requestID)
			if actual := server.serveRequest(request).Code; actual != expected {
				t.Fatalf("status of request ID %q = %d, expected %d", requestID, actual, expected)
			}
		}
		expectStatus(c.servers[0], "7", http.StatusCreated)
		owner, _ := c.getHolders()
		server := c.getBystander()
		owner.stop()
		expectStatus(server, "7", http.StatusCreated)
		expectStatus(server, "8", http.StatusOK)
		expectStatus(server, "", http.StatusOK)
	})
}

func TestBackupReturnsToAnotherRegion(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 2)
		c.servers[1].stop()
		c.servers[3].stop()
		c.servers[0].publishSegments(t, 3, 70)
		if _, backup := c.getHolders(); backup != c.servers[2] {
			t.Fatalf("backup = %v, expected the other server of the owner's region", backup.options.Self.ID)
		}
		returned := c.startServer(1, memfs.New())
		c.servers[0].publishSegments(t, 71, 135)
		if _, backup := c.getHolders(); backup != returned {
			t.Fatalf("backup = %v, expected the server of the region that has returned", backup.options.Self.ID)
		}
	})
}

func TestTwoServersWaitForEachOther(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 2)
		c.servers[0].stop()
		expectProblem(t, c.servers[1].serveRequest(newUpload("a", 3, makeBody("a", 3))), http.StatusServiceUnavailable, api.ProblemUnavailable)
		c.servers[1].expectWindow(t, 2)
		expectProblem(t, c.servers[1].fetchSegment(4), http.StatusServiceUnavailable, api.ProblemUnavailable)
		c.startServer(0, memfs.New()).publishSegments(t, 3, 4)
		c.servers[1].stop()
		c.servers[0].expectWindow(t, 4)
	})
}

func TestStreamsKeepSavingWithoutMetadataStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.servers[0].publishSegments(t, 0, 0)
		owner, _ := c.getHolders()
		c.metadata.setDownSince(time.Now())
		c.getBystander().publishSegments(t, 1, 149)
		c.getBystander().expectWindow(t, 149)
		c.getBystander().publishSegments(t, 150, 200)
		if _, proof := owner.origin.getState(); time.Since(proof.ValidAt) > time.Second {
			t.Fatalf("newest proof = %+v at %v, expected a fresh one", proof, time.Now())
		}
	})
}

func TestFormerOwnerForwardsWithoutMetadataStore(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		formerOwner := c.servers[0]
		formerOwner.publishSegments(t, 0, 1)
		if err := formerOwner.DrainStreams(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.metadata.setDownSince(time.Now())
		time.Sleep(5 * time.Second)
		formerOwner.publishSegments(t, 2, 3)
	})
}

func TestPowerLossOfBothHoldersKeepsTheBroadcast(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit := c.metadata.getRecord(testStream).ReservedLimit
		disks := []*memfs.FS{c.servers[0].disk.SimulatePowerLoss(nil), c.servers[1].disk.SimulatePowerLoss(nil)}
		c.servers[0].stop()
		c.servers[1].stop()
		c.startServer(0, disks[0])
		server := c.startServer(1, disks[1])
		server.expectWindow(t, 4)
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
		server.expectSaved(t, "a", 5, http.StatusCreated, reservedLimit+1)
		expectProblem(t, server.fetchSegment(6), http.StatusGone, api.ProblemSegmentExpired)
		if newest, _ := server.origin.getState(); newest.PreviousNumber != 5 || !newest.Discontinuity {
			t.Fatalf("segment after the forced failover = %+v, expected a discontinuity after segment 5", newest)
		}
	})
}

// stopHoldersAtOnce stops both holders, so that neither can take over from the other.
func (c *testCluster) stopHoldersAtOnce() (owner, backup, bystander *testServer) {
	owner, backup = c.getHolders()
	bystander = c.getBystander()
	c.metadata.setDownSince(time.Now())
	owner.stop()
	backup.stop()
	c.metadata.setDownSince(time.Time{})
	return owner, backup, bystander
}

// stopHoldersUntilForcedFailover returns once another server has closed the epoch, although no client has
// asked for the stream.
func (c *testCluster) stopHoldersUntilForcedFailover() (owner, backup, bystander *testServer) {
	defer time.Sleep(abandonedScanInterval + 12*time.Second)
	return c.stopHoldersAtOnce()
}

func (s *testServer) expectRejected(t *testing.T, index, expectedStatus int, expectedType api.ProblemType) {
	t.Helper()
	expectProblem(t, s.serveRequest(newUpload("a", index, makeBody("a", index))), expectedStatus, expectedType)
}

func TestLossOfBothHoldersContinuesAboveTheReservedLimit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit := c.metadata.getRecord(testStream).ReservedLimit
		owner, backup, server := c.stopHoldersUntilForcedFailover()

		server.expectRejected(t, 3, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
		server.expectSaved(t, "b", 0, http.StatusCreated, reservedLimit+1)
		expectProblem(t, server.fetchSegment(5), http.StatusServiceUnavailable, api.ProblemUnavailable)
		returned := c.startServer(backup.index, backup.disk.SimulateRestart())
		server.expectWindow(t, 4)
		time.Sleep(10 * time.Second)
		returned.stop()
		server.expectSaved(t, "a", 1, http.StatusOK, 2)
		server.expectWindow(t, 4)

		// The backup's disk may have been rolled back, so only the owner's return excludes index 5.
		server.expectRejected(t, 5, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
		c.startServer(owner.index, memfs.New())
		time.Sleep(5 * time.Second)
		server.expectRejected(t, 5, http.StatusConflict, api.ProblemBroadcastEnded)
		expectProblem(t, server.fetchSegment(6), http.StatusGone, api.ProblemSegmentExpired)
	})
}

func TestOwnerAloneRestoresItsLastSegmentAfterAForcedFailover(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		owner, _, server := c.stopHoldersUntilForcedFailover()
		c.startServer(owner.index, owner.disk.SimulateRestart())
		time.Sleep(5 * time.Second)
		server.expectWindow(t, 4)
		server.expectSaved(t, "a", 4, http.StatusOK, 5)
	})
}

func TestPublisherThatLeavesAnInterruptedBroadcastIsLiveAgainWithin30Seconds(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		reservedLimit, lostAt := c.metadata.getRecord(testStream).ReservedLimit, time.Now()
		_, _, server := c.stopHoldersAtOnce()
		for time.Since(lostAt) < time.Minute {
			if response := server.serveRequest(newUpload("a", 5, makeBody("a", 5))); strings.Contains(response.Body.String(), string(api.ProblemBroadcastInterrupted)) {
				break
			}
			time.Sleep(time.Second)
		}
		server.expectSaved(t, "b", 0, http.StatusCreated, reservedLimit+1)
		if elapsed := time.Since(lostAt); elapsed > 24*time.Second {
			t.Fatalf("the new broadcast began %v after the first failed upload, expected at most 30 s less one segment of 6 s", elapsed)
		}
		server.expectRejected(t, 5, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
	})
}

func TestPublisherThatRepeatsEvery503Gets409OnceTheWindowHasExpired(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		_, _, server := c.stopHoldersUntilForcedFailover()
		server.expectInterruptedFor(t, segment.WindowDuration, 5, makeBody("a", 5))
		time.Sleep(17 * time.Second)
		server.expectRejected(t, 5, http.StatusConflict, api.ProblemBroadcastEnded)
	})
}

func TestEndAfterAForcedFailoverIsProvedOnlyOnceTheLastNumberIsKnown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		formerOwner, formerBackup, _ := c.stopHoldersUntilForcedFailover()
		time.Sleep(2 * time.Minute)
		owner, _ := c.getHolders()
		if _, proof := owner.origin.getState(); proof.Ended || c.metadata.getRecord(testStream).Live {
			t.Fatalf("proof = %+v, expected none for an ended broadcast with an unresolved range", proof)
		}
		c.startServer(formerOwner.index, formerOwner.disk.SimulateRestart())
		c.startServer(formerBackup.index, formerBackup.disk.SimulateRestart())
		time.Sleep(10 * time.Second)
		if _, proof := owner.origin.getState(); !proof.Ended || proof.NewestNumber != 5 {
			t.Fatalf("proof = %+v, expected the end at number 5", proof)
		}
	})
}

func TestRetriedUploadIsRepairedFirst(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 140)
		_, backup, server := c.stopHoldersUntilForcedFailover()
		c.wrapEgress = func(inner Egress) Egress { return slowEgress{inner, make(chan struct{}, 1)} }
		c.startServer(backup.index, backup.disk.SimulateRestart())
		for startedAt := time.Now(); server.serveRequest(newUpload("a", 20, makeBody("a", 20))).Code != http.StatusOK; time.Sleep(time.Second) {
			if time.Since(startedAt) > 12*time.Second {
				t.Fatal("the retry of index 20 is unanswered after 12 s, expected its repair to precede that of 120 newer segments")
			}
		}
	})
}

// slowEgress grants ten transfers a second.
type slowEgress struct {
	Egress
	link chan struct{}
}

func (e slowEgress) AcquireGrant(ctx context.Context, _ egress.Class, _ int, _ time.Time) error {
	e.link <- struct{}{}
	defer func() { <-e.link }()
	timing.SleepFor(ctx, 100*time.Millisecond)
	return ctx.Err()
}

func TestRetryIsUnknownUntilExpiryAfterTheLossOfBothDisks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup, server := c.stopHoldersUntilForcedFailover()
		c.startServer(owner.index, memfs.New())
		c.startServer(backup.index, memfs.New())
		time.Sleep(4 * time.Minute)
		server.expectRejected(t, 3, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
		time.Sleep(2 * time.Minute)
		server.expectRejected(t, 3, http.StatusConflict, api.ProblemBroadcastEnded)
	})
}

func TestRetryOfAnEndedBroadcastWaitsForRepair(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		c.servers[0].publishSegments(t, 0, 4)
		c.servers[0].endBroadcast(t, "a")
		_, backup, server := c.stopHoldersUntilForcedFailover()
		time.Sleep(time.Minute)

		server.expectRejected(t, 1, http.StatusServiceUnavailable, api.ProblemBroadcastInterrupted)
		server.expectRejected(t, 5, http.StatusConflict, api.ProblemBroadcastEnded)
		c.startServer(backup.index, backup.disk.SimulateRestart())
		time.Sleep(10 * time.Second)
		server.expectSaved(t, "a", 1, http.StatusOK, 2)
	})
}

func TestIsolatedRegionRefusesFetchQuickly(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 3, 1)
		c.servers[0].publishSegments(t, 0, 1)
		_, _, server := c.stopHoldersAtOnce()
		c.metadata.setDownSince(time.Now())
		c.metadata.isIsolated.Store(true)
		startedAt := time.Now()
		expectProblem(t, server.fetchSegment(1), http.StatusServiceUnavailable, api.ProblemUnavailable)
		if elapsed := time.Since(startedAt); elapsed > 600*time.Millisecond {
			t.Errorf("the refusal took %v, expected at most 0.6 s", elapsed)
		}
	})
}

func TestDamagedSegmentIsFetchedAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		owner, backup := c.getHolders()
		owner.disk.FlipBit(findBitOfNewestBody(owner, backup, 5))
		owner.expectWindow(t, 4)
		if owner.options.Log.GetDamageCount() == 0 {
			t.Fatal("the flipped bit damaged no record")
		}
		time.Sleep(time.Second)
		backup.stop()
		owner.expectWindow(t, 4)
	})
}

func TestFullDiskHandsTheStreamOver(t *testing.T) {
	for _, role := range []string{"owner", "backup"} {
		t.Run(role, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 3)
				c.servers[0].publishSegments(t, 0, 4)
				full, backup := c.getHolders()
				if role == "backup" {
					full = backup
				}
				full.disk.SetCapacity(full.disk.GetUsedBytes())
				full.publishSegments(t, 5, 8)
				if c.getBystander() != full {
					t.Fatalf("record = %+v, expected it not to name the full server", c.metadata.getRecord(testStream))
				}
				full.expectWindow(t, 8)
			})
		})
	}
}

func TestDrainHandsOverTheWindow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 20)
		owner, backup := c.getHolders()
		successor := c.getBystander()
		if err := owner.DrainStreams(t.Context()); err != nil {
			t.Fatal(err)
		}
		owner.stop()
		successor.publishSegments(t, 21, 21)

		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := backup.DrainStreams(ctx); err == nil {
			t.Fatal("Drain() of one of the last two servers succeeded, expected an error")
		}
		successor.publishSegments(t, 22, 22)
		backup.stop()
		successor.expectWindow(t, 22)
	})
}

func TestRepairAndFetchesProceedOnASaturatedLink(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 40)
		owner, backup := c.getHolders()
		successor := c.getBystander()
		peertest.StartService(t, func(ctx context.Context) error {
			for timing.SleepFor(ctx, 10*time.Millisecond) {
				backup.options.Egress.ChargeBytes(2 * testCapacityBps / 8 / 100) // Twice the capacity.
			}
			return nil
		})
		time.Sleep(time.Second)
		owner.stop()
		time.Sleep(10 * time.Second)
		if actual := successor.countSegments(); actual != 41 {
			t.Fatalf("the new backup has %d segments, expected 41", actual)
		}
		backup.expectWindow(t, 40)
	})
}

func TestRepairRateIsReservedBeforeDuringAndAfterAFailure(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 47)
		var expectedBps int64 // The window has 48 segments, which must be sent in 48 s.
		for index := range 48 {
			expectedBps += int64(8 * len(makeBody("a", index)))
		}
		expectedBps /= 48
		expectRate := func(phase string, holder *testServer) {
			t.Helper()
			if actual := holder.GetRepairBps(); actual != expectedBps {
				t.Errorf("GetRepairBps() %s = %d, expected %d", phase, actual, expectedBps)
			}
		}
		time.Sleep(time.Second)
		owner, backup := c.getHolders()
		expectRate("of the owner", owner)
		expectRate("of the backup", backup)
		owner.stop()
		time.Sleep(10 * time.Millisecond)
		expectRate("before the takeover", backup)
		time.Sleep(10 * time.Second)
		owner, backup = c.getHolders()
		expectRate("of the new owner", owner)
		expectRate("of the new backup", backup)
	})
}
