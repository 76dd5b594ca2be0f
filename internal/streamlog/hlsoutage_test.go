package streamlog_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog"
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

func TestRunContinuesWithoutEtcdAtAServerThatLacksItsKey(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.putFiles(0, "A a0")
		c.isEtcdDown.Store(true)
		for server := range 4 {
			c.lacksKey[server].Store(server > 0)
		}
		c.putFiles(1, "a1 a2")
		c.putFiles(2, "a3")
		c.putFiles(3, "a4")
		c.expectSaved("Aa0 Aa1 Aa2 Aa3 Aa4")
		if strings.Contains(c.responses.String(), "503") {
			c.t.Errorf("responses = %q, expected no 503", &c.responses)
		}
		time.Sleep(10 * time.Second) // The key checks time out.
	})
}

func TestOwnerConfirmsOnlyTheCurrentKey(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		assertConfirmation := func(key string, expected bool) {
			if actual := c.GetService(2).ConfirmKey(c.t.Context(), streamlog.HLSTestStream, key); actual != expected {
				c.t.Errorf("ConfirmKey(%q) = %v with key version %d, expected %v", key, actual, c.keyVersion.Load(), expected)
			}
		}
		assertConfirmation("secret0", false) // The stream has no owner.
		c.putFiles(0, "A a0")
		assertConfirmation("secret0", true)
		assertConfirmation("wrong", false)
		c.keyVersion.Add(1)
		assertConfirmation("secret0", false)
	})
}

// After the loss of the record, the files reach a server that has not cached it, and that cannot list the window for outage.
func TestVariantsContinueAfterTheLossOfTheirRecordAndAFailedListing(t *testing.T) {
	for _, outage := range []time.Duration{3 * time.Second, 12 * time.Second} {
		for isMP4, prefixes := range map[bool][2]string{false: {"0.", "1."}, true: {"A0.", "B1."}} {
			runWithHLSCluster(t, func(c *hlsCluster) {
				time.AfterFunc(7*time.Second, func() {
					c.mu.Lock()
					defer c.mu.Unlock()
					c.record = metadata.EncoderRecord{}
				})
				c.unlistedUntil[1] = time.Now().Add(8*time.Second + outage)
				for number := range 2 {
					variantSender{
						number: number, fileCount: 15, isMP4: isMP4, delay: time.Duration(number) * 70 * time.Millisecond,
						chooseServer: func(index, _ int) int { return min(index/3, 1) },
					}.startRequests(c)
				}
				c.waitForFiles()
				time.Sleep(time.Second)
				for number, prefix := range prefixes {
					if actual, expected := c.describeRendition(fmt.Sprint("v", number)), describeFiles(prefix, 0, 15); actual != expected {
						c.t.Errorf("after an outage of %v, rendition v%d has %q, expected %q", outage, number, actual, expected)
					}
				}
			})
		}
	}
}
