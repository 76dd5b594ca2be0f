package hls

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

func TestSegmentThatAwaitsADiscontinuityIsListedAsAGap(t *testing.T) {
	f := newRenditionFixture(t)
	f.saveSegments(1, func(saved *segment.Segment) { saved.ContentType = media.ContentTypeMP4 })
	f.saveSegments(1, func(saved *segment.Segment) { saved.AwaitsDiscontinuity = true })
	f.saveSegments(1, func(saved *segment.Segment) { saved.AwaitsDiscontinuity, saved.Discontinuity = false, true })
	requireLines(t, f.sendGet(f.buildPath(1, "low~media.m3u8")).Body.String(), `#EXT-X-DISCONTINUITY-SEQUENCE:0`,
		`low~1.m4s\n#EXT-X-GAP\n#EXTINF:2.000,\nlow~2.m4s\n#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI="low~init-1.mp4"`)
}

func TestPartsThatAwaitADiscontinuityAreListedAsGaps(t *testing.T) {
	f := newRenditionFixture(t)
	f.savePartedSegment()
	f.saved[0].AwaitsDiscontinuity = true
	f.saveOpenParts(1, func(info *segment.Info) { info.AwaitsDiscontinuity = true })
	playlist := f.sendGet(f.buildPath(1, "low~media.m3u8") + "?part_target=500").Body.String()
	if partCount := strings.Count(playlist, "#EXT-X-PART:"); partCount < 2 || strings.Count(playlist, ",GAP=YES") != partCount {
		t.Errorf("playlist = %s, expected GAP=YES on every part", playlist)
	}
}

func TestGapHasNoMapAndKeepsThePartTarget(t *testing.T) {
	f := newRenditionFixture(t)
	f.savePartedSegment()
	f.saved[0].ContentType = media.ContentTypeMP4
	f.saveSegments(1, func(saved *segment.Segment) {
		saved.IsGap, saved.Discontinuity, saved.Parts, saved.PartCount = true, true, nil, 0
	})
	target := f.buildPath(1, "low~media.m3u8") + "?part_target=500"
	playlist := f.sendGet(target).Body.String()
	requireLines(t, playlist, `#EXT-X-PART-INF:PART-TARGET=0.500`, `#EXT-X-DISCONTINUITY\n#EXT-X-GAP`, `#EXT-X-PRELOAD-HINT:.*`, `.*LAST-PART=0`)

	f.saveOpenParts(1, func(info *segment.Info) { info.ContentType, info.DiscontinuityCount = media.ContentTypeMP4, 1 })
	requireLines(t, f.sendGet(target).Body.String(), `low~2.m4s\n#EXT-X-MAP:URI="low~init-1.mp4"\n#EXT-X-PART:.*`)
}

func TestEntryWaitsForTheFirstSegmentOfARunningBroadcast(t *testing.T) {
	for _, entry := range []string{"index.m3u8", "low-latency.m3u8", "rewind.m3u8"} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			if actual := f.sendGet("/hls/show/" + entry).Code; actual != http.StatusServiceUnavailable {
				t.Errorf("status of %s without a segment = %d, expected 503", entry, actual)
			}
			time.AfterFunc(10*time.Second, f.savePartedSegment)
			if actual := f.sendGet("/hls/show/" + entry); actual.Code != http.StatusOK {
				t.Errorf("%s = %d %s, expected 200 with the first segment", entry, actual.Code, actual.Body)
			}
		})
	}
}

func TestPlaylistOfALaggingRenditionWaitsForItsFirstSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRenditionFixture(t)
		f.saveSegments(1, nil)
		f.isStarting = true
		time.AfterFunc(2*time.Second, func() {
			f.saveSegments(1, nil)
			f.changeState(func() { f.isStarting = false })
		})
		if actual := f.sendGet(f.buildPath(2, "low~media.m3u8")).Body.String(); !strings.Contains(actual, "low~2.ts") {
			t.Errorf("playlist = %s, expected segment 2", actual)
		}
	})
}

func TestReloadOfALaggingRenditionWaitsForTheReportedNumber(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRenditionFixture(t)
		f.saveSegments(1, nil)
		time.AfterFunc(time.Second, func() { f.saveSegments(3, nil) })
		if actual := f.sendGet(f.buildPath(1, "low~media.m3u8") + "?_HLS_msn=4"); actual.Code != http.StatusOK {
			t.Errorf("reload = %d %s, expected 200", actual.Code, actual.Body)
		}
	})
}

func TestRedirectCarriesARaisedPartTarget(t *testing.T) {
	f := newFixture(t)
	f.savePartedSegment()
	target := f.buildPath(1, playlistFile) + "?part_target=100"
	f.sendGet(target)
	f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: f.SignToken(), Moved: true}}
	if actual := f.sendGet(target).Header().Get("Location"); !strings.Contains(actual, "part_target=500") {
		t.Errorf("Location = %s, expected part_target=500", actual)
	}
}
