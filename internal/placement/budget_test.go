package placement

import "testing"

func TestLastSlotIsOfferedAgainAfterAnUnusedRedirect(t *testing.T) {
	f := newFixture(t, 1, DefaultSettings())
	f.servers[0].slotCount = 1
	for index := range 3 {
		f.advanceTime(10 * PlanInterval)
		if actual, expected := f.lookUp(RouteRequest{}).Target, f.servers[0].id; actual != expected {
			t.Fatalf("target of join %d = %q, expected %q", index, actual, expected)
		}
	}
}
