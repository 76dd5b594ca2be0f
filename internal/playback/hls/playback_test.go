package hls

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

func markDiscontinuity(next *segment.Segment) { next.Discontinuity = true }

// expectListed parses the playlist at target with an independent parser, and checks its range.
func (f *fixture) expectListed(t *testing.T, target string, first, last int) *playlist.Media {
	t.Helper()
	response := f.sendGet(target)
	var listed playlist.Media
	if err := listed.Unmarshal(response.Body.Bytes()); err != nil {
		t.Fatalf("parse %s: %v", response.Body, err)
	}
	if actualLast := listed.MediaSequence + len(listed.Segments) - 1; listed.MediaSequence != first || actualLast != last {
		t.Fatalf("playlist lists %d-%d, expected %d-%d", listed.MediaSequence, actualLast, first, last)
	}
	return &listed
}

func (f *fixture) joinStream(t *testing.T, file string) (playlistURL string) {
	t.Helper()
	response := f.sendGet("/hls/SHOW/" + file)
	if lines := strings.Fields(response.Body.String()); response.Code == http.StatusOK && len(lines) == 4 {
		return lines[3]
	}
	t.Fatalf("entry = %d %s, expected one variant", response.Code, response.Body)
	return ""
}

func TestLivePlaylistGrowsAndSlides(t *testing.T) {
	f := newFixture(t)
	f.saveSegments(20, nil)
	target := f.joinStream(t, "index.m3u8")
	for newest := 20; newest < 40; newest++ {
		f.expectListed(t, target, max(18, newest-14), newest)
		f.saveSegments(1, nil)
	}
	if f.listCount != 0 {
		t.Errorf("%d window listings, expected none: the entry fetches its segments from the source", f.listCount)
	}
}

func TestEntryWaitsForThreeSegments(t *testing.T) {
	for name, testCase := range map[string]struct {
		laterSegmentCount, first, last int
		elapsed                        time.Duration
	}{"young broadcast": {2, 6, 8, 4 * time.Second}, "stalled broadcast": {0, 4, 6, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, startedAt := newFixture(t), time.Now()
				f.saveSegments(5, nil)
				f.saveSegments(1, markDiscontinuity)
				for index := range testCase.laterSegmentCount {
					time.AfterFunc(time.Duration(index+1)*2*time.Second, func() { f.saveSegments(1, nil) })
				}
				f.expectListed(t, f.joinStream(t, "index.m3u8"), testCase.first, testCase.last)
				if elapsed := time.Since(startedAt); elapsed != testCase.elapsed {
					t.Errorf("entry took %v, expected %v", elapsed, testCase.elapsed)
				}
			})
		})
	}
}

func TestRewindListsOnlyTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(200, nil)
		target := f.joinStream(t, "rewind.m3u8")
		f.expectListed(t, target, 56, 200)
		time.Sleep(4 * time.Minute)
		f.saveSegments(2, nil)
		time.Sleep(2 * time.Minute)
		f.expectListed(t, target, 201, 202)
		f.service.catalog.removeIdleState(time.Now().Add(2 * indexIdleTimeout))
		if indexCount := len(f.service.catalog.indexes); indexCount != 0 {
			t.Errorf("%d indexes remain, expected 0", indexCount)
		}
	})
}

func TestPlaylistStartsAfterAnUnlistableBoundary(t *testing.T) {
	for name, testCase := range map[string]struct {
		modifyFirst func(*segment.Segment)
		first, last int
	}{
		"jump of the numbers": {modifyFirst: func(next *segment.Segment) { next.Number = 1001 }, first: 1001, last: 1002},
		"other container":     {modifyFirst: func(next *segment.Segment) { next.ContentType = media.ContentTypeMP4 }, first: 6, last: 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.saveSegments(5, nil)
			f.saveSegments(2, testCase.modifyFirst)
			f.expectListed(t, f.buildPath(1, playlistFile), testCase.first, testCase.last)
		})
	}
}

func TestRedirectKeepsALaggingServerFromListingOlderSegments(t *testing.T) {
	f, lagging := newFixture(t), newFixture(t)
	f.saveSegments(21, nil)
	lagging.saveSegments(20, nil)
	target := f.buildPath(1, playlistFile)
	f.expectListed(t, target, 7, 21)
	f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: f.SignToken(), Moved: true}}
	lagging.expectListed(t, f.sendGet(target).Header().Get("Location"), 7, 20)
}

