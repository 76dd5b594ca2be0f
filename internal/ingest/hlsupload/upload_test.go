package hlsupload

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/demo"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/requestbody"
)

// testServer is one server's Service in front of a fakeCluster.
type testServer struct {
	*Service
	mux *http.ServeMux
}

func newTestServer(cluster *fakeCluster) testServer {
	server := testServer{mux: http.NewServeMux(), Service: New(Options{
		UploadBudget: requestbody.NewBudget(1 << 20),
		Ingest:       cluster, Metadata: cluster, MaxSegmentBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})}
	server.RegisterRoutes(server.mux)
	return server
}

// sendRequest returns the status. Its context has ended, like that of a request from ffmpeg.
func (s testServer) sendRequest(method, path string, body io.Reader) int {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	recorder := httptest.NewRecorder()
	s.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, method, path, body))
	return recorder.Code
}

func (s testServer) putFile(name, body string) int {
	return s.sendRequest(http.MethodPut, "/ingest/show/key/"+name, strings.NewReader(body))
}

// putSegments uploads, for each body such as "a7", the file index7.ts.
func (s testServer) putSegments(bodies string) {
	for body := range strings.FieldsSeq(bodies) {
		s.putFile("index"+body[1:]+".ts", body)
	}
}

// streamSegments is putSegments at the pace of ffmpeg, which does not wait for a response.
func (s testServer) streamSegments(bodies string) {
	var requests sync.WaitGroup
	for body := range strings.FieldsSeq(bodies) {
		time.Sleep(fileDuration)
		requests.Go(func() { s.putSegments(body) })
	}
	requests.Wait()
}

func formatEndedPlaylist(lastIndex int) string {
	return fmt.Sprintf("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n#EXTINF:4.0,\nindex%d.ts\n#EXT-X-ENDLIST\n", lastIndex)
}

func formatBox(boxType, content string) string {
	return string([]byte{0, 0, 0, byte(8 + len(content))}) + boxType + content
}

