package history

import (
	"net/http"
	"testing"

	"bitlark.example/bitlark/internal/knownissue"
)

func TestRetryDoesNotHideADelayedSave(t *testing.T) {
	recorder := NewRecorder(Options{})
	script := scenario{publisher: recorder}
	script.publishSegments(1)
	recorder.RecordUpload(Upload{
		Timing: Timing{SentAt: getTime(4), FinishedAt: getTime(7)}, Stream: testStream, BroadcastID: "first", Index: 1, Status: http.StatusServiceUnavailable,
	})
	script.acknowledgeUpload(7.3, "first", 1, 2)
	checker := NewChecker()
	mergeRecorder(t, checker, recorder, nil)
	result := checker.CheckPromises(CheckOptions{})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if result.ViolationCounts[ClauseSaveDelayed] != 1 {
			t.Errorf("violations of a save after 3.3 s = %v, expected one of %s", result.ViolationCounts, ClauseSaveDelayed)
		}
	})
}
