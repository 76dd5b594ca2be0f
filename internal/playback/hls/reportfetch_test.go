package hls

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/api"
)

func TestRefusedSegmentIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, nil)
		var refusedNumbers []uint64
		f.service.options.ReportFetch = func(stream string, number uint64, result error) {
			if problem, found := errors.AsType[*api.Problem](result); found && problem.Type == api.ProblemNoCapacity && stream == "show" {
				refusedNumbers = append(refusedNumbers, number)
			}
		}
		f.sendGet(f.buildPath(1, "2.ts"))
		f.openErrors = slices.Repeat([]error{api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity, "full")}, 100)
		if f.sendGet(f.buildPath(1, "3.ts")); !slices.Equal(refusedNumbers, []uint64{3}) {
			t.Errorf("reported numbers = %v, expected [3]", refusedNumbers)
		}
	})
}
