package delivery

import (
	"net/http"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/placement"
)

func TestResumeMakesNoEntryLookupWithoutHeartbeats(t *testing.T) {
	for _, testCase := range []struct {
		contact       placement.Contact
		isResume      bool
		expectedCount int
	}{
		{placement.ContactIntact, true, 1},
		{placement.ContactNoHeartbeats, false, 1},
		{placement.ContactNoHeartbeats, true, 0},
	} {
		runScenario(t, func(t *testing.T, f *fixture) {
			f.contact.Store(uint32(testCase.contact))
			url := "http://a/v1/streams/" + testStream + "/live"
			if testCase.isResume {
				url = f.formatResumeURL("a", 1, "b")
			}
			f.expectStatus(strings.Replace(url, testStream, "stream-without-replica", 1), http.StatusNotFound)
			if routes := f.takeRoutes(); len(routes) != testCase.expectedCount {
				t.Errorf("%+v: lookups = %+v, expected %d", testCase, routes, testCase.expectedCount)
			}
		})
	}
}
