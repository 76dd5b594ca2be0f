package access_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const livePath, media = "/v1/streams/show/live", "media bytes"

type testServer struct {
	*access.Guard
	policies accesstest.Policies
	hasEtcd  atomic.Bool
}

func runWithServer(t *testing.T, hasEtcd bool, test func(t *testing.T, s *testServer)) {
	synctest.Test(t, func(t *testing.T) {
		signer, err := token.NewSigner([][]byte{[]byte("secret")})
		if err != nil {
			t.Fatal(err)
		}
		s := new(testServer)
		s.hasEtcd.Store(hasEtcd)
		leases := access.NewLeases(&s.policies)
		s.Guard = &access.Guard{Self: "self", Policies: &s.policies, Leases: leases, Signer: signer}
		peertest.StartService(t, func(ctx context.Context) error {
			leases.RenewFromEtcd(ctx, s.confirmPolicy)
			return nil
		})
		s.Leases.WaitForFirstRenewal(t.Context())
		test(t, s)
	})
}

func (s *testServer) confirmPolicy(context.Context) error {
	if !s.hasEtcd.Load() {
		return errors.New("the fence awaits server-7")
	}
	return nil
}

func writeMedia(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Cache-Control", "public, immutable")
	_, _ = io.WriteString(writer, media)
}

func (s *testServer) expectStatus(t *testing.T, target string, handler http.HandlerFunc, expected int) *httptest.ResponseRecorder {
	t.Helper()
	mux, response := access.NewMux(access.Options{Viewers: s.Guard}), httptest.NewRecorder()
	mux.Handle(api.RouteLive, access.ClassViewer, handler)
	mux.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
	hasMedia := strings.Contains(response.Body.String(), media) || strings.Contains(response.Header().Get("Cache-Control"), "immutable")
	if response.Code != expected || hasMedia != (expected == http.StatusOK) {
		t.Fatalf("GET %s = %d %v %s, expected %d, and media only with 200", target, response.Code, response.Header(), response.Body, expected)
	}
	return response
}

func TestLeaseFromEtcdExpiresWithinTheFreshnessBound(t *testing.T) {
	runWithServer(t, true, func(t *testing.T, s *testServer) {
		for range 100 {
			s.expectStatus(t, livePath, writeMedia, http.StatusOK)
			time.Sleep(300 * time.Millisecond)
		}
		s.hasEtcd.Store(false)
		time.Sleep(timeouts.FreshnessBound)
		if response := s.expectStatus(t, livePath, writeMedia, http.StatusServiceUnavailable); !strings.Contains(response.Body.String(), "server-7") {
			t.Errorf("refusal = %s, expected the cause of the failed renewal", response.Body)
		}
		if response := s.expectStatus(t, livePath, writeMedia, http.StatusServiceUnavailable); !strings.Contains(response.Body.String(), `"general":true`) {
			t.Errorf("refusal = %s, expected a general one, after which a viewer keeps its connection", response.Body)
		}
	})
}

func TestNoKindOfWriteSucceedsWithoutALease(t *testing.T) {
	runWithServer(t, false, func(t *testing.T, s *testServer) {
		s.Leases.AddLease("other", access.Lease{IssuedAt: time.Now()})
		for _, begin := range []func(http.ResponseWriter){
			func(http.ResponseWriter) {},
			func(writer http.ResponseWriter) { writer.WriteHeader(http.StatusPartialContent) },
			func(writer http.ResponseWriter) { _ = http.NewResponseController(writer).Flush() },
		} {
			s.expectStatus(t, livePath, func(writer http.ResponseWriter, request *http.Request) {
				begin(writer)
				writeMedia(writer, request)
			}, http.StatusServiceUnavailable)
		}
	})
}

func TestRefusalOfAHeldRequestKeepsTheDeadlineOfItsHeaders(t *testing.T) {
	runWithServer(t, false, func(t *testing.T, s *testServer) {
		startedAt := time.Now()
		s.expectStatus(t, livePath, func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(timeouts.HoldTime)
			writer.WriteHeader(http.StatusNoContent)
		}, http.StatusServiceUnavailable)
		if delay := time.Since(startedAt); delay > timeouts.HeaderDeadline {
			t.Errorf("the refusal took %v, expected at most %v", delay, timeouts.HeaderDeadline)
		}
	})
}

func TestRedirectNeedsNoLease(t *testing.T) {
	runWithServer(t, false, func(t *testing.T, s *testServer) {
		startedAt := time.Now()
		s.expectStatus(t, livePath, http.RedirectHandler("http://other", http.StatusTemporaryRedirect).ServeHTTP, http.StatusTemporaryRedirect)
		if delay := time.Since(startedAt); delay != 0 {
			t.Errorf("the redirect took %v, expected no wait", delay)
		}
	})
}

