package streamlog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	testRenditions = `[{"name":"audio","bitrate_bps":500},{"name":"high","bitrate_bps":3000,"codecs":"avc1.640028","width":1920,"height":1080},` +
		`{"name":"low","bitrate_bps":2000}]`
	testSegmentDuration = 2 * time.Second
)

func listTestRenditions() []string { return []string{"high", "low", "audio"} }

// convertToRendition makes request an upload of rendition, whose name precedes its body.
func convertToRendition(request *http.Request, rendition string) *http.Request {
	body, _ := io.ReadAll(request.Body)
	body = append([]byte(rendition), body...)
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	request.URL.RawQuery = api.QueryRendition + "=" + rendition
	request.Header.Set(api.HeaderRenditions, testRenditions)
	return request
}

func newRenditionUpload(rendition string, index int) *http.Request {
	return convertToRendition(newUpload("a", index, makeBody("a", index)), rendition)
}

func (s *testServer) fetchRendition(rendition, path string) *httptest.ResponseRecorder {
	return s.serveRequest(httptest.NewRequest(http.MethodGet, fmt.Sprintf("/v1/streams/%s/segments/%s?rendition=%s", testStream, path, rendition), nil))
}

func (s *testServer) expectRenditionBody(t *testing.T, rendition string, number uint64, expected string) {
	t.Helper()
	response := s.fetchRendition(rendition, fmt.Sprint(number))
	if response.Body.String() != expected || response.Header().Get(api.HeaderRendition) != rendition ||
		response.Header().Get(api.HeaderDigest) != api.FormatDigest(sha256.Sum256([]byte(expected))) {
		t.Errorf("segment %d of %s = %d %s %v, expected %s", number, rendition, response.Code, response.Body, response.Header(), expected)
	}
}

func (s *testServer) readRendition(t *testing.T, selector string, number uint64) *segment.Segment {
	t.Helper()
	read, err := s.ReadRenditionSegment(t.Context(), testStream, selector, number)
	if err != nil {
		t.Fatalf("read segment %d of %q: %v", number, selector, err)
	}
	return read
}

// publishRenditions uploads index in renditions at once, and then waits for the duration of a segment.
func (s *testServer) publishRenditions(t *testing.T, index int, renditions ...string) {
	t.Helper()
	var uploads sync.WaitGroup
	for _, rendition := range renditions {
		uploads.Go(func() {
			s.expectPartSaved(t, newRenditionUpload(rendition, index), http.StatusCreated, uint64(index+1))
		})
	}
	uploads.Wait()
	time.Sleep(testSegmentDuration)
}

func TestRenditionsShareNumbersAndTimeline(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		for index := range 3 {
			c.servers[index].publishRenditions(t, index, listTestRenditions()...)
		}
		server := c.getBystander()
		for _, rendition := range listTestRenditions() {
			server.expectPartSaved(t, newRenditionUpload(rendition, 1), http.StatusOK, 2)
			listing, err := server.ListRenditionWindow(t.Context(), testStream, rendition)
			if err != nil || len(listing.Segments) != 3 {
				t.Fatalf("listing of %s = %+v, %v, expected 3 segments", rendition, listing, err)
			}
			for index, info := range listing.Segments {
				server.expectRenditionBody(t, rendition, uint64(index+1), rendition+string(makeBody("a", index)))
				if high := server.readRendition(t, "", info.Number); high.GetRenditionName() != "high" || info.GetRenditionName() != rendition ||
					info.ProgramTimeNanos != high.ProgramTimeNanos || info.Discontinuity || info.FollowsGap || info.PreviousNumber != uint64(index) {
					t.Errorf("segment of %s = %+v, expected it to continue like the default %+v", rendition, info, high.Info)
				}
			}
			expectProblem(t, server.fetchRendition(rendition, "4"), http.StatusNotFound, api.ProblemSegmentNotSaved)
		}
		expectProblem(t, server.fetchRendition("other", "1"), http.StatusNotFound, api.ProblemRenditionUnknown)
		expectProblem(t, server.fetchRendition("a.b", "1"), http.StatusBadRequest, api.ProblemInvalidRequest)
		if record := c.metadata.getRecord(testStream); record.BitrateBps != 3000 || record.SumBitrates() != 5500 || record.Renditions.GetRendition(0).Width != 1920 {
			t.Errorf("record has %d bit/s and %v, expected the declared renditions", record.BitrateBps, record.Renditions)
		}
	})
}

