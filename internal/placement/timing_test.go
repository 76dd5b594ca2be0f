package placement

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"a server misses two reports before it gets no viewers":      {Shorter: 3 * ReportInterval, Longer: ReportTimeout},
		"a server gets no viewers before its replicas are forgotten": {Shorter: ReportTimeout, Longer: SessionTimeout},
		"a region misses a summary before it gets no viewers":        {Shorter: 2*SummaryInterval + timeouts.PathAllowance, Longer: SummaryTimeout},
	})
}
