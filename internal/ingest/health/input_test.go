package health

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

func TestHealthHasTheLatestInputWarningUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trackers []*Tracker
		for _, value := range []string{"older", "audio%0Ais+lost"} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil)
			request.SetPathValue("stream", "show")
			request.Header.Set(api.HeaderInputWarning, value)
			trackers = append(trackers, NewTracker("node", slog.New(slog.DiscardHandler)))
			trackers[len(trackers)-1].RecordInputWarning(request)
			time.Sleep(time.Second)
		}
		merged, selection := make(Reports), Selection{IncludesTroubled: true}
		for _, index := range []int{0, 1, 0} {
			merged.MergeReports(trackers[index].ListReports(selection))
		}
		if actual, expected := merged["show"].Media.Warnings, []string{"input: audio is lost"}; !slices.Equal(actual, expected) {
			t.Errorf("warnings = %q, expected %q", actual, expected)
		}
		time.Sleep(segment.WindowDuration)
		if reports := trackers[1].ListReports(selection); len(reports) != 0 {
			t.Errorf("reports = %v, expected none", reports)
		}
	})
}
