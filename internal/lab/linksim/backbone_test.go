package linksim

import (
	"path/filepath"
	"testing"
	"time"
)

func TestSendersOfOneRegionShareEachQueue(t *testing.T) {
	path, now := filepath.Join(t.TempDir(), "queues"), time.Now()
	openRegion := func(region int) *Backbone {
		backbone, err := OpenBackbone(path, region, []int64{8e6, 8e6, 0})
		if err != nil {
			t.Fatal(err)
		}
		return backbone
	}
	first, second, remote := openRegion(0), openRegion(0), openRegion(1)
	for index, step := range []struct {
		sender       *Backbone
		at, expected time.Duration
		receiver     int
	}{
		{first, 0, time.Second, 1}, {second, 0, 2 * time.Second, 1}, {remote, 0, time.Second, 0}, {first, 0, 0, 2}, {first, time.Minute, time.Second, 1},
	} {
		if actual := step.sender.enqueueBytes(now.Add(step.at), step.receiver, 1e6); actual != step.expected {
			t.Errorf("delay of step %d = %v, expected %v", index, actual, step.expected)
		}
	}
}
