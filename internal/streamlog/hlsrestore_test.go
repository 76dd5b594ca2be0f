package streamlog_test

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// deleteRecord has the effect of a restore of etcd.
func (c *hlsCluster) deleteRecord() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.record = metadata.EncoderRecord{}
}

func TestVariantsWithoutPlaylistsContinueAtAnotherServer(t *testing.T) {
	bodies := generateBodies(12)
	for _, test := range []struct {
		prefixes   [2]string
		firstIndex int // At the second server.
		hasRestore bool
	}{
		{[2]string{"out_0", "out_1"}, 10, false}, {[2]string{"720", "360"}, 10, true}, {[2]string{"v0-TIME-", "v1-TIME-"}, 4, true},
	} {
		if err := uploadTwoVariants(t, vodNaming{prefixes: test.prefixes}, bodies[:test.firstIndex+2], func(c *hlsCluster, index int) int {
			if test.hasRestore && index == test.firstIndex {
				c.deleteRecord()
			}
			return index / test.firstIndex
		}); err != nil {
			t.Errorf("%+v: %v", test, err)
		}
	}
}

// After the restore, each variant reaches another server without a cached record.
func TestSeparatedVariantsWithoutPlaylistsOutlastARestore(t *testing.T) {
	const fileCount, restoreIndex = 8, 3
	bodies := generateBodies(fileCount)
	getBody := func(variant, index int) string {
		return bodies[index] + strings.Repeat("\x47\x1f\xff\x10"+strings.Repeat("\xff", 184), variant)
	}
	for _, listingOutage := range []time.Duration{0, 3 * time.Second} {
		runWithHLSCluster(t, func(c *hlsCluster) {
			for index := range fileCount {
				if index == restoreIndex {
					c.deleteRecord()
					c.unlistedUntil[1] = time.Now().Add(listingOutage)
				}
				for variant, prefix := range []string{"high", "low"} {
					server := min(index/restoreIndex, 1) * (variant + 1)
					c.pending.Go(func() { c.putFile(server, fmt.Sprintf("1/%s%d.ts", prefix, index), getBody(variant, index)) })
				}
				time.Sleep(2 * time.Second)
			}
			c.waitForFiles()
			if err := checkTwoRenditions(c, fileCount, getBody); err != nil {
				c.t.Errorf("after a listing outage of %v: %v", listingOutage, err)
			}
		})
	}
}

func TestTimeInAnUnlistedNameIsNoIndexOfARecoveredRendition(t *testing.T) {
	bodies := generateBodies(2)
	runWithHLSCluster(t, func(c *hlsCluster) {
		for _, name := range []string{"high", "low"} {
			c.pending.Go(func() { c.putFile(0, "1/"+name+".m3u8", "#EXTM3U\n#EXTINF:2.0,\n"+name+"_1800000000.ts\n") })
			c.pending.Go(func() { c.putFile(0, "1/"+name+"_1800000000.ts", bodies[0]) })
		}
		c.waitForFiles()
		c.deleteRecord()
		if c.putFile(1, "1/high_1800000002.ts", bodies[1]); !strings.Contains(c.responses.String(), "high_1800000002.ts 400") {
			c.t.Errorf("responses = %q, expected 400 for the file without a playlist", &c.responses)
		}
	})
}

func TestRunWithADateThatAnEarlierReleaseHasStartedOutlastsARestore(t *testing.T) {
	runUploads(t, "0 1 2", func(c *hlsCluster) {
		keyDigest := sha256.Sum256([]byte("secret0"))
		c.record = metadata.EncoderRecord{
			Revision: 1, KeyDigest: keyDigest[:], RunName: 1, Variant: metadata.EncoderVariant{FilePattern: "show-20270110_%d.ts"},
		}
		c.putFile(0, "1/show-20270110_0.ts", "0")
		c.deleteRecord()
		c.putFile(1, "1/show-20270110_1.ts", "1")
		c.putFile(2, "1/show.m3u8",
			"#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:1\n#EXTINF:2.0,\nshow-20270110_1.ts\n#EXTINF:2.0,\nshow-20270110_2.ts\n")
		c.putFile(2, "1/show-20270110_2.ts", "2")
	})(t)
}

// The renditions are named out_01 and out_11, and only the record shows that out_020.ts is file 10 of the first.
func TestStartNumberOutlastsARestore(t *testing.T) {
	err := uploadTwoVariants(t, vodNaming{[2]string{"out_0", "out_1"}, 10}, generateBodies(14), func(c *hlsCluster, index int) int {
		if index == 11 {
			c.deleteRecord()
		}
		return index / 11
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}
