package streamlog_test

import (
	"testing"
	"time"
)

// The files from index 20 reach server 1, as after a change of the owner, while server 0 holds the earlier ones.
func TestFilesAtAnotherServerWaitForTheBacklogOfAnOutage(t *testing.T) {
	const fileCount, firstMovedIndex = 30, 20
	for _, variantCount := range []int{1, 2} {
		runWithHLSCluster(t, func(c *hlsCluster) {
			c.saveDelay = 400 * time.Millisecond
			c.isEtcdDown.Store(true)
			time.AfterFunc(41*time.Second, func() { c.isEtcdDown.Store(false) })
			for number := range variantCount {
				variantSender{number: number, fileCount: fileCount, chooseServer: func(index, _ int) int { return min(index/firstMovedIndex, 1) }}.startRequests(c)
			}
			c.waitForFiles()
			if actual, expected := c.describeRendition("v0"), describeFiles("0.", 0, fileCount); actual != expected {
				c.t.Errorf("with %d variants, saved %q, expected %q", variantCount, actual, expected)
			}
		})
	}
}

func TestEndOfRenditionsWaitsForTheBacklogAtAnotherServer(t *testing.T) {
	const fileCount, playlistRequest = 20, 2
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.saveDelay = 600 * time.Millisecond
		c.isEtcdDown.Store(true)
		time.AfterFunc(36*time.Second, func() { c.isEtcdDown.Store(false) })
		for number := range 2 {
			variantSender{number: number, fileCount: fileCount, chooseServer: func(index, request int) int {
				if index == fileCount-1 && request == playlistRequest {
					return 1
				}
				return 0
			}}.startRequests(c)
		}
		c.waitForFiles()
		if actual, expected := c.describeRendition("v0"), describeFiles("0.", 0, fileCount); actual != expected {
			c.t.Errorf("saved %q, expected %q", actual, expected)
		}
	})
}
