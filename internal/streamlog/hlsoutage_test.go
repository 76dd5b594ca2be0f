package streamlog_test

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// The outage outlasts the first files. Each later one is still waiting when etcd returns.
func TestVariantsThatStartInAnEtcdOutageStayRenditions(t *testing.T) {
	var saved string
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.isEtcdDown.Store(true)
		time.AfterFunc(31*time.Second, func() { c.isEtcdDown.Store(false) })
		variantSender{fileCount: 20}.startRequests(c)
		variantSender{number: 1, fileCount: 20, delay: 70 * time.Millisecond}.startRequests(c)
		c.pending.Wait()
		time.Sleep(time.Second)
		saved = c.describeRendition("v1")
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if expected := "1.10 1.11 1.12 1.13 1.14 1.15 1.16 1.17 1.18 1.19"; !strings.HasSuffix(saved, expected) {
			t.Errorf("rendition v1 has %q, expected the suffix %q", saved, expected)
		}
	})
}
