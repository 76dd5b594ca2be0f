package hlsupload

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
)

// encodeFiles returns the three files of 6 s of ffmpeg's HLS output, and the playlist that follows each.
func encodeFiles(t *testing.T, options string) (bodies, playlists []string) {
	directory := t.TempDir()
	mediatest.RunFFmpeg(t, nil, slices.Concat(mediatest.BuildEncoderArguments(6, false), strings.Fields(options+" -f hls"), []string{filepath.Join(directory, "index.m3u8")})...)
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	for index := range 3 {
		name := fmt.Sprintf("index%d.ts", index)
		prefix, _, _ := strings.Cut(readFile("index.m3u8"), name)
		bodies, playlists = append(bodies, readFile(name)), append(playlists, prefix+name+"\n")
	}
	return bodies, playlists
}

func TestDurationsAtVariableFrameRatesAndWithoutVideo(t *testing.T) {
	const variableRate = "-vf select='lt(mod(t,2),0.5)' -fps_mode vfr -force_key_frames expr:gte(t,n_forced*2) -bf 0"
	for _, testCase := range []struct {
		options      string
		hasPlaylists bool
		expected     string
	}{
		{variableRate, true, "2.0 2.0 0.5"},
		{variableRate + " -an", true, "2.0 2.0 0.5"},
		{variableRate, false, "0.5 2.0 2.0"},
		{"-vf fps=0.5 -g 1 -an", true, "2.0 2.0 2.0"},
		{"-g 60 -r 25 -an -hls_flags round_durations", true, "2.4 2.4 1.2"},
		{"-vn", true, "2.0 2.0 2.0"},
		{"-vn", false, "2.0 2.0 2.0"},
	} {
		bodies, playlists := encodeFiles(t, testCase.options)
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{}
			server := newTestServer(cluster)
			for index, body := range bodies {
				var upload sync.WaitGroup
				upload.Go(func() { server.putFile(fmt.Sprintf("index%d.ts", index), body) })
				if time.Sleep(100 * time.Millisecond); testCase.hasPlaylists {
					server.putFile("index.m3u8", playlists[index])
				}
				upload.Wait()
			}
			var durations []string
			for _, saved := range cluster.saved {
				durations = append(durations, fmt.Sprintf("%.1f", saved.Duration.Seconds()))
			}
			if actual := strings.Join(durations, " "); actual != testCase.expected || len(cluster.endedIDs) > 0 {
				t.Errorf("%+v: durations = %s with %d restarts", testCase, actual, len(cluster.endedIDs))
			}
		})
	}
}

func TestEndOfUnusualPlaylistsEndsTheBroadcast(t *testing.T) {
	for _, testCase := range []struct{ index, targetDuration, duration string }{
		{"20260101120000", "2", "2.000000"}, // -hls_start_number_source datetime
		{"0", "0", "0.400000"},              // -hls_time 0.4
		{"0", "2", "0"},                     // -hls_flags round_durations
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, name := &fakeCluster{}, "index"+testCase.index+".ts"
			server := newTestServer(cluster)
			server.putFile(name, "a")
			status := server.putFile("index.m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:%s\n#EXT-X-MEDIA-SEQUENCE:%s\n#EXTINF:%s,\n%s\n#EXT-X-ENDLIST\n",
				testCase.targetDuration, testCase.index, testCase.duration, name))
			if status != 204 || len(cluster.endedIDs) != 1 {
				t.Errorf("%+v: status = %d with %d ended broadcasts, expected 204 and 1", testCase, status, len(cluster.endedIDs))
			}
		})
	}
}

func TestEncoderWithoutPlaylistsWaitsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		newTestServer(&fakeCluster{}).putSegments("a0 a1 a2 a3 a4")
		if elapsed := time.Since(startedAt); elapsed > time.Second {
			t.Errorf("5 uploads took %v, expected at most 1s", elapsed)
		}
	})
}

func TestLostFilesAreLogged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server, other := newTestServer(cluster), newTestServer(cluster)
		var log strings.Builder
		server.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
		expectLog := func(expected string) {
			t.Helper()
			if actual := log.String(); strings.Count(actual, "\n") != min(len(expected), 1) || !strings.Contains(actual, expected) {
				t.Errorf("log = %q, expected %q", actual, expected)
			}
			log.Reset()
		}
		server.putSegments("a0")
		other.putSegments("a1")
		server.putSegments("a2")
		expectLog("")
		server.putSegments("a5")
		expectLog("stream=show file_count=2 last_index=4")
		server.putFile("index.m3u8", formatEndedPlaylist(8))
		expectLog("stream=show file_count=3 last_index=8")
		server.putSegments("b0")
		for index := range 3 {
			server.putFile("index.m3u8", strings.TrimSuffix(formatEndedPlaylist(index), "#EXT-X-ENDLIST\n"))
		}
		expectLog("playlists without their files")
	})
}
