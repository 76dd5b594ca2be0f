package delivery

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestPlayerKeepsItsSlotWhileItIsMadeToWait(t *testing.T) {
	for name, wait := range map[string]func(*testing.T, *Service, token.Claims){
		"blocked reload": func(t *testing.T, server *Service, claims token.Claims) {
			time.Sleep(timeouts.SlotLease - 100*time.Millisecond)
			server.BlockReload(t.Context(), httptest.NewRecorder(), claims, PlaylistPosition{MediaSequence: server.slots.getSlot(claims.ViewerID).audience.replica.GetSnapshot().GetNewest().Number + MaxReloadLead}, time.Now().Add(time.Minute), func(http.ResponseWriter, bool) {})
		},
		"long target duration": func(_ *testing.T, server *Service, claims token.Claims) {
			server.ExtendSlot(claims, 3*timeouts.SlotLease)
			time.Sleep(3*timeouts.SlotLease - time.Second)
		},
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			server := f.servers["a"].Service
			session, err := server.OpenSession(httptest.NewRequest(http.MethodGet, "/", nil), SessionRequest{Stream: testStream, Policy: playerPolicy})
			if err != nil {
				t.Fatal(err)
			}
			session.CommitSlot()
			session.Close()
			claims := token.Claims{ViewerID: session.slot.viewerID, Stream: testStream}
			if wait(t, server, claims); server.slots.getSlot(claims.ViewerID) == nil {
				t.Errorf("%s: the slot has expired", name)
			}
			if time.Sleep(timeouts.SlotLease + time.Second); server.slots.getSlot(claims.ViewerID) != nil {
				t.Errorf("%s: the slot of a player that has left remains", name)
			}
		})
	}
}
