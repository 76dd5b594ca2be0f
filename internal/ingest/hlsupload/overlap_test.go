package hlsupload

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// overlap is two encoders that send together for 12 s. The one at the position survivor then continues, at speed.
type overlap struct {
	runNames [2]int
	survivor int
	speed    float64
}

// runOverlap returns the saved files, and fails if one has a wrong section.
func (o overlap) runOverlap(t *testing.T, a, b encodedRun) string {
	var drawn schedule
	for position, source := range []process{{encodedRun: a, fileCount: 8}, {encodedRun: b, startAt: 4300 * time.Millisecond, fileCount: 6}} {
		speed := 1.0
		if source.runName = o.runNames[position]; position == o.survivor {
			source.fileCount, speed = encodedFileCount, o.speed
		}
		for _, request := range source.listRequests() {
			request.sentAt = source.startAt + time.Duration(float64(request.sentAt-source.startAt)/speed)
			drawn.requests = append(drawn.requests, request)
		}
	}
	cluster := &fakeCluster{}
	synctest.Test(t, func(*testing.T) { drawn.sendRequests(cluster) })
	saved := strings.Join(labelSaved(cluster, []encodedRun{a, b}), " ")
	if saved == "" || strings.Contains(saved, "!") {
		t.Fatalf("%+v: saved %q, expected files with their own sections", o, saved)
	}
	return saved
}

func (o overlap) checkSurvivor(t testing.TB, saved string) {
	if expected := fmt.Sprintf("%[1]c12 %[1]c13 %[1]c14 %[1]c15", "ab"[o.survivor]); !strings.HasSuffix(saved, expected) {
		t.Errorf("%+v: saved %q, expected %q at the end", o, saved, expected)
	}
}

func TestEncoderThatOutlastsAnOverlapIsSaved(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		a, b := encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)
		for _, runNames := range [][2]int{{}, {1, 2}} {
			for _, speed := range []float64{0.3, 0.55, 0.9, 1} {
				for survivor := range 2 {
					o := overlap{runNames, survivor, speed}
					o.checkSurvivor(t, o.runOverlap(t, a, b))
				}
			}
		}
	}
}
