package streamlog

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

func TestAnyServerSavesOnTwoRegionsAndRecognizesRetries(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 2, 2)
		for index, server := range c.servers {
			server.expectSaved(t, "a", index, http.StatusCreated, uint64(index+1))
		}
		owner, backup := c.getHolders()
		if owner != c.servers[0] || owner.options.Self.Region == backup.options.Self.Region {
			t.Fatalf("holders = %v and %v, expected the first receiver and another region", owner.options.Self, backup.options.Self)
		}
		for index, server := range c.servers {
			if result := server.expectSaved(t, "a", index, http.StatusOK, uint64(index+1)); result.UploadURLs[0] != owner.options.Self.PublicURL {
				t.Fatalf("upload URLs = %v, expected the owner first", result.UploadURLs)
			}
			server.expectWindow(t, 3)
			expectProblem(t, server.fetchSegment(5), http.StatusNotFound, api.ProblemSegmentNotSaved)
			expectProblem(t, server.fetchSegment(0), http.StatusGone, api.ProblemSegmentExpired)
		}
		if actual, expected := backup.fetchSegment(1).Header().Get(api.HeaderDigest), api.FormatDigest(sha256.Sum256(makeBody("a", 0))); actual != expected {
			t.Fatalf("digest = %q, expected %q", actual, expected)
		}
		time.Sleep(3 * time.Second)
		for _, server := range []*testServer{owner, backup} {
			newest, proof := server.origin.getState()
			if server.countSegments() != 4 || newest.Number != 4 || proof.NewestNumber != 4 || time.Since(proof.ValidAt) > 600*time.Millisecond {
				t.Fatalf("holder has %d entries, segment %d and proof %+v, expected 4 and a fresh proof", server.countSegments(), newest.Number, proof)
			}
		}
		if actual := owner.GetCopyBps(); actual != testBitrateBps {
			t.Fatalf("GetCopyBps() = %d, expected %d", actual, testBitrateBps)
		}
	})
}

func TestConflictsAndDiscontinuities(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].expectSaved(t, "a", 0, http.StatusCreated, 1)
		server := c.getBystander()
		server.expectSaved(t, "a", 1, http.StatusCreated, 2)
		server.expectSaved(t, "a", 3, http.StatusCreated, 3)
		expectProblem(t, server.serveRequest(newUpload("a", 1, []byte("other"))), http.StatusConflict, api.ProblemContentConflict)
		expectProblem(t, server.serveRequest(newUpload("a", 2, []byte("late"))), http.StatusConflict, api.ProblemIndexPassed)
		busy := server.serveRequest(newUpload("b", 0, []byte("early")))
		expectProblem(t, busy, http.StatusConflict, api.ProblemStreamBusy)
		if actual := busy.Header().Get("Retry-After"); actual != "4" {
			t.Fatalf("Retry-After = %q, expected 4", actual)
		}

		time.Sleep(4 * time.Second)
		server.expectSaved(t, "b", 7, http.StatusCreated, 4)
		expectProblem(t, server.serveRequest(newUpload("a", 4, []byte("old"))), http.StatusConflict, api.ProblemBroadcastEnded)
		server.expectSaved(t, "a", 3, http.StatusOK, 3)
		server.endBroadcast(t, "a")
		server.expectSaved(t, "b", 8, http.StatusCreated, 5)
		server.endBroadcast(t, "b")
		expectProblem(t, server.serveRequest(newUpload("b", 9, []byte("ended"))), http.StatusConflict, api.ProblemBroadcastEnded)
		server.expectSaved(t, "c", 0, http.StatusCreated, 6)

		time.Sleep(time.Second)
		listing, err := server.ListWindow(t.Context(), testStream)
		infos := listing.Segments
		expectedCounts := []uint64{0, 0, 1, 2, 2, 3}
		if err != nil || len(infos) != len(expectedCounts) || !listing.IsComplete {
			t.Fatalf("ListWindow() = %d segments, %v, expected %d", len(infos), err, len(expectedCounts))
		}
		for index, info := range infos {
			expectedFlag := index > 0 && expectedCounts[index] > expectedCounts[index-1]
			if info.PreviousNumber != uint64(index) || info.DiscontinuityCount != expectedCounts[index] || info.Discontinuity != expectedFlag {
				t.Errorf("segment %d = %+v, expected discontinuity %v with count %d", index+1, info, expectedFlag, expectedCounts[index])
			}
		}
	})
}

