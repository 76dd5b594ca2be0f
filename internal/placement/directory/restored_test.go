package directory_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

func TestFileGoesToTheServerThatHadItsStreamBeforeARestore(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		sendFile := func() cluster.NodeID {
			response := f.sendRequest(http.MethodPut, eastURL+"/ingest/new/"+streamKey+"/1/index0.ts", "", "video", http.StatusOK)
			return cluster.NodeID(checkMatch(t, response.Body.String(), `(east-server-\d) PUT .*`))
		}
		usual := sendFile()
		servers := slices.Clone(f.metadata.ListMembers(cluster.RoleServer, "east"))
		former := servers[slices.IndexFunc(servers, func(member cluster.Member) bool { return member.ID != usual })]
		time.AfterFunc(8*time.Second, f.servers[former.ID].pauseServer(t)) // It starts again 3 s after the directory node.
		time.Sleep(5 * time.Second)
		f.directories["east-directory-0"].FollowRestore(&fakeMetadata{Roster: cluster.NewRoster([]cluster.Member{former})})
		if actual := sendFile(); actual != former.ID {
			t.Errorf("the file has reached %s, expected %s, which holds the earlier ones", actual, former.ID)
		}
		if time.Sleep(api.InitializationSectionTimeout); sendFile() != usual {
			t.Errorf("after the hold time, the file has not reached %s", usual)
		}
	})
}