func TestLeaseThatArrivesDuringARequestAppliesItsPolicy(t *testing.T) {
	signedPath := livePath + "?signature=" + signature.CreateSignature([]byte(accesstest.PlaybackSecret), "show", time.Now().Add(time.Hour))
	for _, test := range []struct {
		policy   access.Policy
		target   string
		expected int
	}{
		{access.Policy{}, livePath, http.StatusOK},
		{access.Policy{IsPrivate: true}, livePath, http.StatusForbidden},
		{access.Policy{IsPrivate: true}, signedPath, http.StatusOK},
		{access.Policy{TakedownEpoch: 2, TakenDownThrough: 9}, livePath, http.StatusServiceUnavailable},
	} {
		runWithServer(t, false, func(t *testing.T, s *testServer) {
			time.AfterFunc(timeouts.ProofInterval, func() { s.Leases.AddLease("show", access.Lease{IssuedAt: time.Now(), Policy: test.policy}) })
			s.expectStatus(t, test.target, writeMedia, test.expected)
		})
	}
}

func TestDelayedPublicLeaseDoesNotReplaceAPrivateOne(t *testing.T) {
	runWithServer(t, false, func(t *testing.T, s *testServer) {
		s.Leases.AddLease("show", access.Lease{IssuedAt: time.Now(), Policy: access.Policy{IsPrivate: true}})
		s.Leases.AddLease("show", access.Lease{IssuedAt: time.Now().Add(-time.Second)})
		s.expectStatus(t, livePath, writeMedia, http.StatusForbidden)
	})
}

func TestForbiddenNeedsACurrentPolicy(t *testing.T) {
	for _, isDirectory := range []bool{false, true} {
		runWithServer(t, true, func(t *testing.T, s *testServer) {
			if isDirectory {
				s.Guard = &access.Guard{Policies: &s.policies, HasCurrentPolicies: s.Leases.HasEtcdLease, Signer: s.Signer}
			}
			s.policies.AddPolicy("show", access.Policy{IsPrivate: true})
			s.expectStatus(t, livePath, writeMedia, http.StatusForbidden)
			s.hasEtcd.Store(false)
			time.Sleep(access.LeaseDuration)
			s.expectStatus(t, livePath, writeMedia, http.StatusServiceUnavailable)
			s.expectStatus(t, livePath+"?signature=1-00", writeMedia, http.StatusServiceUnavailable)
		})
	}
}

func TestRefusalRenewsTheTokenOnlyWithA503(t *testing.T) {
	for _, expected := range []int{http.StatusServiceUnavailable, http.StatusForbidden} {
		runWithServer(t, expected == http.StatusForbidden, func(t *testing.T, s *testServer) {
			s.policies.AddPolicy("show", access.Policy{IsPrivate: expected == http.StatusForbidden})
			claims := token.Claims{ViewerID: 1, Stream: "show", Server: "self"}
			claims.RenewExpiry(time.Now())
			header := s.expectStatus(t, livePath+"?token="+s.Signer.SignToken(claims), writeMedia, expected).Header()
			if hasLink := header.Get("Link") != ""; hasLink != (expected == http.StatusServiceUnavailable) || header.Get("Access-Control-Allow-Origin") != "*" {
				t.Errorf("headers of a %d = %v, expected CORS headers, and a Link only with a 503", expected, header)
			}
		})
	}
}

func TestCheckOfALeasedRequestDoesNotAllocate(t *testing.T) {
	for _, hasEtcd := range []bool{true, false} {
		runWithServer(t, hasEtcd, func(t *testing.T, s *testServer) {
			s.Leases.AddLease("show", access.Lease{IssuedAt: time.Now()})
			request, servedCount := httptest.NewRequest(http.MethodGet, livePath, nil), 0
			request.SetPathValue("stream", "show")
			next := http.HandlerFunc(func(http.ResponseWriter, *http.Request) { servedCount++ })
			if allocationCount := testing.AllocsPerRun(100, func() { s.ServeViewer(nil, request, next) }); allocationCount != 0 || servedCount == 0 {
				t.Errorf("with etcd = %t: %v allocations and %d served requests, expected none and some", hasEtcd, allocationCount, servedCount)
			}
		})
	}
}

func TestRouteNeedsAClassThatTheMuxCanCheck(t *testing.T) {
	for _, class := range []access.Class{0, access.ClassViewer} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("a Mux without a guard has accepted class %d, expected a panic", class)
				}
			}()
			access.NewMux(access.Options{}).HandleFunc(api.RouteLive, class, writeMedia)
		}()
	}
}

func TestResponseIsSentAtTheInstantOfItsLease(t *testing.T) {
	const leaseDelay = 7 * time.Millisecond
	runWithServer(t, false, func(t *testing.T, s *testServer) {
		startedAt := time.Now()
		time.AfterFunc(leaseDelay, func() { s.Leases.AddLease("show", access.Lease{IssuedAt: time.Now()}) })
		s.expectStatus(t, livePath, writeMedia, http.StatusOK)
		if actual := time.Since(startedAt); actual != leaseDelay {
			t.Errorf("the response with a lease of its stream took %v, expected %v", actual, leaseDelay)
		}
	})
	runWithServer(t, false, func(t *testing.T, s *testServer) {
		s.hasEtcd.Store(true)
		time.Sleep(1500*time.Millisecond - leaseDelay) // Until just before the next renewal.
		startedAt := time.Now()
		s.expectStatus(t, livePath, writeMedia, http.StatusOK)
		if actual := time.Since(startedAt); actual != leaseDelay {
			t.Errorf("the response with a lease from etcd took %v, expected %v", actual, leaseDelay)
		}
	})
}
