package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

const storedSegmentCount = 3

// scripts/store-release-fixture.sh has written the archives. Each stream has a broadcast "first", whose
// indexes 0 to 2 have the bodies "segment 0" to "segment 2".
func TestDataOfEveryReleaseOpens(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{"1924d69", "074a7c2", "61c0118", "03ac1ae5"} {
		for _, isEtcdLost := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/etcd_lost=%t", commit, isEtcdLost), func(t *testing.T) {
				t.Parallel()
				c, fixture := startClusterFromFixture(t, commit, isEtcdLost)
				if commit == "03ac1ae5" {
					checkStoredEvents(t, c, fixture, isEtcdLost)
					checkStoredUsage(t, c, fixture)
					checkStoredParts(t, c, fixture)
					checkStoredRenditions(t, c, fixture)
					checkStoredFFmpegRun(t, c, fixture)
					checkStoredRecording(t, c, fixture)
				}
				for _, stream := range []string{"live", "ended", "replaced"} {
					key := readStoredKey(t, fixture, stream)
					var saved []acknowledgement
					if commit != "1924d69" || !isEtcdLost { // That release keeps stream records only in etcd.
						saved = checkStoredRetries(t, c, stream, key)
					}
					if number := publishTexts(t, c, stream, key, "next"); number <= storedSegmentCount {
						t.Errorf("number %d of %s follows number %d", number, stream, storedSegmentCount)
					}
					checkWindow(t, c.DirectoryURLs[0], stream, saved)
				}
				waitForUploadStatus(t, c, http.StatusUnauthorized, "replaced", readStoredKey(t, fixture, "replaced.revoked"), "second", 0)
				if commit == "1924d69" { // That release has no takedowns, and does not store private streams.
					return
				}
				streamsURL := c.DirectoryURLs[0] + "/v1/streams/"
				waitForStatus(t, http.StatusGone, http.MethodGet, streamsURL+"removed/segments/1", "", "")
				waitForUploadStatus(t, c, http.StatusUnauthorized, "removed", readStoredKey(t, fixture, "removed.revoked"), "second", 0)
				checkUnsignedRequestsFail(t, c, "directory-0-0")
				signature := c.RunCommand("sign", "paid-1", "--format=signature", "--playback-secret-file="+filepath.Join(fixture, "playback-secret"))
				waitForSuccess(t, streamsURL+"paid-1/segments/1?signature="+signature)
			})
		}
	}
}

// startClusterFromFixture gives the directory node a new ID and no playback secret, so only stored data makes paid-1 private.
func startClusterFromFixture(t *testing.T, commit string, isEtcdLost bool) (c *testcluster.Cluster, fixture string) {
	fixture = t.TempDir()
	if output, err := exec.Command("tar", "-xzf", "testdata/stored-by-"+commit+".tar.gz", "-C", fixture).CombinedOutput(); err != nil {
		t.Fatalf("extract the fixture of %s: %v\n%s", commit, err, output)
	}
	moveUsageIntoTheLastDay(t, fixture)
	c = testcluster.Start(t, testcluster.Options{Regions: 1})
	members := c.ListIDs(cluster.RoleServer, cluster.RoleDirectory)
	for _, id := range append(c.ListIDs(cluster.RoleMetadata), members...) {
		c.KillNode(id)
		c.SetFlags(id, "--secret-file="+filepath.Join(fixture, "cluster-secret"))
	}
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleMetadata) {
		c.ReplaceDisk(id, filepath.Join(fixture, id))
	}
	c.SetFlags("directory-0-0", "--id=replacement", "--playback-secret-file=")
	if isEtcdLost {
		c.WipeDisk(etcdID)
	}
	c.RestartNodes(etcdID)
	if isEtcdLost {
		c.RunCommand("etcd", "restore", filepath.Join(fixture, "backup.json"))
	}
	c.RestartNodes(members...)
	if isEtcdLost && (commit == "1924d69" || commit == "074a7c2") { // Neither their backups nor their data-dirs list the servers.
		c.RunCommand("etcd", "restore", "--continue", "--remove-stopped=unknown-servers")
	}
	waitForHistoryLostGauge(t, c, 0)
	return c, fixture
}

func readStoredKey(t *testing.T, fixture, name string) string {
	key, err := os.ReadFile(filepath.Join(fixture, "stream-keys", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(key)
}

// checkStoredRetries checks that each upload of the fixture keeps its number, and returns those uploads.
func checkStoredRetries(t *testing.T, c *testcluster.Cluster, stream, key string) (saved []acknowledgement) {
	for index := range storedSegmentCount {
		body := fmt.Sprint("segment ", index)
		saved = append(saved, acknowledgement{Number: uint64(index + 1), Digest: sha256.Sum256([]byte(body)), AcknowledgedAt: time.Now()})
		url := fmt.Sprintf("%s/v1/streams/%s/broadcasts/first/segments/%d", c.DirectoryURLs[0], stream, index)
		if reply := waitForStatus(t, http.StatusOK, http.MethodPut, url, key, body); !strings.Contains(string(reply), fmt.Sprintf(`"number":%d,`, index+1)) {
			t.Errorf("retry of %s = %s, expected number %d", url, reply, index+1)
		}
	}
	return saved
}
