package delivery

import (
	"net/http"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/api"
)

// After no-capacity a viewer stays at its server, although others may have room.
func TestFullServerClaimsNoCapacityOnlyAfterADirectoryNodeHasAnswered(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		f.joinViewers("a", 88)
		for isRouterSilent, expected := range map[bool]api.ProblemType{false: api.ProblemNoCapacity, true: api.ProblemUnavailable} {
			f.isRouterSilent.Store(isRouterSilent)
			if actual := f.expectStatus("http://a/v1/streams/"+testStream+"/live", http.StatusServiceUnavailable).Body.String(); !strings.Contains(actual, string(expected)) {
				t.Errorf("refusal with isRouterSilent %t = %s, expected %s", isRouterSilent, actual, expected)
			}
		}
	})
}
