package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestMisplacedKeyIsNeitherLoggedNorReported(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("show")
	for _, path := range []string{
		"/ingest/KEY/1/index0.ts", "/ingest/KEY/show/1/index0.ts", "/ingest/showKEY/1/index0.ts", "/ingest/show/KEY/KEY/index0.ts",
		"/v1/streams/KEY/broadcasts/first/segments/0", "/v1/streams/other/broadcasts/first/segments/KEY",
	} {
		status, _, err := requestStatus(t.Context(), http.MethodPut, c.DirectoryURLs[0]+strings.ReplaceAll(path, "KEY", key), key, []byte("segment"))
		if status/100 != 4 {
			t.Fatalf("PUT %s = %d, %v; expected a rejection", path, status, err)
		}
	}
	texts := make(map[string]string)
	testwait.WaitUntil(t, progressTimeout, func() error {
		if texts["status"] = c.RunCommand("status", "--json"); !strings.Contains(texts["status"], strings.ToLower(key[:6])) {
			return fmt.Errorf("status = %s, expected the rejected uploads", texts["status"])
		}
		return nil
	})
	for _, id := range c.ListIDs(cluster.RoleServer, cluster.RoleDirectory) {
		texts["log of "+id] = c.ReadLog(id)
	}
	for source, text := range texts {
		if strings.Contains(strings.ToUpper(text), key[6:26]) {
			t.Errorf("the %s has the key %s: %s", source, key, text)
		}
	}
}