func TestLaggingRenditionDelaysNoOtherAndLosesNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		server.publishRenditions(t, 0, listTestRenditions()...)
		// The lag grows to 10 s, while the rendition still saves every 4 s.
		for index := 1; index <= 10; index++ {
			if index%2 == 0 {
				server.expectPartSaved(t, newRenditionUpload("high", index/2), http.StatusCreated, uint64(index/2+1))
			}
			startedAt := time.Now()
			if server.publishRenditions(t, index, "low", "audio"); time.Since(startedAt) != testSegmentDuration {
				t.Errorf("index %d took %v, expected no wait", index, time.Since(startedAt)-testSegmentDuration)
			}
		}
		expectProblem(t, server.fetchRendition("high", "7"), http.StatusNotFound, api.ProblemSegmentNotSaved)
		for index := 6; index <= 10; index++ {
			server.expectPartSaved(t, newRenditionUpload("high", index), http.StatusCreated, uint64(index+1))
			server.expectRenditionBody(t, "high", uint64(index+1), "high"+string(makeBody("a", index)))
		}
	})
}

func TestStoppedRenditionGetsGapsAndCanReturn(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		server.publishRenditions(t, 0, listTestRenditions()...)
		server.expectPartSaved(t, convertToRendition(newPartUpload(1, 0), "low"), http.StatusCreated, 2)
		for index := 1; index <= 6; index++ {
			server.publishRenditions(t, index, "high", "audio")
		}
		server.expectRenditionBody(t, "low", 2, "low"+string(makePartBody(1, 0)))
		expectProblem(t, server.fetchRendition("low", "4"), http.StatusGone, api.ProblemRenditionGap)
		expectProblem(t, server.fetchRendition("low", "4/parts/0"), http.StatusGone, api.ProblemSegmentExpired)
		expectProblem(t, server.fetchRendition("low", "5"), http.StatusNotFound, api.ProblemSegmentNotSaved)
		expectProblem(t, server.serveRequest(newRenditionUpload("low", 3)), http.StatusConflict, api.ProblemIndexPassed)

		server.publishRenditions(t, 7, listTestRenditions()...)
		if gap := server.readRendition(t, "low", 7); !gap.IsGap || gap.Duration != testSegmentDuration || gap.PreviousNumber != 6 || len(gap.Body) > 0 {
			t.Errorf("segment 7 = %+v, expected a gap of %v", gap.Info, testSegmentDuration)
		}
		if low, high := server.readRendition(t, "low", 8), server.readRendition(t, "high", 8); !low.FollowsGap || low.Discontinuity || high.FollowsGap || high.Discontinuity {
			t.Errorf("segments 8 = %+v and %+v, expected only the first to follow a gap", low.Info, high.Info)
		}
	})
}

func TestStallOfTheBroadcasterGivesNoRenditionAGap(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		server.publishRenditions(t, 0, listTestRenditions()...)
		server.publishRenditions(t, 1, "low")
		time.Sleep(12 * time.Second)
		for _, rendition := range []string{"low", "audio", "high"} {
			for index := 1; index <= 7; index++ {
				if index > 1 || rendition != "low" {
					server.expectPartSaved(t, newRenditionUpload(rendition, index), http.StatusCreated, uint64(index+1))
				}
			}
			time.Sleep(2 * time.Second)
		}
	})
}

// startUnevenRenditions returns a cluster in which low has closed the numbers 1 to 3, audio 1, and high 1 and a part of 2.
func startUnevenRenditions(t *testing.T) *testCluster {
	c := startCluster(t, 2, 3)
	c.servers[0].publishRenditions(t, 0, listTestRenditions()...)
	c.servers[0].expectPartSaved(t, convertToRendition(newPartUpload(1, 0), "high"), http.StatusCreated, 2)
	c.servers[0].publishRenditions(t, 1, "low")
	c.servers[0].publishRenditions(t, 2, "low")
	return c
}

func TestRenditionsContinueAfterTheLossOfBothHoldersInTurn(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startUnevenRenditions(t)
		owner, backup := c.getHolders()
		for offset, holder := range []*testServer{owner, backup} {
			holder.stop()
			c.getBystander().expectPartSaved(t, newRenditionUpload("audio", 1+offset), http.StatusCreated, uint64(2+offset))
			time.Sleep(5 * time.Second)
		}
		server := c.getBystander()
		server.expectPartSaved(t, convertToRendition(newPartUpload(1, 0), "high"), http.StatusOK, 2)
		server.expectPartSaved(t, convertToRendition(newPartUpload(1, 1, api.HeaderLastPart), "high"), http.StatusCreated, 2)
		server.expectRenditionBody(t, "high", 2, fmt.Sprintf("high%shigh%s", makePartBody(1, 0), makePartBody(1, 1)))
		server.expectRenditionBody(t, "low", 3, "low"+string(makeBody("a", 2)))
	})
}

