package etcdserver

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"net"
	"net/url"
	"time"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/recovery"
)

// statePreface asks a member that has never had a quorum for its recovery.MemberState, which follows as JSON over
// the cluster's TLS. Neither TLS nor HTTP/2 starts with it.
const statePreface = 0

// serveStateUntilReady accepts from listener, on which etcd serves only after its first quorum. It closes the connections of
// all other clients, which reconnect. That includes at most one after the quorum.
func (m *Member) serveStateUntilReady(listener net.Listener, state recovery.MemberState, identity *tls.Config) {
	for !notify.IsClosed(m.Server.ReadyNotify()) {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			_ = connection.SetDeadline(time.Now().Add(volumeCheckTimeout)) // A closed connection fails the read.
			var preface [1]byte
			if _, err := io.ReadFull(connection, preface[:]); err == nil && preface[0] == statePreface {
				_ = json.NewEncoder(tls.Server(connection, identity)).Encode(state) // The caller treats a failure as no answer.
			}
		}()
	}
}

// readStartingMember is the client of serveStateUntilReady.
func readStartingMember(
	ctx context.Context, clientURL string, identity *tls.Config, dial DialFunc,
) (state recovery.MemberState, err error) {
	address, err := url.Parse(clientURL)
	if err != nil {
		return state, err
	}
	connection, err := dial(ctx, address.Host)
	if err != nil {
		return state, err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := connection.Write([]byte{statePreface}); err != nil {
		return state, err
	}
	err = json.NewDecoder(tls.Client(connection, identity)).Decode(&state)
	return state, err
}
