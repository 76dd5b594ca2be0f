package streamlog

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const testPartDuration = 250 * time.Millisecond

func makePartBody(index, partIndex int) []byte {
	return fmt.Appendf(nil, "<part %d of %d>", partIndex, index)
}

// newPartUpload returns the standard part of broadcast "a". trueHeaders get the value true.
func newPartUpload(index, partIndex int, trueHeaders ...string) *http.Request {
	request := newUpload("a", index, makePartBody(index, partIndex))
	request.URL.Path += fmt.Sprint("/parts/", partIndex)
	request.Header.Set(api.HeaderDuration, fmt.Sprint(testPartDuration.Seconds()))
	for _, name := range trueHeaders {
		request.Header.Set(name, "true")
	}
	return request
}

func (s *testServer) expectPartSaved(t *testing.T, request *http.Request, expectedStatus int, expectedNumber uint64) {
	t.Helper()
	response := s.serveRequest(request)
	var result api.UploadResult
	if err := json.Unmarshal(response.Body.Bytes(), &result); err != nil || response.Code != expectedStatus || result.Number != expectedNumber {
		t.Errorf("PUT %s = %d %s, expected %d with number %d", request.URL.Path, response.Code, response.Body, expectedStatus, expectedNumber)
	}
}

func (s *testServer) fetchPart(number uint64, partIndex int) *httptest.ResponseRecorder {
	return s.serveRequest(httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/streams/%s/segments/%d/parts/%d", testStream, number, partIndex), nil))
}

// expectParts fetches the first partCount parts of index, and returns their concatenation.
func (s *testServer) expectParts(t *testing.T, number uint64, index, partCount int) (whole []byte) {
	t.Helper()
	for partIndex := range partCount {
		response, expected := s.fetchPart(number, partIndex), makePartBody(index, partIndex)
		if !bytes.Equal(response.Body.Bytes(), expected) || response.Header().Get(api.HeaderDigest) != api.FormatDigest(sha256.Sum256(expected)) {
			t.Fatalf("fetch of part %d of segment %d = %d %s %v, expected %s", partIndex, number, response.Code, response.Body, response.Header(), expected)
		}
		whole = append(whole, expected...)
	}
	return whole
}

// expectWholeOfParts checks that the segment number consists of the first partCount parts of index.
func (s *testServer) expectWholeOfParts(t *testing.T, number uint64, index, partCount int) *segment.Segment {
	t.Helper()
	expected := s.expectParts(t, number, index, partCount)
	whole, err := s.ReadSegment(t.Context(), testStream, number)
	if err != nil || !bytes.Equal(whole.Body, expected) || whole.Digest != sha256.Sum256(expected) || whole.Checksum != segment.ComputeChecksum(expected, whole.Digest) ||
		len(whole.Parts) != partCount || whole.Duration != time.Duration(partCount)*testPartDuration {
		t.Fatalf("segment %d = %+v, %v, expected %s", number, whole, err, expected)
	}
	expectProblem(t, s.fetchPart(number, partCount), http.StatusGone, api.ProblemSegmentExpired)
	return whole
}

// startOpenSegment returns a cluster with the whole segment 1, and three parts of segment 2.
func startOpenSegment(t *testing.T) *testCluster {
	c := startCluster(t, 2, 3)
	c.servers[0].expectPartSaved(t, newPartUpload(0, 0), http.StatusCreated, 1)
	c.servers[0].expectPartSaved(t, newPartUpload(0, 1, api.HeaderLastPart), http.StatusCreated, 1)
	for partIndex := range 3 {
		c.servers[0].expectPartSaved(t, newPartUpload(1, partIndex), http.StatusCreated, 2)
	}
	return c
}

func TestPartsArriveInAnyOrderAtAnyServer(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		var uploads sync.WaitGroup
		for serverIndex, request := range []*http.Request{
			newPartUpload(1, 0, api.HeaderLastPart), newPartUpload(0, 2, api.HeaderLastPart), newPartUpload(0, 1), newPartUpload(0, 0, api.HeaderIndependent),
		} {
			uploads.Go(func() {
				c.servers[serverIndex].expectPartSaved(t, request, http.StatusCreated, uint64(2-min(serverIndex, 1)))
			})
			time.Sleep(50 * time.Millisecond)
		}
		uploads.Wait()
		bystander := c.getBystander()
		if first := bystander.expectWholeOfParts(t, 1, 0, 3); !first.Parts[0].IsIndependent || first.Parts[1].IsIndependent || !first.Parts[2].IsLast {
			t.Errorf("parts = %+v, expected an independent first one and a last one", first.Parts)
		}
		if second := bystander.expectWholeOfParts(t, 2, 1, 1); second.Discontinuity || second.PreviousNumber != 1 {
			t.Errorf("segment = %+v, expected it to continue segment 1", second.Info)
		}
		owner, backup := c.getHolders()
		for _, holder := range []*testServer{owner, backup} {
			if newest, _ := holder.origin.getState(); newest.Number != 2 || holder.origin.partCount.Load() != 4 {
				t.Errorf("a holder has published segment %d and %d parts, expected 2 and 4", newest.Number, holder.origin.partCount.Load())
			}
		}
	})
}

