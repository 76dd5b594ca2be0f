package delivery

import (
	"io"
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

func TestSlotPinsItsConnectionUntilItsRemoval(t *testing.T) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, f *fixture) {
		f.saveShapedSegment()
		transport := f.startNetwork().newTransport(1, func() int64 { return 100 * shapedBitrateBps })
		defer transport.CloseIdleConnections()
		response, err := (&http.Client{Transport: transport}).Get(shapedJoinURL)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		_, _ = io.Copy(io.Discard, response.Body)
		admitted := f.servers["a"].slots.listSlots()[0]
		checkPins := func(expected bool) {
			t.Helper()
			admitted.applyUpdate(func(admitted *slot) {
				if actual := admitted.pins != (httpserver.ConnectionPins{}); actual != expected {
					t.Errorf("slot has pins = %v, expected %v", actual, expected)
				}
			})
		}
		checkPins(true)
		time.Sleep(2 * timeouts.SlotLease)
		checkPins(false)
	})
}
