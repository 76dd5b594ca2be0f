package result

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
)

func TestRunThatOmitsAFaultOrAHostFails(t *testing.T) {
	p := plantest.NewPlan(t, "at: 5s, type: kill, target: {role: server, count: 2}")
	outcome, err := mergeThroughFiles(t, Conditions{}, buildHostPart(t, p, 0, 7, time.Second))
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{"hit no node", "have no result"} {
		if failures := strings.Join(outcome.Details.Failures, "; "); !strings.Contains(failures, expected) {
			t.Errorf("failures = %q, expected %q", failures, expected)
		}
	}
}
