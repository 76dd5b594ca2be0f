package directory_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timeouts"
)

// resumeReplicaTimeout is how long a resume waits for its replica.
const resumeReplicaTimeout = timeouts.ResumeAllowance - timeouts.PathAllowance

func TestCutOffDirectoryNodesReturnAViewerToItsServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		signToken := func(server cluster.NodeID, lifetime time.Duration) string {
			return f.signer.SignToken(token.Claims{ViewerID: 1, Stream: "chess", Server: server, ExpiresAt: time.Now().Add(lifetime)})
		}
		liveURL := chessURL + "?token=" + signToken("east-server-1", token.Lifetime)
		playlistURL := eastURL + "/hls/chess/s/" + signToken("west-server-1", -time.Hour) + "/1/east/media.m3u8"
		f.lookUp(chessURL, http.StatusTemporaryRedirect)
		for _, server := range f.servers {
			server.pauseServer(t)
		}
		time.Sleep(2 * placement.SessionTimeout)
		for url, expected := range map[string]string{liveURL: "http://east-server-1/", playlistURL: "http://west-server-1/"} {
			otherDirectoryURL := f.lookUp(url, http.StatusTemporaryRedirect)
			if actual := f.lookUp(otherDirectoryURL, http.StatusTemporaryRedirect); !strings.HasPrefix(actual, expected) {
				t.Errorf("Location of %s = %s, expected the prefix %s", otherDirectoryURL, actual, expected)
			}
		}
		for _, url := range []string{
			liveURL + "&hops=3",
			liveURL + "&forwarded=1&stale=1&hops=1",
			chessURL + "?forwarded=1",
			chessURL + "?forwarded=1&token=invalid",
			chessURL + "?forwarded=1&token=" + signToken("server-without-lease", token.Lifetime),
		} {
			f.lookUp(url, http.StatusServiceUnavailable)
		}
	})
}

func TestDirectoryNodeWithReportsReturnsNoViewerToASilentServer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.setFreeRate(0)
		f.servers["east-server-1"].pauseServer(t)
		time.Sleep(2 * placement.SessionTimeout)
		f.lookUp(chessURL+"?token="+f.signer.SignToken(token.Claims{
			ViewerID: 1, Stream: "chess", Server: "east-server-1", ExpiresAt: time.Now().Add(token.Lifetime),
		}), http.StatusServiceUnavailable)
	})
}

func TestServerWithoutHeartbeatsAndEtcdAsksAnotherRegion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.servers["east-server-0"]
		time.Sleep(time.Second)
		f.isCut.Store(new(func(from, to cluster.NodeID) bool {
			return from == server.id && strings.HasPrefix(string(to), "east-directory")
		}))
		f.metadata.stopEtcd()
		time.Sleep(2 * time.Second)
		if location, _, err := server.LocateStream(t.Context(), "chess"); err != nil || location.Epoch != 3 {
			t.Errorf("location = %+v, %v, expected epoch 3", location, err)
		}
	})
}

func TestResumeOutlastsAPauseOfAllDirectoryNodes(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		server := f.servers["east-server-0"]
		time.Sleep(time.Second)
		f.unreachableServer.Store(server.id)
		ctx, cancel := context.WithTimeout(t.Context(), resumeReplicaTimeout)
		defer cancel()
		_, _, err := server.LocateStream(ctx, "chess")
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if err != nil {
				t.Errorf("LocateStream() within %v = %v, expected a location", resumeReplicaTimeout, err)
			}
		})
	})
}