func TestPlaylistEndsOnlyIfNoBroadcastFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, func(next *segment.Segment) { next.Duration = 7600 * time.Millisecond })
		f.hasEnded = true
		target := f.buildPath(1, playlistFile)
		if listed := f.expectListed(t, target, 1, 3); listed.Endlist || listed.TargetDuration != 8 {
			t.Errorf("end = %v, target duration = %d; expected false, 8", listed.Endlist, listed.TargetDuration)
		}
		if status := f.sendGet("/hls/show/index.m3u8").Code; status != http.StatusNotFound {
			t.Errorf("entry status = %d, expected 404", status)
		}
		f.finalizeEnd()
		if !f.expectListed(t, target, 1, 3).Endlist {
			t.Error("playlist has no EXT-X-ENDLIST after the final end")
		}
	})
}

func TestEachMP4BroadcastHasItsInitialization(t *testing.T) {
	const oldSection, newSection, fragment = "\x00\x00\x00\x09moov1", "\x00\x00\x00\x09moov2", "\x00\x00\x00\x08moof"
	f := newFixture(t)
	f.saveSegments(2, func(next *segment.Segment) {
		next.ContentType, next.Body = media.ContentTypeMP4, []byte(oldSection+fragment)
	})
	f.saveSegments(2, func(next *segment.Segment) { next.Discontinuity, next.Body = true, []byte(newSection+fragment) })
	for file, expected := range map[string]string{
		"init-0.mp4": oldSection, "init-1.mp4": newSection, "2.m4s": fragment, "3.m4s": newSection + fragment, "4.m4s": fragment,
		playlistFile: "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:2\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n" +
			"#EXT-X-START:TIME-OFFSET=-3.500\n#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n#EXT-X-MAP:URI=\"init-0.mp4\"\n#EXTINF:2.000,\n2.m4s\n" +
			"#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"init-1.mp4\"\n#EXTINF:2.000,\n3.m4s\n#EXTINF:2.000,\n4.m4s\n",
	} {
		response := f.sendGet(f.buildPath(2, file))
		if hasDigest := response.Header().Get(api.HeaderDigest) != ""; response.Body.String() != expected || hasDigest != (file == "3.m4s") {
			t.Errorf("%s = %q with digest %v, expected %q", file, response.Body, hasDigest, expected)
		}
	}
}

func TestRefusalsAreHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(3, nil)
		refusal := api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity, "full").WithRetryAfter(5 * time.Second)
		f.openErrors = slices.Repeat([]error{refusal}, 10)
		f.joinStream(t, "index.m3u8")
		for target, holdTime := range map[string]time.Duration{
			"/hls/show/index.m3u8": entryHoldTime, f.buildPath(1, playlistFile): playlistHoldTime, f.buildPath(1, "3.ts"): segmentHoldTime,
		} {
			f.openErrors = slices.Repeat([]error{refusal}, 100)
			startedAt := time.Now()
			response := f.sendGet(target)
			if elapsed := time.Since(startedAt); response.Header().Get("Retry-After") != "5" || elapsed > holdTime || elapsed < holdTime-retryInterval {
				t.Errorf("%s = %d after %v, expected a refusal after %v", target, response.Code, elapsed, holdTime)
			}
		}
	})
}

func TestRangeReloadWaitsForANewSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := newFixture(t), time.Now()
		f.saveSegments(3, nil)
		time.AfterFunc(2*time.Second, func() { f.saveSegments(1, nil) })
		request := httptest.NewRequest(http.MethodGet, f.joinStream(t, "index.m3u8"), nil)
		request.Header.Set("Range", "bytes=0-")
		for _, expected := range []time.Duration{0, 2 * time.Second, 5 * time.Second, 5 * time.Second} {
			recorder := httptest.NewRecorder()
			f.mux.ServeHTTP(recorder, request)
			if actual := time.Since(startedAt); actual != expected || recorder.Code != http.StatusOK {
				t.Fatalf("status %d at %v, expected 200 at %v", recorder.Code, actual, expected)
			}
		}
	})
}

