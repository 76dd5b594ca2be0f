package node

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/playback/web"
)

const documentCapacityBps = 50e6

func newPageMux(wrapHandler func(string, http.Handler) http.Handler) *access.Mux {
	mux := access.NewMux(access.Options{WrapHandler: wrapHandler})
	web.RegisterRoutes(mux, cluster.Member{Role: cluster.RoleServer}, cluster.NewRoster(nil))
	return mux
}

func getDocument(handler http.Handler, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func TestIdleServerSendsThePageAndItsScriptsWithoutDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced, plain := newPageMux(newDocumentPacer(egress.New(egress.Options{CapacityBps: documentCapacityBps}))), newPageMux(nil)
		time.Sleep(2 * time.Second)
		startedAt := time.Now()
		for _, path := range []string{"/watch/show", "/assets/watch.bundle.js", "/assets/hlsjs/hls.min.js", "/assets/watch.css", "/assets/absent"} {
			if actual, expected := getDocument(paced, path), getDocument(plain, path); actual.Code != expected.Code ||
				!bytes.Equal(actual.Body.Bytes(), expected.Body.Bytes()) {
				t.Errorf("GET %s = %d with %d bytes, expected %d with %d", path, actual.Code, actual.Body.Len(), expected.Code, expected.Body.Len())
			}
		}
		if elapsed := time.Since(startedAt); elapsed != 0 {
			t.Errorf("the responses have waited for %v, expected 0", elapsed)
		}
	})
}

func TestDocumentsGetOnlyTheLinkTimeThatViewersLeave(t *testing.T) {
	const bodySize, requestCount = 500_000, 400
	body := make([]byte, bodySize)
	for _, pattern := range []string{"GET /watch/{stream}", "GET /assets/{file}", api.RouteListSegments, api.RouteClip} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := egress.New(egress.Options{CapacityBps: documentCapacityBps})
			handler := newDocumentPacer(scheduler)(pattern, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(body) }))
			var requests sync.WaitGroup
			var sentCount, refusedCount atomic.Int64
			startedAt := time.Now()
			for range requestCount {
				requests.Go(func() {
					if response := getDocument(handler, "/"); response.Code == http.StatusServiceUnavailable {
						refusedCount.Add(1)
					} else if response.Body.Len() == bodySize {
						sentCount.Add(1)
					}
				})
			}
			synctest.Wait()
			if err := scheduler.AcquireGrant(t.Context(), egress.ClassLive, bodySize, startedAt.Add(time.Minute)); err != nil || time.Since(startedAt) > time.Second {
				t.Errorf("%s: a live delivery got %v after %v, expected a grant within 1 s", pattern, err, time.Since(startedAt))
			}
			if actual := scheduler.GetWindowBps(); actual != 0 {
				t.Errorf("%s: admission reserves %d bit/s, expected 0", pattern, actual)
			}
			requests.Wait()
			maxCount := int64((time.Since(startedAt).Seconds() + 1) * documentCapacityBps / 8 / bodySize)
			if sent, refused := sentCount.Load(), refusedCount.Load(); sent == 0 || sent > maxCount || sent+refused != requestCount {
				t.Errorf("%s: %d bodies and %d refusals, expected 1 to %d bodies and %d in all", pattern, sent, refused, maxCount, requestCount)
			}
		})
	}
}
