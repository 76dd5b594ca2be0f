package labtls

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The test checks lower bounds only, which a busy machine cannot break.
func TestEncryptedBodiesAreChargedAtFullSizeInBothDirections(t *testing.T) {
	const fullBytes, transferTime = 1_500_000, 120 * time.Millisecond
	var identities [2]*Identity
	var emulators [2]*linksim.Emulator
	for index, self := range []linksim.Endpoint{{Kind: linksim.KindServer}, {Kind: linksim.KindClient, RateBps: linksim.ReferenceRateBps}} {
		var err error
		identities[index], err = DeriveIdentity("secret that two hosts share")
		requireNoError(t, err)
		emulators[index], err = linksim.New(linksim.Options{RoundTrips: [][]time.Duration{{0}}, Self: self})
		requireNoError(t, err)
	}
	listener, err := emulators[0].Listen("127.0.0.1:0")
	requireNoError(t, err)
	echoBody := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body)
	})
	served := make(chan error)
	go func() {
		served <- httpserver.Serve(t.Context(), listener, echoBody, httpserver.Options{
			TLSConfig: &tls.Config{Certificates: []tls.Certificate{identities[0].Certificate}}, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { requireNoError(t, <-served) })
	transport := wire.NewPooledTransport(WrapDialer(emulators[1].Dial, identities[1]))
	defer transport.CloseIdleConnections()

	for index, realBytes := range []int{1500, 300_000} {
		body := linksim.GenerateBody(linksim.BodySpec{Bytes: realBytes, FullBytes: fullBytes})
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "https://"+listener.Addr().String(), bytes.NewReader(body))
		requireNoError(t, err)
		startedAt := time.Now()
		response, err := transport.RoundTrip(request)
		requireNoError(t, err)
		actual, err := io.ReadAll(response.Body)
		response.Body.Close()
		if elapsed := time.Since(startedAt); err != nil || !bytes.Equal(actual, body) || elapsed < 2*transferTime {
			t.Errorf("echo of %d bytes returned %d bytes and error %v after %v, expected at least %v", realBytes, len(actual), err, elapsed, 2*transferTime)
		}
		downloaded, uploaded := emulators[0].GetTraffic()[linksim.KindClient], emulators[1].GetTraffic()[linksim.KindServer]
		if expected := int64(index+1) * fullBytes; downloaded.PayloadBytes != expected || uploaded.PayloadBytes != expected {
			t.Errorf("traffic is %+v down and %+v up, expected %d payload bytes each", downloaded, uploaded, expected)
		}
	}
}

func TestCacheOfVerifiedChainsAcceptsNoOtherCertificate(t *testing.T) {
	own, err := DeriveIdentity("secret of this run")
	requireNoError(t, err)
	foreign, err := DeriveIdentity("secret of another run")
	requireNoError(t, err)
	for _, presented := range []*Identity{own, foreign, own, foreign} {
		err := own.loadConfig.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{presented.Certificate.Leaf}})
		if (err == nil) != (presented == own) {
			t.Errorf("verification = %v, expected success only for the run's own certificate", err)
		}
	}
}