func TestRestartOfBothHoldersAbandonsThePendingNumbers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startUnevenRenditions(t)
		owner, backup := c.getHolders()
		firstNumber := c.metadata.getRecord(testStream).ReservedLimit + 1
		owner.stop()
		backup.stop()
		for _, holder := range []*testServer{owner, backup} {
			holder.options.Log.Close()
			c.startServer(holder.index, holder.disk)
		}
		server := c.getBystander()
		expectProblem(t, server.serveRequest(newRenditionUpload("audio", 1)), http.StatusConflict, api.ProblemIndexPassed)
		for rendition, previousNumber := range map[string]uint64{"high": 1, "low": 3, "audio": 1} {
			server.expectPartSaved(t, newRenditionUpload(rendition, 3), http.StatusCreated, firstNumber)
			if next := server.readRendition(t, rendition, firstNumber); !next.Discontinuity || next.PreviousNumber != previousNumber {
				t.Errorf("segment of %s = %+v, expected a discontinuity after %d", rendition, next.Info, previousNumber)
			}
		}
		server.expectRenditionBody(t, "low", 3, "low"+string(makeBody("a", 2)))
		if response := server.fetchRendition("high", "2/parts/0"); response.Body.String() != "high"+string(makePartBody(1, 0)) {
			t.Errorf("saved part of an abandoned segment = %d %s, expected its bytes", response.Code, response.Body)
		}
		for _, path := range []string{"2", "2/parts/1", "3"} {
			expectProblem(t, server.fetchRendition("high", path), http.StatusGone, api.ProblemSegmentExpired)
		}
	})
}

func TestEndClosesEveryRenditionAndSelectorsContinueInTheNextBroadcast(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startUnevenRenditions(t)
		server := c.getBystander()
		server.endBroadcast(t, "a")
		server.expectRenditionBody(t, "high", 2, "high"+string(makePartBody(1, 0)))
		server.expectSaved(t, "b", 0, http.StatusCreated, 4)
		server.endBroadcast(t, "b")
		server.expectPartSaved(t, convertToRendition(newUpload("c", 0, makeBody("c", 0)), "audio"), http.StatusCreated, 5)
		listing, err := server.ListRenditionWindow(t.Context(), testStream, "audio")
		var described []string
		for _, info := range listing.Segments {
			described = append(described, fmt.Sprint(info.PreviousNumber, info.GetRenditionName(), info.IsGap, info.Discontinuity))
		}
		if expected := []string{"0audiofalse false", "1audiotrue false", "2audiotrue false", "3false true", "4audiofalse true"}; !slices.Equal(described, expected) {
			t.Errorf("listing = %q, %v, expected %q", described, err, expected)
		}
		expectProblem(t, server.fetchRendition("audio", "4"), http.StatusNotFound, api.ProblemRenditionUnknown)
	})
}

func TestRefusedRenditionUploadsChangeNothing(t *testing.T) {
	declare := func(rendition, list string) *http.Request {
		request := newRenditionUpload(rendition, 1)
		request.Header.Set(api.HeaderRenditions, list)
		return request
	}
	var nine []string
	for index := range segment.MaxRenditionCount + 1 {
		nine = append(nine, fmt.Sprintf(`{"name":"r%d","bitrate_bps":1}`, index))
	}
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		server.publishRenditions(t, 0, listTestRenditions()...)
		for request, expectedType := range map[*http.Request]api.ProblemType{
			newUpload("a", 1, []byte("unnamed")):                           api.ProblemRenditionUnknown,
			newPartUpload(1, 1):                                            api.ProblemRenditionUnknown,
			declare("other", testRenditions):                               api.ProblemRenditionUnknown,
			declare("other", `[{"name":"other","bitrate_bps":1}]`):         api.ProblemRenditionUnknown,
			declare("low", ""):                                             api.ProblemInvalidRequest,
			declare("low", "low"):                                          api.ProblemInvalidRequest,
			declare("low", `[{"name":"low"}]`):                             api.ProblemInvalidRequest,
			declare("low", `[{"name":"low","bitrate_bps":1000000000000}]`): api.ProblemInvalidRequest,
			declare("r0", "["+strings.Join(nine, ",")+"]"):                 api.ProblemInvalidRequest,
		} {
			expectProblem(t, server.serveRequest(request), http.StatusBadRequest, expectedType)
		}
		expectProblem(t, server.serveRequest(convertToRendition(newUpload("a", 0, []byte("other")), "low")), http.StatusConflict, api.ProblemContentConflict)
		server.publishRenditions(t, 1, listTestRenditions()...)
	})
}

