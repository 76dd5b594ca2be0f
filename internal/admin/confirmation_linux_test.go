package admin

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
	"bitlark.example/bitlark/internal/transport/rawsocket"
)

const (
	takedownRequest = "DELETE /v1/admin/streams/s HTTP/1.1\r\nHost: node\r\n\r\n"
	// net/http parses this request, and httpserver the one above.
	keyRequest = "POST /v1/admin/streams/s/key HTTP/1.1\r\nHost: node\r\nContent-Length: 0\r\n\r\n"
)

// delayedNode serves the calls of a commandCluster over TCP. Each waits for the test before its handler runs.
type delayedNode struct {
	*commandCluster
	address                   string
	arrived, resume, finished chan struct{}
}

func startDelayedNode(t *testing.T) *delayedNode {
	listener, err := rawsocket.ListenTCP("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &delayedNode{newCommandCluster(t), listener.Addr().String(), make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		n.arrived <- struct{}{}
		<-n.resume
		ConfirmCallers(n.public).ServeHTTP(writer, request)
		n.finished <- struct{}{}
	})
	peertest.StartService(t, func(ctx context.Context) error {
		return httpserver.Serve(ctx, listener, handler, httpserver.Options{Logger: slog.New(slog.DiscardHandler)})
	})
	return n
}

func (n *delayedNode) sendRequest(t *testing.T, connection net.Conn, request string) {
	if _, err := connection.Write([]byte(request)); err != nil {
		t.Fatal(err)
	}
	<-n.arrived
}

func (n *delayedNode) runHandler() {
	n.resume <- struct{}{}
	<-n.finished
}

func (n *delayedNode) dialNode(t *testing.T) *net.TCPConn {
	connection, err := net.Dial("tcp", n.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection.(*net.TCPConn)
}

// checkLaterKey delivers request after abandonCall and a later rotation, and returns whether that key is still valid.
func (n *delayedNode) checkLaterKey(t *testing.T, request string, abandonCall func(*net.TCPConn)) error {
	connection := n.dialNode(t)
	n.sendRequest(t, connection, request)
	key, err := n.admin.RotateKey(t.Context(), "s")
	if err != nil {
		t.Fatal(err)
	}
	abandonCall(connection)
	n.runHandler()
	if err := n.metadata.LoadKey(t.Context(), "s"); err != nil {
		t.Fatal(err)
	}
	return n.metadata.VerifyKey(t.Context(), "s", key)
}

// dropIncomingPackets makes connection as silent as a closed one whose FIN is still on its way.
func dropIncomingPackets(t *testing.T, connection *net.TCPConn) {
	rawSocket, err := connection.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER,
			&unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
	})
	if err := errors.Join(controlErr, err); err != nil {
		t.Fatal(err)
	}
}

func TestLateCallWithoutAVersionDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	for name, abandonCall := range map[string]func(*testing.T, *net.TCPConn){
		"the client has closed":       func(_ *testing.T, connection *net.TCPConn) { connection.Close() },
		"the link delays the FIN":     dropIncomingPackets,
		"a proxy waits out the pause": func(*testing.T, *net.TCPConn) { time.Sleep(maxCallAge + 100*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startDelayedNode(t)
			for _, request := range []string{takedownRequest, keyRequest} {
				if err := n.checkLaterKey(t, request, func(connection *net.TCPConn) { abandonCall(t, connection) }); err != nil {
					t.Errorf("key of the later call after %.12q = %v, expected nil", request, err)
				}
			}
		})
	}
}

// A call without a version that a proxy has received late is the same input as a new call, which must apply.
func TestOnlyItsVersionKeepsACallBehindAProxyFromUndoingALaterOne(t *testing.T) {
	t.Parallel()
	n := startDelayedNode(t)
	for _, request := range []string{takedownRequest, keyRequest} {
		for _, expected := range []error{nil, metadata.ErrInvalidKey} {
			sentRequest := request
			if expected == nil {
				conflict, _ := errors.AsType[*api.Problem](n.metadata.DeleteRaid(api.WithCommand(t.Context(), api.Command{IfVersion: "unknown"}), "s"))
				sentRequest = strings.Replace(request, "Host:", api.HeaderIfVersion+": "+conflict.Version+"\r\nHost:", 1)
			}
			actual := n.checkLaterKey(t, sentRequest, func(proxy *net.TCPConn) {
				_, _ = proxy.Write([]byte("\r\n")) // It renews the request's age, which the rotation may have used up.
			})
			if !errors.Is(actual, expected) {
				t.Errorf("key of the later call after %q = %v, expected %v", sentRequest, actual, expected)
			}
		}
	}
}

func TestConfirmedCallsGetIntactResponsesOnOneConnection(t *testing.T) {
	t.Parallel()
	n := startDelayedNode(t)
	connection := n.dialNode(t)
	reader := bufio.NewReader(connection)
	for _, request := range []string{takedownRequest, takedownRequest, keyRequest, keyRequest} {
		n.sendRequest(t, connection, request)
		n.runHandler()
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if status := fmt.Sprint(response.Proto, " ", response.Status); !strings.HasPrefix(status, "HTTP/1.1 20") {
			t.Errorf("status of %.12q = %q, expected a success", request, status)
		}
	}
}
