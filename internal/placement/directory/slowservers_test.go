package directory_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

func TestOnlyServerBehindAQueueLearnsThatAndGetsNoRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		getForwardTarget := func() cluster.NodeID {
			response := f.sendRequest(http.MethodGet, "http://east-directory-0/v1/streams/chess/segments/1", "", "", http.StatusOK)
			return cluster.NodeID(strings.Fields(response.Body.String())[0])
		}
		time.Sleep(2 * time.Second)
		slow := f.servers[getForwardTarget()]
		slow.networkDelay.Store(int64(time.Second))
		time.Sleep(4 * time.Second)
		if actual := slow.GetSlowServers().ListIDs(); !slices.Equal(actual, []cluster.NodeID{slow.id}) {
			t.Fatalf("slow servers = %v, expected %s", actual, slow.id)
		}
		prompt := f.servers[getForwardTarget()]
		if location := f.lookUp("http://east-directory-0/v1/streams/chess/live", http.StatusTemporaryRedirect); prompt == slow ||
			!strings.Contains(location, string(prompt.id)) {
			t.Errorf("requests are forwarded to %s and redirected to %s, expected another server than %s", prompt.id, location, slow.id)
		}
		prompt.networkDelay.Store(int64(time.Second))
		time.Sleep(4 * time.Second)
		if actual := slow.GetSlowServers(); actual != nil {
			t.Errorf("slow servers behind a common queue = %v, expected none", actual)
		}
	})
}