func TestEachRenditionHasItsOwnBitrate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		server := c.servers[0]
		server.publishRenditions(t, 0, listTestRenditions()...)
		newLargeUpload := func(rendition string) *http.Request {
			return convertToRendition(newUpload("a", 1, make([]byte, 3000)), rendition)
		}
		expectProblem(t, server.serveRequest(newLargeUpload("audio")), http.StatusTooManyRequests, api.ProblemRateExceeded)
		server.expectPartSaved(t, newLargeUpload("high"), http.StatusCreated, 2)
		raised := newLargeUpload("audio")
		raised.Header.Set(api.HeaderRenditions, strings.Replace(testRenditions, "500", "3500", 1))
		server.expectPartSaved(t, raised, http.StatusCreated, 2)
		if record := c.metadata.getRecord(testStream); record.BitrateBps != 3000 || record.Renditions.GetRendition(2) != (segment.Rendition{Name: "audio", BitrateBps: 3500}) {
			t.Errorf("record has %d bit/s and %v, expected the same default and a raised audio rendition", record.BitrateBps, record.Renditions)
		}
	})
}

func TestNewVariantOfARunStartsABroadcastWithAllRenditions(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		run := ownership.RunFile{RunID: metadata.RunID{KeyHash: 1, Name: 1}}
		uploadFile := func(name string, bitrateBps int64, index uint64) (uint64, error) {
			renditions, _ := segment.NewRenditions([]segment.Rendition{{Name: name, BitrateBps: bitrateBps}})
			result, err := server.UploadSegment(t.Context(), ingest.Upload{
				Stream: testStream, Key: testKey, BroadcastID: run.GetBroadcastPrefix(), Run: run, Index: index, Renditions: renditions, Rendition: name, Body: []byte(name),
			})
			return result.Number, err
		}
		if _, err := uploadFile("low", 1000, 0); err != nil {
			t.Fatal(err)
		}
		_, err := uploadFile("high", 2000, 0)
		if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Type != api.ProblemIndexPassed {
			t.Fatalf("late first file of a variant = %v, expected %s", err, api.ProblemIndexPassed)
		}
		for index := uint64(1); index < 3; index++ {
			run.AwaitsPredecessor = true
			for name, bitrateBps := range map[string]int64{"low": 1000, "high": 2000} {
				if number, err := uploadFile(name, bitrateBps, index); err != nil || number != index+1 {
					t.Fatalf("file %d of %s = %d, %v, expected number %d", index, name, number, err, index+1)
				}
			}
		}
		if second := server.readRendition(t, "", 2); string(second.Body) != "high" || !second.Discontinuity || second.Renditions.GetCount() != 2 {
			t.Errorf("segment 2 = %+v, expected the new default after a discontinuity", second.Info)
		}
	})
}

func TestNumberExpiresWithItsLastRendition(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		server := c.servers[0]
		// Rendition high lags by 18 s throughout, so every position is inside some number. The first index has none.
		const lagCount, windowCount = 9, int(segment.WindowDuration / testSegmentDuration)
		for index := range 2 * windowCount {
			highIndex := max(index-lagCount, index/2)
			if index == 0 || highIndex > max(index-1-lagCount, (index-1)/2) {
				server.expectPartSaved(t, newRenditionUpload("high", highIndex), http.StatusCreated, uint64(highIndex+1))
			}
			server.publishRenditions(t, index, "low", "audio")
			if oldest := highIndex - windowCount + 1; oldest >= lagCount {
				server.expectRenditionBody(t, "high", uint64(oldest+1), "high"+string(makeBody("a", oldest)))
			}
		}
		for _, rendition := range listTestRenditions() {
			expectProblem(t, server.fetchRendition(rendition, fmt.Sprint(windowCount-3*lagCount)), http.StatusGone, api.ProblemSegmentExpired)
		}
		time.Sleep(2 * ownership.Retention)
		if record := c.metadata.getRecord(testStream); !record.Retired {
			t.Errorf("record = %+v, expected it retired", record)
		}
	})
}

func TestPendingNumbersAreBounded(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		for index := range 50 {
			server.expectPartSaved(t, newRenditionUpload("high", index), http.StatusCreated, uint64(index+1))
		}
		expectProblem(t, server.fetchRendition("low", "18"), http.StatusGone, api.ProblemRenditionGap)
		server.expectPartSaved(t, newRenditionUpload("low", 18), http.StatusCreated, 19)
	})
}

