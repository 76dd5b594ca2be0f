package streamlog_test

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// The second variant's first file arrives after that of the first could have been saved. No playlist tells another server of it.
func TestRunAtAServerThatRefusesStartsKeepsAllFiles(t *testing.T) {
	const fileCount, variantDelay = 6, 1500 * time.Millisecond
	bodies, nullPacket := generateBodies(fileCount), "\x47\x1f\xff\x10"+strings.Repeat("\xff", 184)
	for _, entry := range []string{"directory node", "server"} {
		t.Run(entry, func(t *testing.T) {
			runWithHLSCluster(t, func(c *hlsCluster) {
				selectServer := c.OverloadServer(0)
				if c.isForwarded = entry == "directory node"; !c.isForwarded {
					selectServer = func() int { return 0 }
				}
				for index, body := range bodies {
					for variant, delay := range []time.Duration{variantDelay, 2*time.Second - variantDelay} {
						c.pending.Go(func() {
							c.putFile(selectServer(), fmt.Sprintf("1/v%d_%d.ts", variant, index), body+strings.Repeat(nullPacket, variant))
						})
						time.Sleep(delay)
					}
				}
				c.waitForFiles()
				if actual := strings.Count(c.responses.String(), ".ts 201"); actual != 2*fileCount {
					c.t.Errorf("%d files are saved, expected %d:\n%s", actual, 2*fileCount, &c.responses)
				}
			})
		})
	}
}

// Without a playlist, only the run's record names the initialization section of a variant.
func TestRetriedFileWithoutAPlaylistKeepsItsInitSection(t *testing.T) {
	const fileCount, variantCount = 4, 2
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.isOwnerBusy.Store(true)
		time.AfterFunc(5*time.Second, func() { c.isOwnerBusy.Store(false) })
		for variant := range variantCount {
			c.putFile(0, fmt.Sprintf("1/init_v%d.mp4", variant), formatBox("moov", fmt.Sprint(variant)))
		}
		for index := range fileCount {
			// The words are the version, the track, the time scale, the start, the offset, the count, the size and the duration.
			segmentIndex, _ := binary.Append(nil, binary.BigEndian, []uint32{0, 1, 1, uint32(2 * index), 0, 1, 0, 2})
			for variant := range variantCount {
				body := formatBox("sidx", string(segmentIndex)) + formatBox("moof", fmt.Sprint(variant, index))
				c.pending.Go(func() {
					c.putFile(0, fmt.Sprintf("1/v%d_%d.m4s", variant, index), body)
				})
			}
			time.Sleep(2 * time.Second)
		}
		c.waitForFiles()
		if actual := strings.Count(c.responses.String(), ".m4s 201"); actual != variantCount*fileCount {
			c.t.Errorf("%d files are saved, expected %d:\n%s", actual, variantCount*fileCount, &c.responses)
		}
	})
}

func TestRunAtAFullLinkStartsAtAnotherServer(t *testing.T) {
	var saved string
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.FillLink(0)
		c.isForwarded = true
		variantSender{name: "index", fileCount: 2}.startRequests(c)
		c.waitForFiles()
		saved = c.describeSaved()
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if expected := "0.0 0.1 end"; saved != expected {
			t.Errorf("saved = %q, expected %q, because the other servers have room", saved, expected)
		}
	})
}
