package admin

import (
	"testing"

	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/ingest/health"
)

func TestSilentStreamStaysTroubledAtANewOwner(t *testing.T) {
	service := New(Options{Directory: fakeNode{}, Policies: new(accesstest.Policies)})
	troubled := service.listTroubledStreams(streamReport{roster: newFakeFleet(t, 1, 0).roster, Uploads: health.Reports{"silent": {OverdueOwner: "former-owner"}, "saving": {}}})
	if len(troubled) != 1 || troubled[0].Name != "silent" {
		t.Errorf("troubled streams = %+v, expected only the stream silent", troubled)
	}
}
