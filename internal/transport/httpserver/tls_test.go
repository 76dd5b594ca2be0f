package httpserver

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"testing"

	"bitlark.example/bitlark/internal/transport/tlsbatch"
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
			for _, size := range []int{len(content), 0, 1, tlsbatch.MaxRecordSize, tlsbatch.BatchSize, tlsbatch.BatchSize + 4096, len(content)} {
				server.listener.writeCount.Store(0)
				response, actual := server.fetchBody(t, "/"+strconv.Itoa(size))
				if !bytes.Equal(actual, content[:size]) || response.TLS.DidResume != expectsResume {
					t.Fatalf("%s: received %d of %d bytes or other bytes; resumed = %v", name, len(actual), size, response.TLS.DidResume)
				}
			}
			if actual := server.listener.writeCount.Load(); actual > 10 {
				t.Errorf("%s: 92 records took %d writes, expected at most 10", name, actual)
			}
			transport.CloseIdleConnections()
		}
	}
}

func TestFirstBodyOfAConnectionHasSmallRecords(t *testing.T) {
	server, _ := startContentServer(t, "https")
	buffer := make([]byte, tlsbatch.BatchSize)
	// Responses without a body do not end the small records.
	for range 20 {
		server.fetchBody(t, "/0")
	}
	for _, expected := range []int{initialRecordSize, tlsbatch.MaxRecordSize} {
		response, _ := server.fetchBody(t, "/0")
		response.Request.URL.Path = "/100000"
		response, err := server.client.Do(response.Request)
		if err != nil {
			t.Fatal(err)
		}
		maxLength := 0 // One read returns at most one record.
		for length := 0; err == nil; maxLength = max(maxLength, length) {
			length, err = response.Body.Read(buffer)
		}
		if response.Body.Close(); maxLength != expected {
			t.Errorf("the longest read has %d bytes, expected %d", maxLength, expected)
		}
	}
}

type recordingConn struct {
	net.Conn
	writes [][]byte
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, data)
	return len(data), nil
}

func TestOnlyTheFirstFlightIsSentInShortPackets(t *testing.T) {
	socket, flight := new(recordingConn), make([]byte, 2*maxHandshakePacketSize+1)
	rand.Read(flight)
	transport := &ciphertextConn{Conn: socket}
	for _, expectedCount := range []int{3, 1} {
		socket.writes = nil
		if length, err := transport.Write(flight); length != len(flight) || err != nil || len(socket.writes) != expectedCount || !bytes.Equal(bytes.Join(socket.writes, nil), flight) {
			t.Errorf("Write = %d, %v in %d writes, expected all %d bytes in %d", length, err, len(socket.writes), len(flight), expectedCount)
		}
	}
}