func TestUploadSequences(t *testing.T) {
	// runLater runs action after delay, while the test continues.
	var pending *sync.WaitGroup
	runLater := func(delay time.Duration, action func()) { pending.Go(func() { time.Sleep(delay); action() }) }
	for name, testCase := range map[string]struct {
		upload func(first, second testServer, cluster *fakeCluster)
		// expected lists the saved bodies, with | for each discontinuity.
		expected string
	}{
		"retry of the latest file": {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a0 a1 a1 a1 a1 a1 a2") }, "a0 a1 a2"},
		"lost file":                {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a0 a2 a3") }, "a0 | a2 a3"},
		"late file":                {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a0 a2 a1 a3") }, "a0 | a2 a3"},
		"restart":                  {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a0 a1 b0 b1 b2") }, "a0 a1 | b0 b1 b2"},
		"restart after one file":   {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a0 b0 b1") }, "a0 | b0 b1"},
		"restart with equal bytes": {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a0 a1"); s.streamSegments("a0 a1") }, "a0 a1 | a0 a1"},
		"restart at a high number": {func(s, _ testServer, _ *fakeCluster) { s.putSegments("a100 a101 b900 b901") }, "a100 a101 | b900 b901"},
		"failover":                 {func(s, other testServer, _ *fakeCluster) { s.putSegments("a0 a1"); other.putSegments("a1 a2 a3") }, "a0 a1 a2 a3"},
		"restart at another server": {func(s, other testServer, _ *fakeCluster) {
			s.putSegments("a0 a1")
			other.streamSegments("a0 a1")
			s.putSegments("a2")
		}, "a0 a1 | a0 a1 a2"},
		"first file repeated at another server": {func(s, other testServer, _ *fakeCluster) {
			s.putSegments("a0")
			other.putSegments("a0 a1")
		}, "a0 a1"},
		"first file at two servers at once": {func(s, other testServer, cluster *fakeCluster) {
			cluster.recordDelay = 100 * time.Millisecond
			runLater(time.Millisecond, func() { other.putSegments("a0") })
			s.putSegments("a0")
			time.Sleep(2 * time.Second)
			s.putSegments("a1")
		}, "a0 a1"},
		"restart at two servers at once": {func(s, other testServer, cluster *fakeCluster) {
			s.putSegments("a0")
			other.putSegments("a1")
			s.putSegments("a2")
			cluster.recordDelay = 100 * time.Millisecond
			runLater(250*time.Millisecond, func() { other.putSegments("b0") })
			s.putSegments("b0")
			time.Sleep(2 * time.Second)
			s.putSegments("b1")
		}, "a0 a1 a2 | b0 b1"},
		"paused server repeats a file": {func(s, other testServer, _ *fakeCluster) {
			s.putSegments("a0")
			other.putSegments("a1 a2 a3")
			s.putSegments("a1 a2")
			other.putSegments("a4")
		}, "a0 a1 a2 a3 a4"},
		"out of order": {func(s, _ testServer, _ *fakeCluster) {
			s.putSegments("a0")
			for position, body := range []string{"a4", "a2", "a3", "a1"} {
				runLater(time.Duration(position)*400*time.Millisecond, func() { s.putSegments(body) })
			}
		}, "a0 a1 a2 a3 a4"},
		"slow body": {func(s, _ testServer, _ *fakeCluster) {
			s.putSegments("a0")
			reader, writer := io.Pipe()
			runLater(time.Second, func() { s.putSegments("a2") })
			runLater(6*time.Second, func() { _, _ = io.WriteString(writer, "a1"); _ = writer.Close() })
			s.sendRequest(http.MethodPut, "/ingest/show/key/index1.ts", reader)
		}, "a0 a1 a2"},
		"unknown outcomes": {func(s, _ testServer, cluster *fakeCluster) {
			cluster.lostResponseCount = 3
			s.putSegments("a0 a1")
		}, "a0 a1"},
		"interrupted broadcast": {func(s, _ testServer, cluster *fakeCluster) {
			s.putSegments("a0")
			cluster.interruptedID, cluster.broadcastID, cluster.epoch = cluster.broadcastID, "", cluster.epoch+1
			s.putSegments("a1 a2 a3")
		}, "a0 | a2 a3"},
		"end before the last file": {func(s, _ testServer, cluster *fakeCluster) {
			s.putSegments("a0")
			runLater(time.Second, func() { s.putSegments("a1") })
			s.putFile("index.m3u8", formatEndedPlaylist(1))
		}, "a0 a1 end"},
		"end at another server": {func(s, other testServer, _ *fakeCluster) {
			s.putSegments("a0")
			other.putFile("index.m3u8", formatEndedPlaylist(0))
			s.putSegments("a1")
		}, "a0 | a1"},
		"broadcast of another client": {func(s, _ testServer, cluster *fakeCluster) {
			cluster.broadcastID, cluster.busyUntil = "other", time.Now().Add(time.Hour)
			s.putSegments("a0")
			s.putFile("index.m3u8", formatEndedPlaylist(0))
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := &fakeCluster{}
				pending = new(sync.WaitGroup)
				testCase.upload(newTestServer(cluster), newTestServer(cluster), cluster)
				pending.Wait()
				if actual := cluster.describeSaved(); actual != testCase.expected {
					t.Errorf("saved %q, expected %q", actual, testCase.expected)
				}
			})
		})
	}
}

func TestFragmentsGetTheInitializationOfTheirRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		first, second := newTestServer(cluster), newTestServer(cluster)
		oldSection, newSection, fragment := formatBox("moov", "old"), formatBox("moov", "new"), formatBox("moof", "")
		if status := first.putFile("index0.m4s", fragment); status != http.StatusBadRequest {
			t.Errorf("status without an initialization section = %d, expected 400", status)
		}
		first.putFile("init.mp4", oldSection)
		first.putFile("index0.m4s", fragment)
		second.putFile("index1.m4s", fragment) // It reads the section from the window.

		// After a restart, the first fragment overtakes the new section.
		time.AfterFunc(time.Second, func() { second.putFile("init.mp4", newSection) })
		second.putFile("index0.m4s", fragment)
		second.putFile("index1.m4s", fragment)
		first.putFile("index2.m4s", fragment) // It must not use the section that it remembers.

		oldSegment, newSegment := oldSection+fragment, newSection+fragment
		expected := strings.Join([]string{oldSegment, oldSegment, "|", newSegment, newSegment, newSegment}, " ")
		if actual := cluster.describeSaved(); actual != expected || cluster.saved[0].ContentType != media.ContentTypeMP4 {
			t.Errorf("saved %q, expected %q as video/mp4", actual, expected)
		}
	})
}

func TestDurationAndContinuityComeFromTheMedia(t *testing.T) {
	var bodies []string
	_ = demo.GenerateSegments(func(segment media.Segment) error {
		if bodies = append(bodies, string(segment.Body)); len(bodies) == 2 {
			return io.EOF
		}
		return nil
	})
	cluster := &fakeCluster{}
	server := newTestServer(cluster)
	server.putFile("index.m3u8", strings.TrimSuffix(formatEndedPlaylist(99), "#EXT-X-ENDLIST\n"))
	for index, body := range []string{bodies[0], bodies[1], bodies[0], "opaque"} {
		server.putFile(fmt.Sprintf("index%d.ts", index), body)
	}
	var actual []string
	for _, saved := range cluster.saved {
		actual = append(actual, fmt.Sprint(saved.Duration, saved.Discontinuity))
	}
	if expected := []string{"2s false", "2s false", "2s true", "4s false"}; !slices.Equal(actual, expected) {
		t.Errorf("durations and discontinuities = %q, expected %q", actual, expected)
	}
}

func TestBadRequestsChangeNothing(t *testing.T) {
	cluster := &fakeCluster{}
	server := newTestServer(cluster)
	for _, testCase := range []struct {
		method, path string
		body         io.Reader
		expected     int
	}{
		{"PUT", "/ingest/show/wrong/index0.ts", strings.NewReader("a"), 401},
		{"PUT", "/ingest/bad!/key/index0.ts", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/index.ts", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/index0.vtt", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/index0.m4s", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/index0.ts", strings.NewReader(""), 400},
		{"PUT", "/ingest/show/key/index0.ts", io.MultiReader(strings.NewReader("a"), iotest.ErrReader(io.ErrUnexpectedEOF)), 400},
		{"PUT", "/ingest/show/key/index0.ts", bytes.NewReader(make([]byte, 1<<20+1)), 413},
		{"PUT", "/ingest/show/key/index.m3u8", strings.NewReader("text"), 400},
		{"GET", "/ingest/show/key/index.m3u8", nil, 405},
		{"DELETE", "/ingest/show/key/index0.ts", nil, 204},
	} {
		if actual := server.sendRequest(testCase.method, testCase.path, testCase.body); actual != testCase.expected {
			t.Errorf("%s %s = %d, expected %d", testCase.method, testCase.path, actual, testCase.expected)
		}
	}
	if len(cluster.saved) != 0 {
		t.Errorf("saved %q, expected nothing", cluster.describeSaved())
	}
}

func TestStateIsBoundedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(&fakeCluster{})
		go server.Run(t.Context()) //nolint:errcheck // Run returns nil.
		for index := range maxTicketCount {
			go server.putSegments(fmt.Sprintf("a%d", index+1))
		}
		synctest.Wait()
		if status := server.putFile("index99.ts", "a"); status != http.StatusTooManyRequests {
			t.Errorf("status = %d, expected 429", status)
		}
		time.Sleep(2 * encoderIdleTimeout)
		synctest.Wait()
		if len(server.encoders) != 0 {
			t.Errorf("%d encoders remain, expected 0", len(server.encoders))
		}
	})
}

func FuzzFile(f *testing.F) {
	f.Add("index7.ts", "opaque")
	f.Add("index.m3u8", formatEndedPlaylist(3))
	f.Add("init.mp4", formatBox("ftyp", "")+formatBox("moov", ""))
	f.Add("99999999999999999999.m4s", formatBox("moov", "")+formatBox("moof", ""))
	f.Fuzz(func(t *testing.T, name, body string) {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{}
			status := newTestServer(cluster).putFile(url.PathEscape(name), body)
			if isSaved := len(cluster.saved) == 1 && string(cluster.saved[0].Body) == body; isSaved != (status == http.StatusCreated) || status >= 500 {
				t.Errorf("status %d with %d saved segments", status, len(cluster.saved))
			}
		})
	})
}
