package playback

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/segment"
)

func TestJumpOfARestoreEndsOnePathwayOfAScript(t *testing.T) {
	const restoredNumber, gone, served = 1 << 50, http.StatusGone, http.StatusOK
	script := http.Header{"Origin": {"http://page"}}
	for name, testCase := range map[string]struct {
		header                       http.Header
		firstNumber, newestNumber    uint64
		isBackup, hasEarlierPlaylist bool
		// expected are the statuses of two requests after the jump.
		expected [2]int
	}{
		"initial pathway":                  {script, 1, restoredNumber, false, true, [2]int{gone, gone}},
		"initial pathway at a new server":  {script, 1, restoredNumber, false, false, [2]int{gone, gone}},
		"backup pathway":                   {script, 1, restoredNumber, true, true, [2]int{gone, served}},
		"first playlist of a backup":       {script, 1, restoredNumber, true, false, [2]int{served, served}},
		"rewind playlist":                  {script, 0, restoredNumber, false, true, [2]int{gone, served}},
		"first rewind playlist":            {script, 0, restoredNumber, false, false, [2]int{served, served}},
		"join after the jump":              {script, restoredNumber, restoredNumber, false, false, [2]int{served, served}},
		"jump after a loss of the holders": {script, 1, 100_000, false, true, [2]int{served, served}},
		"browser's own player":             {http.Header{"Origin": {"http://page"}, "Range": {"bytes=0-"}}, 1, restoredNumber, false, true, [2]int{served, served}},
		"other program":                    {http.Header{}, 1, restoredNumber, false, true, [2]int{served, served}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				target := f.buildPath(testCase.firstNumber, playlistFile)
				if testCase.isBackup {
					var manifest steeringManifest
					if err := json.Unmarshal(f.sendGet(f.buildPath(testCase.firstNumber, steeringFile)).Body.Bytes(), &manifest); err != nil {
						t.Fatal(err)
					}
					target = manifest.PathwayClones[0].URIReplacement.PerVariantURIs[variantID]
				}
				if f.saveSegments(1, nil); testCase.hasEarlierPlaylist {
					f.expectListed(t, target, 1, 1)
				}
				f.saveSegments(1, func(next *segment.Segment) { next.Number, next.Discontinuity = testCase.newestNumber, true })
				for index, expected := range testCase.expected {
					request, recorder := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRecorder()
					request.Header = testCase.header
					if f.mux.ServeHTTP(recorder, request); recorder.Code != expected {
						t.Errorf("status of request %d = %d, expected %d: %s", index, recorder.Code, expected, recorder.Body)
					}
				}
			})
		})
	}
}

// A restore restarts all servers, so hls.js can use up its other pathways on connection errors. It then repeats the URL after the 410.
func TestLastPathwayOfAScriptContinuesAtTheJumpOfARestore(t *testing.T) {
	f := newFixture(t)
	target := f.buildPath(1, playlistFile) + "?" + queryBackupPathway + "=1"
	f.saveSegments(1, nil)
	f.expectListed(t, target, 1, 1)
	f.saveSegments(1, func(next *segment.Segment) { next.Number, next.Discontinuity = 1<<50, true })
	var recorder *httptest.ResponseRecorder
	for range 2 {
		request := httptest.NewRequest(http.MethodGet, target, nil)
		request.Header.Set("Origin", "http://page")
		recorder = httptest.NewRecorder()
		f.mux.ServeHTTP(recorder, request)
	}
	_, rest, _ := strings.Cut(recorder.Body.String(), "#EXT-X-MEDIA-SEQUENCE:")
	digits, _, _ := strings.Cut(rest, "\n")
	mediaSequence, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		t.Fatalf("the repeated request got %d %s, expected a playlist", recorder.Code, recorder.Body)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if mediaSequence > 1+maxPlayableJump {
			t.Errorf("media sequence number = %d after 1, expected a jump of at most %d", mediaSequence, maxPlayableJump)
		}
	})
}
