package directory_test

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
)

func TestFullServersStayInTheEntryList(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for id, server := range f.servers {
			if id != "east-server-1" {
				server.updateState(func() { server.freeBps = 0 })
			}
		}
		time.Sleep(2 * time.Second)
		f.checkEntryList("", "east-server-0=10 east-server-1=1010 west-server-0=10 west-server-1=10")
	})
}

// After a restart of the cluster, a viewer can wait in a server's handshake queue for longer than its token lasts.
func TestTokenOutlastsOnlyTheCongestionOfMostServers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(2 * token.Lifetime) // The outage that a node assumes at its start ends.
		signed := f.signer.SignToken(token.Claims{ViewerID: 1, Stream: "chess", Server: "west-server-0", ExpiresAt: time.Now().Add(token.Lifetime)})
		f.servers["east-server-0"].isCongested.Store(true)
		f.servers["east-server-1"].isCongested.Store(true)
		time.Sleep(3 * token.Lifetime)
		if _, err := f.signer.VerifyToken(signed, time.Now()); err != nil {
			t.Errorf("token during the congestion: %v", err)
		}
		f.servers["east-server-1"].isCongested.Store(false)
		time.Sleep(token.Lifetime + time.Second)
		if _, err := f.signer.VerifyToken(signed, time.Now()); err == nil {
			t.Errorf("token is valid %v after all but one server have recovered, expected it to have expired", token.Lifetime)
		}
	})
}
