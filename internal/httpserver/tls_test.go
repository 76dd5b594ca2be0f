package httpserver

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/httpserver/tlsrecord"
)

// startContentServer serves as many bytes of content as the path says.
func startContentServer(t *testing.T, scheme string) (server *testServer, content []byte) {
	content = make([]byte, 1_500_001)
	rand.Read(content)
	return startServer(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
		size, _ := strconv.Atoi(request.URL.Path[1:])
		writer.Header().Set("Content-Length", request.URL.Path[1:])
		if err := WriteShared(writer, content[:size]); err != nil {
			t.Errorf("write %d bytes: %v", size, err)
		}
	}), content
}

func TestTLSBodiesArriveIntact(t *testing.T) {
	for name, version := range map[string]uint16{"TLS 1.2": tls.VersionTLS12, "TLS 1.3": tls.VersionTLS13} {
		server, content := startContentServer(t, "https")
		transport := server.client.Transport.(*http.Transport)
		transport.TLSClientConfig.MaxVersion = version
		transport.TLSClientConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		for _, expectsResume := range []bool{false, true} {
			for _, size := range []int{len(content), 0, 1, tlsrecord.FullPayloadSize, batchSize, batchSize + 4096, len(content)} {
				server.listener.writeCount.Store(0)
				response, actual := server.fetchBody(t, "/"+strconv.Itoa(size))
				if !bytes.Equal(actual, content[:size]) || response.TLS.DidResume != expectsResume {
					t.Fatalf("%s: got %d of %d bytes or other bytes; resumed = %v", name, len(actual), size, response.TLS.DidResume)
				}
			}
			if actual := server.listener.writeCount.Load(); actual > 10 {
				t.Errorf("%s: 92 records took %d writes, expected at most 10", name, actual)
			}
			transport.CloseIdleConnections()
		}
	}
}

// TestNoRecordOfCryptoTLSFollowsTakeover guards against nonce reuse: the alert that crypto/tls
// encrypts in reply to a corrupt record must not reach the client.
func TestNoRecordOfCryptoTLSFollowsTakeover(t *testing.T) {
	if !tlsrecord.IsSupported() {
		t.Skip("the CPU lacks AVX-512 with VAES and VPCLMULQDQ")
	}
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	socketListener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener := newTLSListener(socketListener, &tls.Config{Certificates: certified.TLS.Certificates})
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			_, _ = io.Copy(accepted, accepted)
		}
	}()
	client, err := tls.Dial("tcp", listener.Addr().String(), certified.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for range 3 {
		_, writeErr := client.Write([]byte("x"))
		if _, err := client.Read(make([]byte, 1)); err != nil || writeErr != nil {
			t.Fatal(err, writeErr)
		}
	}
	if _, err := client.NetConn().Write(append([]byte{23, 3, 3, 0, 20}, make([]byte, 20)...)); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("read after a corrupt record = %v, expected only the closing alert", err)
	}
}

// TestOpenSSLClient checks another implementation, its key update requests and other ciphers.
func TestOpenSSLClient(t *testing.T) {
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip("openssl is not installed")
	}
	server, content := startContentServer(t, "https")
	for _, suite := range []string{"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"} {
		messagePath := t.TempDir() + "/messages"
		command := exec.CommandContext(t.Context(), "openssl", "s_client", "-quiet", "-no_ign_eof", "-msg", "-msgfile", messagePath,
			"-ciphersuites", suite, "-connect", server.listener.Addr().String())
		input, _ := command.StdinPipe()
		output, _ := command.StdoutPipe()
		diagnostics, _ := command.StderrPipe()
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		responses, diagnosticLines := bufio.NewReader(output), bufio.NewScanner(diagnostics)
		for index := range 3 {
			if index > 0 {
				fmt.Fprintln(input, "K") // The command for a key update that requests one in return.
				for diagnosticLines.Scan() && diagnosticLines.Text() != "KEYUPDATE" {
				}
			}
			fmt.Fprintf(input, "GET /%d HTTP/1.1\r\nHost: test\r\n\r\n", len(content))
			response, err := http.ReadResponse(responses, nil)
			if err != nil {
				t.Fatalf("%s, request %d: %v", suite, index, err)
			}
			if actual, err := io.ReadAll(response.Body); !bytes.Equal(actual, content) {
				t.Fatalf("%s, request %d: got %d bytes or other bytes: %v", suite, index, len(actual), err)
			}
		}
		input.Close()
		if err := command.Wait(); err != nil {
			t.Fatal(err)
		}
		messages, err := os.ReadFile(messagePath)
		if count := strings.Count(string(messages), "<<< TLS 1.3, Handshake [length 0005], KeyUpdate"); count != 2 {
			t.Errorf("%s: the server sent %d key updates, expected 2 (%v)", suite, count, err)
		}
	}
}
