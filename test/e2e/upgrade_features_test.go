package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// These checks cover what scripts/store-release-fixture.sh stores for 0.7.0 and later releases.

const usageFileLayout = "20060102T1504Z.json"

func listFixtureFiles(t *testing.T, fixture, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(fixture, pattern))
	requireNoError(t, err)
	return paths
}

func readFixtureFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	return string(content)
}

func checkStoredBody(t *testing.T, c *testcluster.Cluster, path, expected string) {
	t.Helper()
	if actual := waitForStatus(t, http.StatusOK, http.MethodGet, c.DirectoryURLs[0]+"/v1/streams/"+path, "", ""); string(actual) != expected {
		t.Errorf("%s = %q, expected %q", path, actual, expected)
	}
}

// A restore starts a new feed.
func checkStoredEvents(t *testing.T, c *testcluster.Cluster, fixture string, isEtcdLost bool) {
	var expected, actual struct {
		Events []map[string]any
		Next   string
	}
	requireNoError(t, json.Unmarshal([]byte(readFixtureFile(t, filepath.Join(fixture, "events.json"))), &expected))
	eventsURL := c.DirectoryURLs[0] + "/v1/admin/events"
	if isEtcdLost {
		waitForStatus(t, http.StatusGone, http.MethodGet, eventsURL+"?after="+expected.Next, c.AdminToken, "")
		return
	}
	body := waitForStatus(t, http.StatusOK, http.MethodGet, fmt.Sprint(eventsURL, "?limit=", len(expected.Events)), c.AdminToken, "")
	if requireNoError(t, json.Unmarshal(body, &actual)); len(expected.Events) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("events = %+v, expected %+v", actual, expected)
	}
}

// moveUsageIntoTheLastDay changes the minute of each usage file, which only its name has. Older files would expire.
func moveUsageIntoTheLastDay(t *testing.T, fixture string) {
	for index, path := range listFixtureFiles(t, fixture, "server-*/usage/*.json") {
		minute := time.Now().UTC().Add(-time.Hour + time.Duration(2*index)*time.Minute)
		requireNoError(t, os.Rename(path, filepath.Join(filepath.Dir(path), minute.Format(usageFileLayout))))
	}
}

// Only the recorder has fetched segments.
func checkStoredUsage(t *testing.T, c *testcluster.Cluster, fixture string) {
	actual := make(map[string]int)
	for _, path := range listFixtureFiles(t, fixture, "server-*/usage/*.json") {
		minute, err := time.Parse(usageFileLayout, filepath.Base(path))
		requireNoError(t, err)
		var report struct {
			Incomplete bool
			Streams    []struct {
				Stream string
				Bytes  int
			}
		}
		testwait.WaitUntil(t, progressTimeout, func() error {
			report.Incomplete = false
			body := waitForStatus(t, http.StatusOK, http.MethodGet, c.DirectoryURLs[0]+"/v1/admin/usage?minute="+minute.Format(time.RFC3339), c.AdminToken, "")
			if requireNoError(t, json.Unmarshal(body, &report)); report.Incomplete {
				return fmt.Errorf("usage = %s, expected a complete minute", body)
			}
			return nil
		})
		for _, usage := range report.Streams {
			actual[usage.Stream] += usage.Bytes
		}
	}
	if expected := map[string]int{"recorded": storedSegmentCount * len("segment 0")}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("bytes of the stored usage = %v, expected %v", actual, expected)
	}
}

// Each index has two parts. The last segment was open when the cluster stopped.
func checkStoredParts(t *testing.T, c *testcluster.Cluster, fixture string) {
	for index := range storedSegmentCount {
		for part := range 2 {
			checkStoredBody(t, c, fmt.Sprintf("parts/segments/%d/parts/%d", index+1, part), fmt.Sprintf("part %d.%d", index, part))
		}
		if index < storedSegmentCount-1 {
			checkStoredBody(t, c, fmt.Sprint("parts/segments/", index+1), fmt.Sprintf("part %d.0part %[1]d.1", index))
		}
	}
	if number := publishTexts(t, c, "parts", readStoredKey(t, fixture, "parts"), "next"); number <= storedSegmentCount {
		t.Errorf("number %d follows the open number %d", number, storedSegmentCount)
	}
}

// The rendition "low" has skipped index 1.
func checkStoredRenditions(t *testing.T, c *testcluster.Cluster, fixture string) {
	for index := range storedSegmentCount {
		path := fmt.Sprint("renditions/segments/", index+1)
		checkStoredBody(t, c, path, fmt.Sprint("high ", index))
		if index == 1 {
			waitForStatus(t, http.StatusGone, http.MethodGet, c.DirectoryURLs[0]+"/v1/streams/"+path+"?rendition=low", "", "")
		} else {
			checkStoredBody(t, c, path+"?rendition=low", fmt.Sprint("low ", index))
		}
	}
	if number := publishTexts(t, c, "renditions", readStoredKey(t, fixture, "renditions"), "next"); number <= storedSegmentCount {
		t.Errorf("number %d follows number %d", number, storedSegmentCount)
	}
}

// The run has sent init.mp4 and its first fragment.
func checkStoredFFmpegRun(t *testing.T, c *testcluster.Cluster, fixture string) {
	const section, fragment = "\x00\x00\x00\x08moov", "\x00\x00\x00\x08moof"
	checkStoredBody(t, c, "ffmpeg/segments/1", section+fragment)
	fileURL := c.DirectoryURLs[0] + "/ingest/ffmpeg/" + readStoredKey(t, fixture, "ffmpeg") + "/1/index1.m4s"
	var saved struct{ Number uint64 }
	requireNoError(t, json.Unmarshal(waitForStatus(t, http.StatusCreated, http.MethodPut, fileURL, "", fragment), &saved))
	checkStoredBody(t, c, fmt.Sprint("ffmpeg/segments/", saved.Number), section+fragment)
}

// A recorder keeps the stored recording, and adds only the new segment.
func checkStoredRecording(t *testing.T, c *testcluster.Cluster, fixture string) {
	recorder := c.NewCommand("record", "recorded", "--to="+filepath.Join(fixture, "recordings"))
	recorder.Stderr = t.Output()
	requireNoError(t, recorder.Start())
	defer func() { _, _ = recorder.Process.Kill(), recorder.Wait() }() // The errors only report the kill.
	publishTexts(t, c, "recorded", readStoredKey(t, fixture, "recorded"), "segment 3")
	testwait.WaitUntil(t, progressTimeout, func() error {
		var actual []string
		for _, playlist := range listFixtureFiles(t, fixture, "recordings/recorded/*/index.m3u8") {
			for _, uri := range listPlaylistURIs(readFixtureFile(t, playlist)) {
				actual = append(actual, strings.TrimPrefix(readFixtureFile(t, filepath.Join(filepath.Dir(playlist), uri)), "segment "))
			}
		}
		if slices.Sort(actual); !slices.Equal(actual, []string{"0", "1", "2", "3"}) {
			return fmt.Errorf("the recordings have the segments %q, expected 0 to 3 once each", actual)
		}
		return nil
	})
}