func TestInvalidUploadChangesNothing(t *testing.T) {
	setHeader := func(name, value string) func(*http.Request) {
		return func(request *http.Request) { request.Header.Set(name, value) }
	}
	replacePath := func(old, replacement string) func(*http.Request) {
		return func(request *http.Request) { request.URL.Path = strings.Replace(request.URL.Path, old, replacement, 1) }
	}
	setBody := func(contentLength int64, body io.Reader) func(*http.Request) {
		return func(request *http.Request) { request.ContentLength, request.Body = contentLength, io.NopCloser(body) }
	}
	cases := map[string]struct {
		modify func(*http.Request)
		status int
	}{
		"wrong key":          {setHeader("Authorization", "Bearer wrong"), http.StatusUnauthorized},
		"no key":             {setHeader("Authorization", ""), http.StatusUnauthorized},
		"duration NaN":       {setHeader(api.HeaderDuration, "NaN"), http.StatusBadRequest},
		"duration zero":      {setHeader(api.HeaderDuration, "0"), http.StatusBadRequest},
		"duration too long":  {setHeader(api.HeaderDuration, "61"), http.StatusBadRequest},
		"negative bitrate":   {setHeader(api.HeaderBitrate, "-1"), http.StatusBadRequest},
		"bitrate over limit": {setHeader(api.HeaderBitrate, "4001"), http.StatusBadRequest},
		"binary type":        {setHeader("Content-Type", "video/\xff"), http.StatusBadRequest},
		"stream name":        {replacePath(testStream, "a.b"), http.StatusBadRequest},
		"long broadcast ID":  {replacePath("/a/", "/"+strings.Repeat("a", 129)+"/"), http.StatusBadRequest},
		"negative index":     {replacePath("/0", "/-1"), http.StatusBadRequest},
		"empty body":         {setBody(0, http.NoBody), http.StatusBadRequest},
		"truncated body":     {setBody(9, io.MultiReader(strings.NewReader("part"), iotest.ErrReader(io.ErrUnexpectedEOF))), http.StatusBadRequest},
		"declared too large": {setBody(testMaxSegmentBytes+1, http.NoBody), http.StatusRequestEntityTooLarge},
		"chunked too large":  {setBody(-1, bytes.NewReader(make([]byte, testMaxSegmentBytes+1))), http.StatusRequestEntityTooLarge},
		"segment over rate":  {setHeader(api.HeaderBitrate, "1"), http.StatusTooManyRequests},
	}
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		for name, testCase := range cases {
			request := newUpload("a", 0, makeBody("a", 0))
			testCase.modify(request)
			if response := c.servers[0].serveRequest(request); response.Code != testCase.status {
				t.Errorf("%s: response = %d %s, expected %d", name, response.Code, response.Body, testCase.status)
			}
		}
		if record := c.metadata.getRecord(testStream); record.Revision != 0 || len(c.servers[0].options.Log.ListEntries()) != 0 {
			t.Fatalf("record = %+v after invalid uploads, expected none and an empty log", record)
		}
		expectProblem(t, c.servers[1].fetchSegment(1), http.StatusNotFound, api.ProblemSegmentNotSaved)
	})
}

func TestTimeoutExpiryAndRetirement(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 3)
		c.servers[0].publishSegments(t, 0, 1)
		server := c.getBystander()
		_, backup := c.getHolders()
		time.Sleep(87 * time.Second)
		if _, proof := backup.origin.getState(); proof.Ended {
			t.Fatal("the broadcast ended 89 s after its last upload, expected 90 s")
		}
		time.Sleep(2 * time.Second)
		if _, proof := backup.origin.getState(); !proof.Ended || proof.NewestNumber != 2 {
			t.Fatalf("proof after the timeout = %+v, expected the end at segment 2", proof)
		}
		time.Sleep(segment.WindowDuration - 93*time.Second)
		server.expectWindow(t, 1)

		time.Sleep(40 * time.Second)
		expectProblem(t, server.fetchSegment(2), http.StatusGone, api.ProblemSegmentExpired)
		for _, server := range c.servers {
			if summary := server.getSummary(); summary.StateCount != 0 || server.disk.GetUsedBytes() != 0 {
				t.Fatalf("server has %+v and %d bytes on disk after expiry, expected nothing", summary, server.disk.GetUsedBytes())
			}
		}
		if record := c.metadata.getRecord(testStream); !record.Retired {
			t.Fatalf("record = %+v, expected it to be retired", record)
		}
		expectProblem(t, server.serveRequest(newUpload("a", 2, []byte("ended"))), http.StatusConflict, api.ProblemBroadcastEnded)
		server.expectSaved(t, "b", 0, http.StatusCreated, 3)
	})
}

func TestRetryRestartsRetention(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		server := startCluster(t, 1, 2).servers[1]
		server.publishSegments(t, 0, 30)
		server.expectSaved(t, "a", 0, http.StatusOK, 1)
		time.Sleep(segment.WindowDuration)
		server.expectWindow(t, 30)
	})
}

func TestAcknowledgementNamesTheOwnerWhileAllServersAreRecovering(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		for index := range c.servers {
			c.metadata.updateMember(index, func(member *cluster.Member) { member.CertificateUnusable = true })
		}
		actual := c.servers[0].expectSaved(t, "a", 0, http.StatusCreated, 1).UploadURLs
		if owner, _ := c.getHolders(); len(actual) != 1 || actual[0] != owner.options.Self.PublicURL {
			t.Errorf("upload URLs = %v, expected the owner's", actual)
		}
	})
}