func TestEightRenditionsKeepUpWithADistantBackup(t *testing.T) {
	const partsPerSegment, partCount = 8, 80
	var declared []segment.Rendition
	for index := range segment.MaxRenditionCount {
		declared = append(declared, segment.Rendition{Name: fmt.Sprint("r", index), BitrateBps: testBitrateBps})
	}
	renditions, _ := segment.NewRenditions(declared)
	for _, roundTrip := range []time.Duration{70 * time.Millisecond, 400 * time.Millisecond} {
		runInBubble(t, func(t *testing.T) {
			c := startDistantPair(t, roundTrip)
			latencies := make([]time.Duration, partCount*len(declared))
			var uploads sync.WaitGroup
			for position := range latencies { // The renditions take turns, so no two parts arrive together.
				sequence := position / len(declared)
				request := convertToRendition(newPartUpload(sequence/partsPerSegment, sequence%partsPerSegment), declared[position%len(declared)].Name)
				request.Header.Set(api.HeaderRenditions, renditions.String())
				request.Header.Set(api.HeaderLastPart, fmt.Sprint(sequence%partsPerSegment == partsPerSegment-1))
				uploads.Go(func() {
					startedAt := time.Now()
					c.servers[0].expectPartSaved(t, request, http.StatusCreated, uint64(1+sequence/partsPerSegment))
					latencies[position] = time.Since(startedAt)
				})
				time.Sleep(testPartDuration / time.Duration(len(declared)))
			}
			uploads.Wait()
			steady := slices.Sorted(slices.Values(latencies[len(latencies)/2:]))
			t.Logf("round trip %v: median %v, maximum %v", roundTrip, steady[len(steady)/2], steady[len(steady)-1])
			if steady[len(steady)-1] > 3*roundTrip {
				t.Errorf("the longest latency is %v, expected at most 3 round trips of %v", steady[len(steady)-1], roundTrip)
			}
		})
	}
}

func TestFullQueueOfOneRenditionRefusesNoOtherRequest(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 3)
		c.servers[0].publishRenditions(t, 0, listTestRenditions()...)
		owner, _ := c.getHolders()
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for partIndex := range 32 { // Each waits for part 0.
			uploads.Go(func() { owner.serveRequest(convertToRendition(newPartUpload(1, 1+partIndex), "high")) })
		}
		time.Sleep(time.Second)
		expectProblem(t, owner.serveRequest(convertToRendition(newPartUpload(1, 33), "high")), http.StatusServiceUnavailable, api.ProblemUnavailable)
		owner.expectPartSaved(t, newRenditionUpload("low", 1), http.StatusCreated, 2)
		if _, err := owner.OpenBroadcast(t.Context(), testStream, testKey, "a"); err != nil {
			t.Errorf("heartbeat = %v, expected success", err)
		}
	})
}

func TestEarlyPartsOfARenditionStayAsLongAsItsLastPart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		server.expectPartSaved(t, convertToRendition(newPartUpload(0, 0), "high"), http.StatusCreated, 1)
		server.publishRenditions(t, 0, "low", "audio")
		server.publishRenditions(t, 1, "low", "audio")
		time.Sleep(time.Minute)
		server.expectPartSaved(t, convertToRendition(newPartUpload(0, 1, api.HeaderLastPart), "high"), http.StatusCreated, 1)
		for index := range int(segment.WindowDuration / testSegmentDuration) {
			server.publishRenditions(t, 2+index, listTestRenditions()...)
		}
		server.expectRenditionBody(t, "high", 1, fmt.Sprintf("high%shigh%s", makePartBody(0, 0), makePartBody(0, 1)))
	})
}

func TestIndexThatTheLeadingRenditionSkipsStaysOpenToTheOthers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 2, 3).servers[0]
		server.publishRenditions(t, 0, listTestRenditions()...)
		server.publishRenditions(t, 1, "low")
		server.publishRenditions(t, 4, "low")
		for index := 1; index <= 4; index++ {
			server.publishRenditions(t, index, "high", "audio")
			if high, low := server.readRendition(t, "high", uint64(index+1)), server.readRendition(t, "low", uint64(index+1)); high.Discontinuity || high.FollowsGap ||
				low.IsGap != (index == 2 || index == 3) || low.Duration != testSegmentDuration {
				t.Errorf("index %d = %+v and %+v, expected a gap only for the indexes that the second has skipped", index, high.Info, low.Info)
			}
		}
		// No rendition lags now, so the skip is a loss of the whole broadcast.
		server.expectPartSaved(t, newRenditionUpload("low", 7), http.StatusCreated, 6)
		if next := server.readRendition(t, "low", 6); !next.Discontinuity {
			t.Errorf("segment 6 = %+v, expected a discontinuity", next.Info)
		}
	})
}
