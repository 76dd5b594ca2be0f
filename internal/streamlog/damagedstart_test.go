package streamlog

import (
	"net/http"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/streamlog/segmentlog/memfs"
)

// The only copy is unreadable, wholly or in its newer part, while its server starts. The next start reads it.
func TestWrongBytesDuringTheStartOfTheOnlyCopyLoseNothing(t *testing.T) {
	for name, intactShare := range map[string]float64{"all records": 0, "newest records": 0.5} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				c := startCluster(t, 1, 2)
				c.servers[0].publishSegments(t, 0, 9)
				c.servers[0].stop()
				c.servers[1].stop()
				disk := c.servers[0].disk.SimulateRestart()
				storedBytes := disk.GetUsedBytes()
				toggleDamage := func() {
					for offset := int64(float64(storedBytes) * intactShare); offset < storedBytes; offset++ {
						disk.FlipBit(offset * 8)
					}
				}
				toggleDamage()
				damaged, emptied := c.startServer(0, disk), c.startServer(1, memfs.New())
				for range 10 {
					expectProblem(t, emptied.fetchSegment(10), http.StatusServiceUnavailable, api.ProblemUnavailable)
					time.Sleep(2 * time.Second)
				}
				toggleDamage()
				damaged.stop()
				recovered := c.startServer(0, disk.SimulateRestart())
				time.Sleep(10 * time.Second)
				recovered.stop()
				emptied.expectWindow(t, 9)
			})
		})
	}
}

// A power loss can leave wrong bytes in the unconfirmed end of both logs.
func TestBroadcastOutlastsATornWriteOnBothHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 4)
		for _, holder := range c.servers {
			if err := holder.options.Log.AppendEntries(segmentlog.Entry{Key: segmentlog.Key{Stream: "other", Epoch: 1, Number: 1}, Body: []byte("torn")}); err != nil {
				t.Fatal(err)
			}
			holder.stop()
		}
		for index, holder := range c.servers {
			disk := holder.disk.SimulateRestart()
			disk.FlipBit(disk.GetUsedBytes()*8 - 1)
			if !c.startServer(index, disk).options.Log.MayLackEntries() {
				t.Fatal("the flipped bit has damaged no record")
			}
		}
		time.Sleep(2 * time.Second)
		if response := c.servers[0].serveRequest(newUpload("a", 5, makeBody("a", 5))); response.Code != http.StatusCreated {
			t.Fatalf("the next upload = %d %s, expected 201", response.Code, response.Body)
		}
		c.servers[0].expectWindow(t, 4)
	})
}

// The owner's commit marker follows its wrong bytes, so they are no torn write.
func TestWrongBytesInTheNewestSegmentOfBothHoldersShowNoNumberToBeUnused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := startCluster(t, 1, 2)
		c.servers[0].publishSegments(t, 0, 3)
		offsets := []int64{c.servers[0].disk.GetUsedBytes(), c.servers[1].disk.GetUsedBytes()}
		c.servers[0].publishSegments(t, 4, 4)
		c.servers[0].stop()
		c.servers[1].stop()
		for index, holder := range c.servers {
			disk := holder.disk.SimulateRestart()
			disk.FlipBit(offsets[index] * 8)
			c.startServer(index, disk)
		}
		for range 10 {
			expectProblem(t, c.servers[0].fetchSegment(5), http.StatusServiceUnavailable, api.ProblemUnavailable)
			time.Sleep(2 * time.Second)
		}
	})
}