func TestBlockingReloadsEndAtAMoveAndBeforeAnAnnouncedSwitch(t *testing.T) {
	f := newFixture(t)
	f.saveSegments(3, nil)
	target := f.joinStream(t, "index.m3u8") + "?poll_msn=4"
	checkReload := func(target string, expectedNumber uint64, expectsOffer bool) {
		t.Helper()
		var actual uint64
		f.service.blockReload = func(_ context.Context, writer http.ResponseWriter, _ token.Claims, position delivery.PlaylistPosition, _ time.Time, respond delivery.ReloadHandler) {
			actual = position.MediaSequence
			respond(writer, false)
		}
		control := f.expectListed(t, target, 1, 3).ServerControl
		if actual != expectedNumber || (control != nil && control.CanBlockReload) != expectsOffer {
			t.Errorf("the reload awaited segment %d and offers %+v, expected %d and CanBlockReload %v", actual, control, expectedNumber, expectsOffer)
		}
	}
	checkReload(target, 4, true)
	f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: f.SignToken(), Moved: true}}
	checkReload(f.sendGet(target).Header().Get("Location"), 0, false)
	for delay, expectsOffer := range map[time.Duration]bool{time.Hour: true, 2 * time.Second: false} {
		f.notice = raid.Notice{To: "other", SwitchAt: time.Now().Add(delay)}
		checkReload(target, 4, expectsOffer)
	}
}

func TestOutdatedReloadOpensNoSession(t *testing.T) {
	f := newFixture(t)
	f.openErrors = []error{errors.New("a session was opened")}
	f.service.blockReload = func(_ context.Context, writer http.ResponseWriter, _ token.Claims, _ delivery.PlaylistPosition, _ time.Time, respond delivery.ReloadHandler) {
		respond(writer, true)
	}
	target := f.members[0].PublicURL + f.buildPath(1, playlistFile)
	if response := f.sendGet(target + "?_HLS_msn=4"); response.Code != http.StatusTemporaryRedirect || response.Header().Get("Location") != target+"?hops=0" {
		t.Errorf("response = %d %v, expected 307 to %s", response.Code, response.Header(), target)
	}
}

func TestDrainWaitsForRedirectedPlayers(t *testing.T) {
	for redirectCount, expected := range map[int]time.Duration{0: 0, 1: lingerQuietTime, 30: maxLingerTime} {
		synctest.Test(t, func(t *testing.T) {
			f, startedAt := newFixture(t), time.Now()
			f.openErrors = slices.Repeat([]error{&delivery.Redirect{Target: f.members[1], Moved: true}}, redirectCount)
			for index := range redirectCount {
				time.AfterFunc(time.Duration(index)*time.Second, func() { f.sendGet(f.buildPath(1, "3.ts")) })
			}
			synctest.Wait()
			if err := f.service.WaitForMovedPlayers(t.Context()); err != nil || time.Since(startedAt) != expected {
				t.Errorf("after %d redirects the wait took %v, %v; expected %v", redirectCount, time.Since(startedAt), err, expected)
			}
		})
	}
}

func TestRedirectForms(t *testing.T) {
	f := newFixture(t)
	move := &delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, Moved: true}
	for _, testCase := range []struct {
		target   string
		redirect *delivery.Redirect
		status   int
		location string
	}{
		{f.buildPath(7, playlistFile) + "?hops=2", move, 301, "http://east-1/hls/show/s/T/7/east/media.m3u8"},
		{f.buildPath(7, "9.ts"), move, 307, "http://east-1/hls/show/s/T/7/east/9.ts"},
		{f.buildPath(7, playlistFile), &delivery.Redirect{Target: f.members[5], Token: "T", Hops: 1}, 307, "http://east-directory/hls/show/s/T/7/east/media.m3u8?hops=1&token=T"},
		{f.buildPath(7, "9.ts"), &delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, StaleOrigin: delivery.StaleAtOwnServer}, 307, "http://east-1/hls/show/s/T/7/east/9.ts?hops=1&stale=1"},
		{f.buildPath(7, "9.ts"), &delivery.Redirect{Target: f.members[1], Token: "T", Hops: 1, StaleOrigin: delivery.StaleAtStandby}, 307, "http://east-1/hls/show/s/T/7/east/9.ts?hops=1&stale=2"},
		{"/hls/show/index.m3u8?token=S", move, 307, "http://east-1/hls/show/index.m3u8?hops=1&token=T"},
		{"/hls/show/index.m3u8?region=west", &delivery.Redirect{Target: f.members[4], Hops: 2}, 307, "http://west-0/hls/show/index.m3u8?hops=2&region=west"},
	} {
		f.openErrors = []error{testCase.redirect}
		response := f.sendGet(testCase.target)
		isCacheable := strings.Contains(response.Header().Get("Cache-Control"), "max-age")
		if location := response.Header().Get("Location"); response.Code != testCase.status || location != testCase.location || isCacheable != (response.Code == 301) {
			t.Errorf("%d to %s, cacheable %v; expected %d to %s", response.Code, location, isCacheable, testCase.status, testCase.location)
		}
	}
}

