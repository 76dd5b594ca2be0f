package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestRevocationIsAcknowledgedOnceTwoServersHaveItOnDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		method, path  string
		successStatus int
	}{
		"replacement": {http.MethodPost, "/key", http.StatusOK},
		"takedown":    {http.MethodDelete, "", http.StatusNoContent},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{Regions: 1})
			var paths []string
			for _, server := range c.ListNodes(cluster.RoleServer, cluster.AllRegions) {
				path := filepath.Join(server.DataDir, "key-table.log")
				// Without the file each append fails, and a directory with the name of the temporary file fails each snapshot.
				waitForStateFile(t, c, server.ID, "key-table.log", "cursor", true)
				testwait.WaitUntil(t, progressTimeout, func() error { return os.Mkdir(path+".tmp", 0o700) })
				requireNoError(t, os.Remove(path))
				paths = append(paths, path)
			}
			checkCall := func(expected int) {
				t.Helper()
				status, body, err := requestStatus(t.Context(), test.method, c.DirectoryURLs[0]+"/v1/admin/streams/show"+test.path, c.AdminToken, nil)
				if status != expected {
					t.Fatalf("status = %d %s, %v, expected %d", status, body, err, expected)
				}
			}
			firstKey := c.CreateKey("show") // It needs no disk.
			waitForUploadStatus(t, c, http.StatusCreated, "show", firstKey, "run", 0)
			checkCall(http.StatusServiceUnavailable)
			waitForUploadStatus(t, c, http.StatusUnauthorized, "show", firstKey, "run", 1)

			requireNoError(t, os.Remove(paths[0]+".tmp"))
			checkCall(http.StatusServiceUnavailable)
			requireNoError(t, os.Remove(paths[1]+".tmp"))
			checkCall(test.successStatus)
			for _, path := range paths[:2] {
				if content, err := os.ReadFile(path); !strings.Contains(string(content), `"show"`) {
					t.Errorf("%s = %q, %v, expected an entry of the stream", path, content, err)
				}
			}
		})
	}
}
