package hls

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

const partDuration = 500 * time.Millisecond

func (f *fixture) FetchPart(_ context.Context, number uint64, index int) (*segment.Part, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open.GetNumber() != number || index >= len(f.open.Parts) {
		return nil, segment.ErrNotSaved
	}
	return f.open.Parts[index], nil
}

// abandonedNumber is a segment of which only the holders have part 0.
const abandonedNumber = 50

func (f *fixture) ReadPart(_ context.Context, _ cluster.ReplicaKey, number uint64, index int) (*segment.Part, error) {
	if number != abandonedNumber || index > 0 {
		return nil, segment.ErrExpired
	}
	return &segment.Part{Segment: segment.Info{Number: number}, Body: []byte("abandoned part")}, nil
}

func (f *fixture) WritePart(_ context.Context, writer http.ResponseWriter, requested *segment.Part) error {
	_, err := writer.Write(requested.Body)
	return err
}

// savePartedSegment appends a whole segment of two parts.
func (f *fixture) savePartedSegment() {
	f.changeState(func() { f.open = nil })
	f.saveSegments(1, func(saved *segment.Segment) {
		saved.Duration, saved.PartCount = 2*partDuration, 2
		saved.Parts = []segment.PartInfo{{Duration: partDuration, IsIndependent: true}, {Index: 1, Duration: partDuration}}
	})
}

// saveOpenParts opens the next segment with count parts. modify, unless nil, changes its description.
func (f *fixture) saveOpenParts(count int, modify func(*segment.Info)) {
	f.changeState(func() {
		newest := f.saved[len(f.saved)-1].Number
		f.open = &replica.OpenSegment{Info: segment.Info{Number: newest + 1, PreviousNumber: newest}}
		if modify != nil {
			modify(&f.open.Info)
		}
		for index := range count {
			info := segment.PartInfo{Index: index, Duration: partDuration, IsIndependent: index == 0}
			f.open.Parts = append(f.open.Parts, &segment.Part{PartInfo: info, Segment: f.open.Info, Body: fmt.Append(nil, "part ", index)})
		}
	})
	f.saveSegments(0, nil) // Wakes the blocked reloads.
}

// openLowLatencySession returns the URL of the media playlist.
func (f *fixture) openLowLatencySession() string {
	return strings.Split(f.sendGet("/hls/show/low-latency.m3u8").Body.String(), "\n")[3]
}

func TestLowLatencyPlaylistListsSavedPartsAndHintsTheNext(t *testing.T) {
	f := newFixture(t)
	f.savePartedSegment()
	playlistURL := f.openLowLatencySession()
	f.saveOpenParts(2, func(info *segment.Info) { info.Discontinuity, info.DiscontinuityCount = true, 1 })
	const expected = `#EXTM3U
#EXT-X-VERSION:3
#EXT-X-TARGETDURATION:1
#EXT-X-MEDIA-SEQUENCE:1
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.500
#EXT-X-PART-INF:PART-TARGET=0.500
#EXT-X-START:TIME-OFFSET=-0.500
#EXT-X-PART:DURATION=0.500000,URI="1.0.ts",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.500000,URI="1.1.ts"
#EXTINF:1.000,
1.ts
#EXT-X-DISCONTINUITY
#EXT-X-PART:DURATION=0.500000,URI="2.0.ts",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.500000,URI="2.1.ts"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="2.2.ts"
`
	if actual := f.sendGet(playlistURL).Body.String(); actual != expected {
		t.Errorf("playlist is\n%s\nexpected\n%s", actual, expected)
	}
	if actual := f.sendGet(f.buildPath(1, "2.1.ts")).Body.String(); actual != "part 1" {
		t.Errorf("body is %q, expected that of part 1", actual)
	}
	for _, file := range []string{"2.1024.ts", "2.-1.ts", "0.0.ts", "2.1.mp3", "2.1.1.ts", "init-2.1.ts"} {
		if actual := f.sendGet(f.buildPath(1, file)).Code; actual != http.StatusNotFound {
			t.Errorf("status of %s = %d, expected 404", file, actual)
		}
	}
	if actual := f.sendGet(f.buildPath(1, playlistFile)).Body.String(); strings.Contains(actual, "PART") {
		t.Errorf("an ordinary session's playlist is\n%s\nexpected no part", actual)
	}
}

func TestPartOfAnAbandonedSegmentIsReadFromTheHolders(t *testing.T) {
	f := newFixture(t)
	f.savePartedSegment()
	if response := f.sendGet(f.buildPath(1, fmt.Sprint(abandonedNumber, ".0.ts"))); response.Body.String() != "abandoned part" {
		t.Errorf("response is %d %q, expected the saved part", response.Code, response.Body)
	}
	if actual := f.sendGet(f.buildPath(1, fmt.Sprint(abandonedNumber, ".1.ts"))).Code; actual != http.StatusNotFound {
		t.Errorf("status of a part that was never saved = %d, expected 404", actual)
	}
}

func TestLowLatencyEntryOfABroadcastWithoutPartsEqualsTheIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.saveSegments(5, nil)
		if actual, expected := f.sendGet("/hls/show/low-latency.m3u8").Body.String(), f.sendGet("/hls/show/index.m3u8").Body.String(); actual != expected {
			t.Errorf("playlist is\n%s\nexpected\n%s", actual, expected)
		}
	})
}

