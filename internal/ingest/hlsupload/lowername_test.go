package hlsupload

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLowerNameDoesNotInterruptARunWithLongFiles(t *testing.T) {
	for _, seconds := range [][]float64{{6, 10, 6, 10}, {6, 6, 6, 6, 10, 6}, {10, 10, 10}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{}
			server := newTestServer(cluster)
			var requests sync.WaitGroup
			sendRun := func(letter string, runName int, seconds []float64) {
				playlist := "#EXTM3U\n"
				for index, duration := range seconds {
					time.Sleep(convertSeconds(duration))
					playlist += fmt.Sprintf("#EXTINF:%.1f,\nindex%d.ts\n", duration, index)
					sent := playlist
					requests.Go(func() { server.putFile(fmt.Sprintf("%d/index%d.ts", runName, index), fmt.Sprint(letter, index)) })
					requests.Go(func() { server.putFile(fmt.Sprintf("%d/index.m3u8", runName), sent) })
				}
			}
			lowerSeconds := make([]float64, 45)
			for index := range lowerSeconds {
				lowerSeconds[index] = 2
			}
			requests.Go(func() { sendRun("a", 1, lowerSeconds) })
			time.Sleep(4300 * time.Millisecond)
			sendRun("b", 2, seconds)
			requests.Wait()
			var higher []string
			for index := range seconds {
				higher = append(higher, fmt.Sprint("b", index))
			}
			if actual, expected := cluster.describeSaved(), strings.Join(higher, " "); !strings.Contains(actual, expected) || !strings.HasSuffix(actual, "a43 a44") {
				t.Errorf("with files of %v s, saved %q, expected %q and then the last files of the lower name", seconds, actual, expected)
			}
		})
	}
}