func TestSignatureSurvivesMovesAndSteering(t *testing.T) {
	const element = "1.a%22%2Fb"
	f := newFixture(t)
	f.saveSegments(3, nil)
	target := f.joinStream(t, "index.m3u8?signature="+element)
	f.expectListed(t, target, 1, 3)
	manifest := f.sendGet(strings.Replace(target, playlistFile, steeringFile, 1)).Body.String()
	f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: "T", Moved: true}}
	if location := f.sendGet(target).Header().Get("Location"); !strings.Contains(location, element) || strings.Count(manifest, element) != 4 {
		t.Errorf("expected %s in %s and in all four URLs of %s", element, location, manifest)
	}
}

func TestSteeringNamesAvailableBackups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.members[1].Draining = true
		// fetchBackups returns the host of each clone whose token ranks the viewer as displaced.
		fetchBackups := func(target string) (manifest steeringManifest, hosts []string) {
			if err := json.Unmarshal(f.sendGet(target).Body.Bytes(), &manifest); err != nil {
				t.Fatal(err)
			}
			for _, clone := range manifest.PathwayClones {
				elements := strings.Split(clone.URIReplacement.PerVariantURIs["source"], "/")
				if claims, err := f.signer.VerifyToken(elements[6], time.Now().Add(pathwayPeriod-time.Second)); err == nil && claims.ViewerID == 1 {
					hosts = append(hosts, elements[2])
				}
			}
			slices.Sort(hosts[:max(len(hosts)-1, 0)]) // The backups in the viewer's region have no order.
			return manifest, hosts
		}
		firstURL := f.buildPath(7, steeringFile)
		manifest, hosts := fetchBackups(firstURL)
		if expected := []string{"east-2", "east-3", "west-0"}; !slices.Equal(hosts, expected) || manifest.PathwayPriority[0] != initialPathway {
			t.Fatalf("backups = %v with priority %v, expected %v after the initial pathway", hosts, manifest.PathwayPriority, expected)
		}

		current := manifest.PathwayPriority[2]
		f.members[2].Live = false
		for range 200 {
			time.Sleep(steeringTTL)
			manifest, hosts = fetchBackups(manifest.ReloadURI + "?_HLS_pathway=" + current)
		}
		if !slices.Equal(hosts, []string{"east-3", "west-0"}) || manifest.PathwayPriority[0] != current || !strings.HasPrefix(manifest.ReloadURI, "http://east-directory/") {
			t.Errorf("after an hour, backups = %v in %+v", hosts, manifest)
		}
		if _, hosts := fetchBackups(firstURL); hosts != nil {
			t.Errorf("a token that expired %v after its issue was renewed for %v", token.Lifetime, hosts)
		}
	})
}

func FuzzSessionPath(f *testing.F) {
	f.Add("1", "east", "2.ts", "hops=1")
	f.Add("0", "a\"\n#EXT", "steering.json", "_HLS_pathway=%22")
	f.Add("18446744073709551615", "west", "media.m3u8", "hops=-1")
	f.Add("1", "east", "media.m3u8", "_HLS_msn=6&_HLS_part=x")
	f.Add("-1", "east", "init-0.mp4", "")
	fixture := newFixture(f)
	fixture.saveSegments(5, nil)
	fixture.finalizeEnd() // No reload blocks.
	prefix := "/hls/show/s/" + fixture.SignToken() + "/"
	f.Fuzz(func(t *testing.T, first, region, file, query string) {
		values, _ := url.ParseQuery(query)
		response := fixture.sendGet(prefix + url.PathEscape(first) + "/" + url.PathEscape(region) + "/" + url.PathEscape(file) + "?" + values.Encode())
		isValid := true
		switch response.Header().Get("Content-Type") {
		case "application/json", "application/problem+json":
			isValid = json.Valid(response.Body.Bytes())
		case vod.ContentType:
			isValid = new(playlist.Media).Unmarshal(response.Body.Bytes()) == nil
		}
		if !isValid || response.Code >= http.StatusInternalServerError {
			t.Errorf("response = %d %s", response.Code, response.Body)
		}
	})
}
