package hlsupload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

var errOutage = errors.New("the fake is unreachable")

// fakeCluster saves every upload with the key "key". The tests with real owners are in package ingest.
type fakeCluster struct {
	Ingest
	etcdReturnsAt time.Time

	mu     sync.Mutex
	bodies []string
	record metadata.EncoderRecord
}

func (f *fakeCluster) UploadSegment(_ context.Context, upload ingest.Upload) (ingest.Result, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bodies = append(f.bodies, string(upload.Body))
	return ingest.Result{Number: uint64(len(f.bodies)), Created: true}, nil
}

func (*fakeCluster) ConfirmKey(context.Context, string, string) bool { return false }

func (*fakeCluster) EndRun(context.Context, string, string, ownership.RunFile, uint64) error {
	return nil
}

func (*fakeCluster) ListRenditionUploads(context.Context, string, string) ([]metadata.EntryHeader, error) {
	return nil, nil
}

func (f *fakeCluster) VerifyKey(_ context.Context, _, key string) error {
	if key != "key" {
		return metadata.ErrInvalidKey
	} else if time.Now().Before(f.etcdReturnsAt) {
		return errOutage
	}
	return nil
}

func (f *fakeCluster) GetEncoder(ctx context.Context, stream string) (metadata.EncoderRecord, error) {
	return f.SwapEncoder(ctx, stream, metadata.EncoderRecord{Revision: -1})
}

func (f *fakeCluster) SwapEncoder(_ context.Context, _ string, record metadata.EncoderRecord) (metadata.EncoderRecord, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if record.Revision == f.record.Revision {
		f.record = record
		f.record.Revision, f.record.StoredAt = record.Revision+1, time.Now()
	}
	return f.record, nil
}

func (f *fakeCluster) describeSaved() string { return strings.Join(f.bodies, " ") }

// testServer is one server's Service in front of a fakeCluster.
type testServer struct {
	*Service
	mux *access.Mux
}

func newTestServer(cluster *fakeCluster) testServer {
	server := testServer{mux: accesstest.NewMux(), Service: New(Options{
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
	return s.sendRequest(http.MethodPut, "/ingest/show/key/1/"+name, strings.NewReader(body))
}

func formatEndedPlaylist(lastIndex int) string {
	return fmt.Sprintf("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n#EXTINF:4.0,\nindex%d.ts\n#EXT-X-ENDLIST\n", lastIndex)
}

func formatBox(boxType, content string) string {
	return string([]byte{0, 0, 0, byte(8 + len(content))}) + boxType + content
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
		{"PUT", "/ingest/bad!/key/1/index0.ts", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/1/index.ts", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/1/index0.vtt", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/1/index0.m4s", strings.NewReader("a"), 400},
		{"PUT", "/ingest/show/key/1/index0.ts", strings.NewReader(""), 400},
		{"PUT", "/ingest/show/key/1/index0.ts", io.MultiReader(strings.NewReader("a"), iotest.ErrReader(io.ErrUnexpectedEOF)), 400},
		{"PUT", "/ingest/show/key/1/index0.ts", bytes.NewReader(make([]byte, 1<<20+1)), 413},
		{"PUT", "/ingest/show/key/1/index.m3u8", strings.NewReader("text"), 400},
		{"GET", "/ingest/show/key/1/index.m3u8", nil, 405},
		{"DELETE", "/ingest/show/key/1/index0.ts", nil, 204},
	} {
		if actual := server.sendRequest(testCase.method, testCase.path, testCase.body); actual != testCase.expected {
			t.Errorf("%s %s = %d, expected %d", testCase.method, testCase.path, actual, testCase.expected)
		}
	}
	if len(cluster.bodies) != 0 {
		t.Errorf("saved %q, expected nothing", cluster.describeSaved())
	}
}

func TestStateIsBoundedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(&fakeCluster{})
		go server.Run(t.Context()) //nolint:errcheck // Run returns nil.
		for index := range maxTicketCount {
			go server.putFile(fmt.Sprintf("index%d.ts", index+1), "a")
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
			if isSaved := len(cluster.bodies) == 1 && cluster.bodies[0] == body; isSaved != (status == http.StatusCreated) || status >= 500 {
				t.Errorf("status %d with %d saved segments", status, len(cluster.bodies))
			}
		})
	})
}

func TestRunningEncoderRenewsItsRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		for index := range 30 {
			server.putFile(fmt.Sprintf("index%d.ts", index), "a")
			time.Sleep(time.Hour)
		}
		if cluster.record.Revision != 4 { // Two writes start the run.
			t.Errorf("the record was written %d times in 30 hours, expected 4", cluster.record.Revision)
		}
	})
}

func TestRunningEncoderStoresItsRecordAgainAfterARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, initSection := &fakeCluster{}, formatBox("moov", "A")
		server := newTestServer(cluster)
		server.putFile("init.mp4", initSection)
		server.putFile("index0.m4s", formatBox("moof", "0"))
		cluster.record = metadata.EncoderRecord{}
		var latest atomic.Pointer[Service]
		latest.Store(server.Service)
		inheritProcessState(&latest)
		server.putFile("index1.m4s", formatBox("moof", "1"))
		synctest.Wait()
		if actual := string(cluster.record.GetInitSection("init.mp4")); actual != initSection {
			t.Errorf("the stored section is %q, expected %q", actual, initSection)
		}
	})
}

func TestFewRequestsWaitForTheCheckOfAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(&fakeCluster{etcdReturnsAt: time.Now().Add(time.Hour)})
		var requests sync.WaitGroup
		for range maxKeyWaiterCount {
			requests.Go(func() { server.putFile("index0.ts", "a") })
		}
		synctest.Wait()
		startedAt := time.Now()
		if status := server.putFile("index0.ts", "a"); status != http.StatusServiceUnavailable || time.Since(startedAt) > 0 {
			t.Errorf("status = %d after %v, expected 503 at once", status, time.Since(startedAt))
		}
		requests.Wait()
		server.WaitForFiles(t.Context())
	})
}

func TestInitSectionsOfOneKeyCauseFewWritesToEtcd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server, startedAt := newTestServer(cluster), time.Now()
		for index := range 500 {
			server.sendRequest(http.MethodPut, fmt.Sprintf("/ingest/show/key/%d/init.mp4", index+1), strings.NewReader(formatBox("moov", fmt.Sprint(index))))
		}
		if limit := (recordBurstBytes + int64(time.Since(startedAt).Seconds()+1)*recordBytesPerSecond) / minRecordBytes; cluster.record.Revision > limit {
			t.Errorf("%d writes in %v, expected at most %d", cluster.record.Revision, time.Since(startedAt), limit)
		}
	})
}