func TestPlaylistOmitsAnOpenSegmentThatDoesNotFollowTheNewest(t *testing.T) {
	for name, modify := range map[string]func(*segment.Info){
		"missing predecessor": func(info *segment.Info) { info.Number, info.PreviousNumber = 3, 2 },
		"jump":                func(info *segment.Info) { info.Number = 100 },
		"other container":     func(info *segment.Info) { info.ContentType = "video/mp4" },
	} {
		f := newFixture(t)
		f.savePartedSegment()
		playlistURL := f.openLowLatencySession()
		f.saveOpenParts(2, modify)
		if actual := f.sendGet(playlistURL).Body.String(); !strings.HasSuffix(actual, "1.ts\n#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"2.0.ts\"\n") {
			t.Errorf("%s: playlist is\n%s\nexpected it to end with segment 1", name, actual)
		}
	}
}

func TestTargetDurationCoversTheOpenSegment(t *testing.T) {
	f := newFixture(t)
	f.savePartedSegment()
	playlistURL := f.openLowLatencySession()
	f.saveOpenParts(12, nil)
	if actual := f.sendGet(playlistURL).Body.String(); !strings.Contains(actual, "TARGETDURATION:6\n") {
		t.Errorf("playlist is\n%s\nexpected a target duration of 6", actual)
	}
}

func TestBlockingReloadWaitsForItsPart(t *testing.T) {
	for directive, expected := range map[string]time.Duration{
		"_HLS_msn=1&_HLS_part=1": 0, "_HLS_msn=1&_HLS_part=2": partDuration, "_HLS_msn=2&_HLS_part=0": partDuration,
		"_HLS_msn=2&_HLS_part=1": 2 * partDuration, "_HLS_msn=2": 2 * partDuration, "_HLS_msn=2&_HLS_part=18446744073709551615": 3 * partDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			f.savePartedSegment()
			playlistURL, startedAt := f.openLowLatencySession(), time.Now()
			time.AfterFunc(partDuration, func() { f.saveOpenParts(1, nil) })
			time.AfterFunc(2*partDuration, f.savePartedSegment)
			time.AfterFunc(3*partDuration, func() { f.saveOpenParts(1, nil) })
			if response := f.sendGet(playlistURL + "&" + directive); response.Code != http.StatusOK || time.Since(startedAt) != expected {
				t.Errorf("%s = %d after %v, expected 200 after %v", directive, response.Code, time.Since(startedAt), expected)
			}
			time.Sleep(3 * partDuration)
		})
	}
}

func TestMoveOfALowLatencySessionKeepsItsDirectiveAndIsNotCached(t *testing.T) {
	f := newFixture(t)
	f.savePartedSegment()
	playlistURL := f.openLowLatencySession()
	f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: f.SignToken(), Moved: true}}
	response := f.sendGet(playlistURL + "&_HLS_msn=1&_HLS_part=1")
	location := response.Header().Get("Location")
	if response.Code != http.StatusTemporaryRedirect || !strings.HasSuffix(location, "?_HLS_msn=1&_HLS_part=1&part_target=500&target_duration=1") {
		t.Fatalf("response is %d to %s, expected 307 with the directive and both targets", response.Code, location)
	}
	if actual := f.sendGet(location).Body.String(); !strings.Contains(actual, "CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK") {
		t.Errorf("the moved session's playlist is\n%s\nexpected blocking reloads", actual)
	}
}

func TestLowLatencySessionOfMP4StartsWithThreeSegments(t *testing.T) {
	for contentType, expectedFirst := range map[string]int{"video/mp2t": 5, "video/mp4": 3} {
		f := newFixture(t)
		for range 5 {
			f.savePartedSegment()
			f.saved[len(f.saved)-1].ContentType = contentType
		}
		entry := f.sendGet("/hls/show/low-latency.m3u8").Body.String()
		if expected := fmt.Sprintf("/%d/east/media.m3u8?part_target=500", expectedFirst); !strings.Contains(entry, expected) {
			t.Errorf("entry of %s = %s, expected a URL that ends with %s", contentType, entry, expected)
		}
	}
}

func TestPartDurationsAddUpAtFractionalFrameRates(t *testing.T) {
	part := segment.PartInfo{Duration: 12 * 1001 * time.Second / 30000}
	parent := &segment.Segment{Info: segment.Info{Number: 1}, Parts: []segment.PartInfo{part}}
	if line := string(appendPart(nil, &parent.Info, part, fileNames{})); !strings.HasPrefix(line, "#EXT-X-PART:DURATION=0.400400,") {
		t.Errorf("line = %q, expected a duration of 0.4004 s", line)
	}
	snapshot := &replica.Snapshot{Segments: []*segment.Segment{parent}}
	if actual := listParts(snapshot, []segment.Info{parent.Info}, time.Hour, 0).target; actual != 401*time.Millisecond {
		t.Errorf("PART-TARGET = %v, expected 401ms, which the part does not exceed", actual)
	}
}
