package streamlog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// runPersistentVariants sends three variants on one connection each, on which a request is read after the previous response.
// The third starts after lastVariantDelay. The returned assertion requires every file in its rendition.
func runPersistentVariants(t *testing.T, etcdDelay, lastVariantDelay time.Duration) func(testing.TB) {
	const fileCount = 4
	var lostFiles []string
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.userAgent, c.etcdDelay = "Lavf/59.27.100", etcdDelay
		names, startedAt := []string{"low", "high", "audio"}, time.Now()
		for position, name := range names {
			delay := []time.Duration{0, time.Millisecond, 2*time.Millisecond + lastVariantDelay}[position]
			c.pending.Go(func() {
				for index := range fileCount {
					time.Sleep(time.Until(startedAt.Add(delay + time.Duration(index)*2*time.Second)))
					c.putFile(0, fmt.Sprintf("1/%s%d.ts", name, index), fmt.Sprint(name, index))
					time.Sleep(5 * time.Millisecond)
					c.putFile(0, "1/"+name+".m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2.0,\n%s%[1]d.ts\n", index, name))
				}
			})
		}
		c.waitForFiles()
		for _, name := range names {
			saved := c.describeRendition(name)
			for index := range fileCount {
				if body := fmt.Sprint(name, index); !strings.Contains(saved, body) {
					lostFiles = append(lostFiles, body)
				}
			}
		}
	})
	return func(t testing.TB) {
		if len(lostFiles) > 0 {
			t.Errorf("with etcdDelay = %v and lastVariantDelay = %v, the renditions lack %v, expected all files", etcdDelay, lastVariantDelay, lostFiles)
		}
	}
}

func TestPersistentVariantsOutlastASlowStart(t *testing.T) {
	runPersistentVariants(t, 270*time.Millisecond, 330*time.Millisecond)(t)
	knownissue.ExpectFailure(t, runPersistentVariants(t, 4370*time.Millisecond, 0))
	knownissue.ExpectFailure(t, runPersistentVariants(t, 0, 1530*time.Millisecond))
}