func TestOpenSegmentServesOnlyItsSavedParts(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startOpenSegment(t)
		bystander := c.getBystander()
		bystander.expectParts(t, 2, 1, 3)
		expectProblem(t, bystander.fetchPart(2, 3), http.StatusNotFound, api.ProblemSegmentNotSaved)
		expectProblem(t, bystander.fetchSegment(2), http.StatusNotFound, api.ProblemSegmentNotSaved)
		if listing, err := bystander.ListWindow(t.Context(), testStream); err != nil || len(listing.Segments) != 1 || listing.Segments[0].PartCount != 2 {
			t.Errorf("listing = %+v, %v, expected only segment 1", listing, err)
		}
		owner, _ := c.getHolders()
		if _, proof := owner.origin.getState(); proof.NewestNumber != 1 || proof.OpenNumber != 2 || proof.OpenPartCount != 3 {
			t.Errorf("proof = %+v, expected segment 1 and three parts of segment 2", proof)
		}
		bystander.expectPartSaved(t, newPartUpload(0, 0), http.StatusOK, 1)
		bystander.expectPartSaved(t, newPartUpload(1, 1), http.StatusOK, 2)
	})
}

func TestRefusedPartsChangeNothing(t *testing.T) {
	withBody := func(request *http.Request, size int) *http.Request {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(make([]byte, size))), int64(size)
		return request
	}
	withHeader := func(request *http.Request, name, value string) *http.Request {
		request.Header.Set(name, value)
		return request
	}
	runInBubble(t, func(t *testing.T) {
		server := startOpenSegment(t).getBystander()
		for _, testCase := range []struct {
			request        *http.Request
			expectedStatus int
			expectedType   api.ProblemType
		}{
			{withBody(newPartUpload(1, 1), 5), http.StatusConflict, api.ProblemContentConflict},
			{newPartUpload(1, 2, api.HeaderLastPart), http.StatusConflict, api.ProblemContentConflict},
			{newPartUpload(0, 2), http.StatusConflict, api.ProblemIndexPassed},
			{newUpload("a", 1, []byte("whole")), http.StatusConflict, api.ProblemIndexPassed},
			{newPartUpload(1, 4), http.StatusConflict, api.ProblemPredecessorMissing},
			{newPartUpload(2, 0), http.StatusConflict, api.ProblemPredecessorMissing},
			{withBody(newPartUpload(1, 3), testMaxSegmentBytes-1), http.StatusRequestEntityTooLarge, api.ProblemTooLarge},
			{withBody(newPartUpload(1, 3), 0), http.StatusBadRequest, api.ProblemInvalidRequest},
			{withHeader(newPartUpload(1, 3), api.HeaderDuration, "60"), http.StatusBadRequest, api.ProblemInvalidRequest},
			{withHeader(newPartUpload(1, 3), api.HeaderDuration, ""), http.StatusBadRequest, api.ProblemInvalidRequest},
			{withHeader(newPartUpload(1, 3), api.HeaderLastPart, "yes"), http.StatusBadRequest, api.ProblemInvalidRequest},
			{withHeader(newPartUpload(1, 3), "Authorization", "Bearer other"), http.StatusUnauthorized, api.ProblemUnauthorized},
			{newPartUpload(1, 3, api.HeaderDiscontinuity), http.StatusBadRequest, api.ProblemInvalidRequest},
			{newPartUpload(1, segment.MaxPartCount), http.StatusBadRequest, api.ProblemInvalidRequest},
		} {
			expectProblem(t, server.serveRequest(testCase.request), testCase.expectedStatus, testCase.expectedType)
		}
		server.expectPartSaved(t, newPartUpload(1, 3, api.HeaderLastPart), http.StatusCreated, 2)
		server.expectWholeOfParts(t, 2, 1, 4)
	})
}

