package hls

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/segment"
)

func newRenditionFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.declared, _ = segment.NewRenditions([]segment.Rendition{
		{Name: "high", BitrateBps: 6e6}, {Name: "low", BitrateBps: 8e5, Width: 2, Height: 2}, {Name: "audio", BitrateBps: 64e3, Codecs: "mp4a.40.2"},
	})
	f.measured, _ = segment.NewRenditions([]segment.Rendition{{Name: "low", BitrateBps: 1e6, Codecs: "avc1.64001e", Width: 640, Height: 360}})
	return f
}

func requireLines(t *testing.T, document string, patterns ...string) {
	t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)^" + pattern + "$").MatchString(document) {
			t.Errorf("no line matches %q in:\n%s", pattern, document)
		}
	}
}

func TestEntryHasAVariantForEachRenditionAndPathway(t *testing.T) {
	f := newRenditionFixture(t)
	f.saveSegments(3, nil)
	recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/hls/show/index.m3u8", nil)
	request.Header.Set("User-Agent", "Mozilla/5.0")
	f.mux.ServeHTTP(recorder, request)
	entry := recorder.Body.String()
	requireLines(t, entry,
		`.*:BANDWIDTH=6000000,PATHWAY-ID="initial",STABLE-VARIANT-ID="high"\nhttp://east-0/.*/high~media.m3u8`,
		`.*:BANDWIDTH=1100000,CODECS="avc1.64001e",RESOLUTION=640x360,PATHWAY-ID="backup-3",STABLE-VARIANT-ID="low"\nhttp://west-0/.*/low~media.m3u8`,
		`.*:BANDWIDTH=70400,CODECS="mp4a.40.2",PATHWAY-ID="initial",STABLE-VARIANT-ID="audio"`)
	if actual := strings.Count(entry, "#EXT-X-STREAM-INF"); actual != 12 {
		t.Errorf("the entry has %d variants, expected 12", actual)
	}

	target := regexp.MustCompile(`SERVER-URI="(.*?)"`).FindStringSubmatch(entry)[1]
	for range 2 {
		var manifest steeringManifest
		if err := json.Unmarshal(f.sendGet(target).Body.Bytes(), &manifest); err != nil {
			t.Fatal(err)
		}
		if actual := manifest.PathwayClones[0].URIReplacement.PerVariantURIs; len(actual) != 3 || !strings.HasSuffix(actual["low"], "/low~media.m3u8") {
			t.Errorf("a clone of %s has the variants %v, expected each of three renditions", target, actual)
		}
		target = manifest.ReloadURI
	}
	if only := f.sendGet("/hls/show/index.m3u8?rendition=low").Body.String(); strings.Count(only, "media.m3u8") != 1 || !strings.Contains(only, "/low~media.m3u8") {
		t.Errorf("the entry of one rendition is:\n%s\nexpected only low", only)
	}
}

func TestMediaPlaylistMarksGapsAndReportsOtherRenditions(t *testing.T) {
	f := newRenditionFixture(t)
	f.savePartedSegment()
	f.saveSegments(1, func(saved *segment.Segment) { saved.IsGap, saved.Parts, saved.PartCount = true, nil, 0 })
	f.savePartedSegment()
	f.saved[2].IsGap = false
	f.saveOpenParts(1, nil)
	playlist := f.sendGet(f.buildPath(1, "low~media.m3u8") + "?part_target=500").Body.String()
	requireLines(t, playlist, `#EXT-X-GAP\n#EXTINF:1.000,\nlow~2.ts`, `#EXT-X-PART:.*URI="low~4.0.ts".*`, `#EXT-X-PRELOAD-HINT:.*"low~4.1.ts"`,
		`#EXT-X-RENDITION-REPORT:URI="high~media.m3u8\?part_target=500",LAST-MSN=4,LAST-PART=0`)
	if gapCount, reportCount := strings.Count(playlist, "#EXT-X-GAP"), strings.Count(playlist, "RENDITION-REPORT"); gapCount != 1 || reportCount != 2 {
		t.Errorf("the playlist has %d gaps and %d reports, expected 1 and 2", gapCount, reportCount)
	}
	for file, expected := range map[string]int{"low~1.ts": http.StatusOK, "low~2.ts": http.StatusGone, "l.w~1.ts": http.StatusBadRequest} {
		if actual := f.sendGet(f.buildPath(1, file)).Code; actual != expected {
			t.Errorf("status of %s = %d, expected %d", file, actual, expected)
		}
	}
}

func TestDeniedRiseIsNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRenditionFixture(t)
		f.saveSegments(3, nil)
		f.openErrors = []error{delivery.ErrRiseDenied} // A second attempt would succeed.
		if actual := f.sendGet(f.buildPath(1, "high~media.m3u8")).Code; actual != http.StatusForbidden {
			t.Errorf("status = %d, expected 403", actual)
		}
	})
}

// The fixture's only replica is the default one, and its window is the same for each selector.
func TestSelectorOfAnEarlierBroadcastHasItsOwnIndex(t *testing.T) {
	f := newRenditionFixture(t)
	f.saveSegments(2, func(saved *segment.Segment) { saved.Renditions = f.declared })
	f.saveSegments(2, func(saved *segment.Segment) { saved.Renditions = segment.Renditions{} })
	for _, file := range []string{"media.m3u8", "high~media.m3u8", "absent~media.m3u8"} {
		f.sendGet(f.buildPath(1, file))
	}
	if f.listCount != 1 || len(f.service.catalog.indexes) != 1 {
		t.Fatalf("selectors of the default rendition caused %d listings and %d indexes, expected one of each", f.listCount, len(f.service.catalog.indexes))
	}
	f.changeState(func() { f.saved[1].RenditionIndex, f.saved[1].IsGap = 1, true })
	requireLines(t, f.sendGet(f.buildPath(1, "low~media.m3u8")).Body.String(), `#EXT-X-GAP\n#EXTINF:2.000,\nlow~2.ts`)
	if playlist := f.sendGet(f.buildPath(1, "high~media.m3u8")).Body.String(); strings.Contains(playlist, "#EXT-X-GAP") {
		t.Errorf("the default rendition has the gap of another:\n%s", playlist)
	}
}
