package streamlog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// sendVariantsInOutage starts two variants of fileCount files while etcd is down, and returns their renditions.
func sendVariantsInOutage(t *testing.T, outage time.Duration, fileCount int, isMP4 bool, secondServer int) (saved [2]string) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.isEtcdDown.Store(true)
		time.AfterFunc(outage, func() { c.isEtcdDown.Store(false) })
		variantSender{fileCount: fileCount, isMP4: isMP4}.startRequests(c)
		variantSender{
			number: 1, fileCount: fileCount, isMP4: isMP4, delay: 70 * time.Millisecond, chooseServer: func(int, int) int { return secondServer },
		}.startRequests(c)
		c.waitForFiles()
		time.Sleep(time.Second)
		saved = [2]string{c.describeRendition("v0"), c.describeRendition("v1")}
	})
	return saved
}

func describeFiles(prefix string, firstIndex, endIndex int) string {
	var words []string
	for index := firstIndex; index < endIndex; index++ {
		words = append(words, fmt.Sprint(prefix, index))
	}
	return strings.Join(words, " ")
}

func TestVariantsThatStartInAnEtcdOutageStayRenditions(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 31 * time.Second, 61 * time.Second} {
		for secondServer := range 2 {
			for isMP4, prefixes := range map[bool][2]string{false: {"0.", "1."}, true: {"A0.", "B1."}} {
				expected := [2]string{describeFiles(prefixes[0], 0, 20), describeFiles(prefixes[1], 0, 20)}
				if actual := sendVariantsInOutage(t, outage, 20, isMP4, secondServer); actual != expected {
					t.Errorf("after an outage of %v with v1 at server %d, saved %q, expected %q", outage, secondServer, actual, expected)
				}
			}
		}
	}
}

func TestVariantsStayRenditionsAfterTheLossOfTheirFirstFiles(t *testing.T) {
	for secondServer := range 2 {
		for number, actual := range sendVariantsInOutage(t, 131*time.Second, 70, false, secondServer) {
			if expected := describeFiles(fmt.Sprint(number, "."), 7, 70); !strings.HasSuffix(actual, expected) || strings.Contains(actual, "|") {
				t.Errorf("with v1 at server %d, rendition v%d has %q, expected no discontinuity and the suffix %q", secondServer, number, actual, expected)
			}
		}
	}
}

func TestRunKeepsItsFilesWhileItsFailoverWaitsForEtcd(t *testing.T) {
	runUploads(t, describeFiles("Aa", 0, 30), func(c *hlsCluster) {
		c.putFiles(1, "A a0")
		c.OwnerSwapDelay.Store(int64(time.Hour))
		c.StopServer(1)
		time.AfterFunc(40*time.Second, func() { c.OwnerSwapDelay.Store(0) })
		for index := 1; index < 30; index++ {
			c.putLater(time.Duration(index)*2*time.Second, 2, fmt.Sprint("a", index))
		}
		c.waitForFiles()
	})(t)
}

func TestRunWithVariantsEndsWhileEtcdIsSlowOrDown(t *testing.T) {
	for name, startFault := range map[string]func(*hlsCluster){
		"slow": func(c *hlsCluster) { c.etcdDelay = 3500 * time.Millisecond },
		"down": func(c *hlsCluster) { time.AfterFunc(7*time.Second, func() { c.isEtcdDown.Store(true) }) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithHLSCluster(t, func(c *hlsCluster) {
				startFault(c)
				for number := range 2 {
					variantSender{number: number, fileCount: 20, delay: time.Duration(number) * 170 * time.Millisecond}.startRequests(c)
				}
				c.waitForFiles()
				time.Sleep(time.Second)
				if actual, expected := c.describeRendition("v1"), describeFiles("1.", 0, 20); c.IsLive() || actual != expected {
					c.t.Errorf("live = %v with %q in rendition v1, expected false with %q", c.IsLive(), actual, expected)
				}
			})
		})
	}
}