func TestOwnerClosesASegmentWhoseLastPartNeverComes(t *testing.T) {
	for name, leaveSegment := range map[string]func(t *testing.T, server *testServer){
		"discontinuity": func(t *testing.T, server *testServer) {
			server.expectPartSaved(t, newPartUpload(2, 0, api.HeaderDiscontinuity), http.StatusCreated, 3)
			expectProblem(t, server.serveRequest(newPartUpload(1, 3)), http.StatusConflict, api.ProblemIndexPassed)
		},
		"whole upload": func(t *testing.T, server *testServer) {
			server.expectSaved(t, "a", 2, http.StatusCreated, 3)
			if next, err := server.ReadPart(t.Context(), testStream, 3, 0); err != nil || !next.Segment.Discontinuity || !next.IsLast {
				t.Errorf("part 0 of the next segment = %+v, %v, expected a last part with a discontinuity", next, err)
			}
		},
		"end":     func(t *testing.T, server *testServer) { server.endBroadcast(t, "a") },
		"timeout": func(*testing.T, *testServer) { time.Sleep(92 * time.Second) },
		"only heartbeats": func(_ *testing.T, server *testServer) {
			for range 46 {
				time.Sleep(2 * time.Second)
				heartbeat := newUpload("a", 0, nil)
				heartbeat.URL.Path = strings.TrimSuffix(heartbeat.URL.Path, "/segments/0")
				server.serveRequest(heartbeat)
			}
		},
		"another broadcast": func(t *testing.T, server *testServer) {
			time.Sleep(3 * time.Second)
			expectProblem(t, server.serveRequest(newUpload("b", 0, []byte("early"))), http.StatusConflict, api.ProblemStreamBusy)
			time.Sleep(2 * time.Second)
			server.expectSaved(t, "b", 0, http.StatusCreated, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				server := startOpenSegment(t).getBystander()
				leaveSegment(t, server)
				server.expectWholeOfParts(t, 2, 1, 3)
				server.expectPartSaved(t, newPartUpload(1, 2), http.StatusOK, 2)
			})
		})
	}
}

func TestSegmentContinuesAfterTheLossOfBothHoldersInTurn(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startOpenSegment(t)
		owner, backup := c.getHolders()
		for offset, holder := range []*testServer{owner, backup} {
			holder.stop()
			c.getBystander().expectPartSaved(t, newPartUpload(1, 3+offset), http.StatusCreated, 2)
			time.Sleep(5 * time.Second)
		}
		server := c.getBystander()
		server.expectPartSaved(t, newPartUpload(1, 0), http.StatusOK, 2)
		server.expectPartSaved(t, newPartUpload(1, 5, api.HeaderLastPart), http.StatusCreated, 2)
		server.expectWholeOfParts(t, 2, 1, 6)
		owner, _ = c.getHolders()
		if _, proof := owner.origin.getState(); proof.NewestNumber != 2 || proof.OpenNumber != 0 {
			t.Errorf("proof = %+v, expected the whole segment 2", proof)
		}
	})
}

// restartHoldersOfOpenSegment also returns the first number that the former processes have not reserved.
func restartHoldersOfOpenSegment(t *testing.T) (c *testCluster, firstNumber uint64) {
	c = startOpenSegment(t)
	owner, backup := c.getHolders()
	firstNumber = c.metadata.getRecord(testStream).ReservedLimit + 1
	owner.stop()
	backup.stop()
	for _, holder := range []*testServer{owner, backup} {
		holder.options.Log.Close()
		c.startServer(holder.index, holder.disk)
	}
	return c, firstNumber
}

func TestRestartOfBothHoldersAbandonsTheOpenSegment(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, firstNumber := restartHoldersOfOpenSegment(t)
		server := c.getBystander()
		server.expectPartSaved(t, newPartUpload(1, 2), http.StatusOK, 2)
		expectProblem(t, server.serveRequest(newPartUpload(1, 3, api.HeaderLastPart)), http.StatusConflict, api.ProblemIndexPassed)
		server.expectPartSaved(t, newPartUpload(2, 0, api.HeaderLastPart), http.StatusCreated, firstNumber)
		if next := server.expectWholeOfParts(t, firstNumber, 2, 1); !next.Discontinuity || next.PreviousNumber != 1 {
			t.Errorf("segment = %+v, expected a discontinuity after segment 1", next.Info)
		}
		server.expectWholeOfParts(t, 1, 0, 2)
		server.expectParts(t, 2, 1, 3)
		expectProblem(t, server.fetchPart(2, 3), http.StatusGone, api.ProblemSegmentExpired)
		expectProblem(t, server.fetchSegment(2), http.StatusGone, api.ProblemSegmentExpired)
	})
}

// Clips and recordings consist of whole segments.
func TestAcknowledgedPartsAreInAWholeSegmentAfterARestartOfBothHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c, _ := restartHoldersOfOpenSegment(t)
		server := c.getBystander()
		if response := server.serveRequest(newPartUpload(2, 0, api.HeaderLastPart, api.HeaderDiscontinuity)); response.Code != http.StatusCreated {
			t.Fatalf("upload of the next index = %d %s, expected 201", response.Code, response.Body)
		}
		expected, response := server.expectParts(t, 2, 1, 3), server.fetchSegment(2)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if !bytes.Equal(response.Body.Bytes(), expected) {
				t.Errorf("fetch of segment 2 = %d %s, expected %s", response.Code, response.Body, expected)
			}
		})
	})
}

