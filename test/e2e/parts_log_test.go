package e2e

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// partUploader uploads the parts of stream "chess" one by one through a directory node, so that a test can put a fault between two.
type partUploader struct {
	t *testing.T
	// testBroadcast has the acknowledgements of the whole segments.
	*testBroadcast
	baseURL, broadcastID string
	index                int
	// number and parts describe the open segment.
	number uint64
	parts  [][]byte
}

// uploadPart repeats the next part until it is saved or the problem is one that a retry does not solve. It returns the type of that problem.
func (u *partUploader) uploadPart(isLast bool) (problemType api.ProblemType) {
	u.t.Helper()
	body := fmt.Appendf(nil, "<part %d of %s/%d>", len(u.parts), u.broadcastID, u.index)
	url := fmt.Sprintf("%s/v1/streams/chess/broadcasts/%s/segments/%d/parts/%d", u.baseURL, u.broadcastID, u.index, len(u.parts))
	var answer struct {
		api.UploadResult
		api.Problem
	}
	testwait.WaitUntil(u.t, progressTimeout, func() error {
		request, _ := http.NewRequestWithContext(u.t.Context(), http.MethodPut, url, bytes.NewReader(body)) // The URL is valid.
		request.Header = http.Header{
			"Authorization": {"Bearer " + u.Key}, "Content-Type": {"video/mp2t"},
			api.HeaderDuration: {"0.25"}, api.HeaderBitrate: {"1000000"}, api.HeaderLastPart: {fmt.Sprint(isLast)},
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		answer.Problem = api.Problem{}
		if err := json.NewDecoder(response.Body).Decode(&answer); err != nil || answer.Type == api.ProblemUnavailable {
			return fmt.Errorf("PUT %s = %d %s: %w", url, response.StatusCode, answer.Detail, err)
		}
		return nil
	})
	if answer.Type != "" {
		return answer.Type
	}
	if len(u.parts) > 0 && answer.Number != u.number {
		u.t.Fatalf("%s has number %d, expected %d like its predecessor", body, answer.Number, u.number)
	}
	if u.number, u.parts = answer.Number, append(u.parts, body); isLast {
		u.appendEvent(acknowledgement{Number: u.number, Digest: sha256.Sum256(bytes.Join(u.parts, nil)), AcknowledgedAt: time.Now()})
		u.index, u.parts = u.index+1, nil
	}
	return ""
}

// saveParts saves two more parts.
func (u *partUploader) saveParts(closesSegment bool) {
	u.t.Helper()
	for _, isLast := range []bool{false, closesSegment} {
		if problemType := u.uploadPart(isLast); problemType != "" {
			u.t.Fatalf("part %d of index %d got %s, expected a save", len(u.parts), u.index, problemType)
		}
	}
}

// waitForAnswer waits until a fetch below /segments/ gets expectedStatus, with expectedBody unless that is nil. Only 503 may precede it.
func (u *partUploader) waitForAnswer(path string, expectedStatus int, expectedBody []byte) {
	u.t.Helper()
	testwait.WaitUntil(u.t, progressTimeout, func() error {
		status, body, err := requestStatus(u.t.Context(), http.MethodGet, u.baseURL+"/v1/streams/chess/segments/"+path, "", nil)
		if err != nil || (status == http.StatusServiceUnavailable && status != expectedStatus) {
			return fmt.Errorf("fetch of %s = %d %s: %w", path, status, body, err)
		}
		if status != expectedStatus || (expectedBody != nil && !bytes.Equal(body, expectedBody)) {
			u.t.Fatalf("fetch of %s = %d %s, expected %d %s", path, status, body, expectedStatus, expectedBody)
		}
		return nil
	})
}

// checkAbandoned checks that the segment number has exactly parts, and is never whole.
func (u *partUploader) checkAbandoned(number uint64, parts [][]byte) {
	u.t.Helper()
	for index, part := range parts {
		u.waitForAnswer(fmt.Sprint(number, "/parts/", index), http.StatusOK, part)
	}
	u.waitForAnswer(fmt.Sprint(number, "/parts/", len(parts)), http.StatusGone, nil)
	u.waitForAnswer(fmt.Sprint(number), http.StatusGone, nil)
}

// waitForDelivery waits until viewer, and a new HLS session, have the newest whole segment.
func (u *partUploader) waitForDelivery(viewer *testViewer) {
	u.t.Helper()
	newest := u.waitForCount(u.t, 1)
	testwait.WaitUntil(u.t, progressTimeout, func() error {
		if deliveries := viewer.listEvents(); len(deliveries) == 0 || deliveries[len(deliveries)-1].Number != newest.Number {
			return fmt.Errorf("none of the viewer's %d segments is number %d", len(deliveries), newest.Number)
		}
		url := u.baseURL + "/hls/chess/index.m3u8"
		for {
			response, body, err := sendRequest(u.t.Context(), http.MethodGet, url, "", nil)
			if err != nil || sha256.Sum256(body) == newest.Digest {
				return err
			}
			lines := strings.Fields(string(body))
			last, err := response.Request.URL.Parse(lines[len(lines)-1])
			if err != nil || !bytes.HasPrefix(body, []byte("#EXTM3U")) {
				return fmt.Errorf("GET %s = %d %s, expected a playlist or segment %d", url, response.StatusCode, body, newest.Number)
			}
			url = last.String()
		}
	})
}

func TestFaultsInsideASegmentKeepEveryPart(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	u := &partUploader{t: t, testBroadcast: &testBroadcast{Stream: "chess", Key: c.CreateKey("chess")}, baseURL: c.DirectoryURLs[0], broadcastID: "a"}
	killHolders := func() (ids []string) {
		holders := c.GetStream("chess")
		ids = []string{holders.Owner, holders.Backup}
		for _, id := range ids { // Neither may take over.
			c.SignalNode(id, syscall.SIGSTOP)
		}
		for _, id := range ids {
			c.KillNode(id)
		}
		return ids
	}
	u.saveParts(true)
	viewer := startViewer(t, c.DirectoryURLs, "chess", "region-1")
	u.waitForDelivery(viewer)

	for _, role := range []string{"owner", "backup"} { // The segment continues.
		u.saveParts(false)
		lostID := map[string]string{"owner": c.GetStream("chess").Owner, "backup": c.GetStream("chess").Backup}[role]
		c.KillNode(lostID)
		u.saveParts(true)
		u.waitForDelivery(viewer)
		waitForIngestRepair(t, c, "chess", lostID)
		c.RestartNodes(lostID)
	}
	if skippedCount := viewer.checkDeliveries(t, u.testBroadcast); skippedCount > 0 || u.number != 3 {
		t.Errorf("the viewer has skipped %d of %d segments, expected 0 of 3", skippedCount, u.number)
	}

	u.saveParts(false)
	c.RestartNodes(killHolders()...)
	if actual := u.uploadPart(true); actual != api.ProblemIndexPassed {
		t.Fatalf("part after a restart got %q, expected %q", actual, api.ProblemIndexPassed)
	}
	u.checkAbandoned(u.number, u.parts)
	abandonedFile, abandonedBody := fmt.Sprint(u.number, ".1.ts"), u.parts[1]
	u.index, u.parts = u.index+1, nil
	u.saveParts(true)
	u.waitForDelivery(viewer)
	sessionURL, _, _ := strings.Cut(openMediaPlaylist(t, u.baseURL+"/hls/chess/low-latency.m3u8"), "media.m3u8")
	if actual := waitForStatus(t, http.StatusOK, http.MethodGet, sessionURL+abandonedFile, "", ""); !bytes.Equal(actual, abandonedBody) {
		t.Errorf("%s = %q, expected %q", abandonedFile, actual, abandonedBody)
	}

	u.saveParts(false)
	lostIDs, number, parts := killHolders(), u.number, u.parts
	if actual := u.uploadPart(true); actual != api.ProblemBroadcastInterrupted {
		t.Fatalf("part after a jump got %q, expected %q", actual, api.ProblemBroadcastInterrupted)
	}
	u.broadcastID, u.index, u.parts = "b", 0, nil
	u.saveParts(true)
	u.waitForDelivery(viewer)
	u.waitForAnswer(fmt.Sprint(number), http.StatusServiceUnavailable, nil)
	c.RestartNodes(lostIDs...)
	u.checkAbandoned(number, parts)

	checkWindow(t, u.baseURL, "chess", u.listEvents())
	if viewer.checkDeliveries(t, u.testBroadcast); len(viewer.listEvents()) != len(u.listEvents()) {
		t.Errorf("the viewer has %d segments, expected the %d whole ones", len(viewer.listEvents()), len(u.listEvents()))
	}
}