func TestSegmentExpiresWithItsLastPart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startOpenSegment(t)
		server := c.getBystander()
		time.Sleep(time.Minute)
		server.expectPartSaved(t, newPartUpload(1, 3, api.HeaderLastPart), http.StatusCreated, 2)
		for index := 2; index < 2+150; index++ {
			time.Sleep(2 * time.Second)
			server.expectPartSaved(t, newPartUpload(index, 0), http.StatusCreated, uint64(index+1))
			server.expectPartSaved(t, newPartUpload(index, 1, api.HeaderLastPart), http.StatusCreated, uint64(index+1))
		}
		expectProblem(t, server.fetchSegment(1), http.StatusGone, api.ProblemSegmentExpired)
		server.expectWholeOfParts(t, 2, 1, 4)
		time.Sleep(2 * time.Second)
		server.expectSaved(t, "a", 152, http.StatusCreated, 153)
		time.Sleep(20 * time.Second)
		expectProblem(t, server.fetchSegment(2), http.StatusGone, api.ProblemSegmentExpired)
		expectProblem(t, server.fetchPart(2, 3), http.StatusGone, api.ProblemSegmentExpired)
		server.expectWholeOfParts(t, 30, 29, 2)
	})
}

func TestPartsReserveADayOfPositions(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startOpenSegment(t)
		if reservedLimit := c.metadata.getRecord(testStream).ReservedLimit; reservedLimit > 101_000 {
			t.Errorf("reserved limit = %d at the start, expected at most 101,000", reservedLimit)
		}
		time.Sleep(10 * time.Second)
		c.servers[0].expectPartSaved(t, newPartUpload(1, 3, api.HeaderLastPart), http.StatusCreated, 2)
		time.Sleep(time.Second)
		if actual := time.Duration(c.metadata.getRecord(testStream).ReservedLimit) * testPartDuration; actual < 48*time.Hour {
			t.Errorf("the reserved positions last %v, expected 48h, which are renewed after 24h", actual)
		}
	})
}

func startDistantPair(t *testing.T, roundTrip time.Duration) *testCluster {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Outlasts the delays of the connections.
	c := startCluster(t, 2, 1)
	latency := new(atomic.Int64)
	latency.Store(int64(roundTrip / 2))
	c.fabric.WrapConn = func(_, _ cluster.NodeID, connection net.Conn) net.Conn { return addLatency(connection, latency) }
	return c
}

// measurePartLatencies publishes 30 s of parts in real time, with a stall of 1.5 s at 10 s. It returns the time from
// each part's end to its acknowledgement.
func measurePartLatencies(t *testing.T, roundTrip time.Duration) (latencies []time.Duration) {
	const partsPerSegment, partCount = 8, 120
	c := startDistantPair(t, roundTrip)
	latencies = make([]time.Duration, partCount)
	var uploads sync.WaitGroup
	for sequence := range partCount {
		request := newPartUpload(sequence/partsPerSegment, sequence%partsPerSegment)
		request.Header.Set(api.HeaderLastPart, strconv.FormatBool(sequence%partsPerSegment == partsPerSegment-1))
		uploads.Go(func() {
			readyAt := time.Now()
			if sequence >= 40 && sequence < 46 {
				time.Sleep(time.Duration(46-sequence) * testPartDuration)
			}
			c.servers[0].expectPartSaved(t, request, http.StatusCreated, uint64(1+sequence/partsPerSegment))
			latencies[sequence] = time.Since(readyAt)
		})
		time.Sleep(testPartDuration)
	}
	uploads.Wait()
	c.servers[1].expectWholeOfParts(t, 6, 5, partsPerSegment)
	return latencies
}

func TestPartsKeepUpWithADistantBackup(t *testing.T) {
	for _, roundTrip := range []time.Duration{70 * time.Millisecond, 300 * time.Millisecond, 400 * time.Millisecond} {
		runInBubble(t, func(t *testing.T) {
			latencies := measurePartLatencies(t, roundTrip)
			steady := slices.Sorted(slices.Values(latencies[54:])) // From 2 s after the stall.
			t.Logf("round trip %v: median %v, maximum %v; around the stall %v", roundTrip, steady[len(steady)/2], steady[len(steady)-1], latencies[40:54])
			// A part waits for the entry in flight, for one that closes the previous segment, and for its own.
			if steady[0] < roundTrip || steady[len(steady)-1] > 3*roundTrip {
				t.Errorf("latencies are %v to %v, expected 1 to 3 round trips of %v", steady[0], steady[len(steady)-1], roundTrip)
			}
		})
	}
}
