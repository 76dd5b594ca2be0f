package streamlog_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/streamlog"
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
		runWithHLSCluster(t, func(c *hlsCluster) {
			for index, body := range bodies {
				c.pending.Go(func() { c.putFile(0, fmt.Sprintf("1/index%d.ts", index), body) })
				if time.Sleep(100 * time.Millisecond); testCase.hasPlaylists {
					c.putFile(0, "1/index.m3u8", playlists[index])
				}
				c.pending.Wait()
			}
			var durations []string
			uploads, err := c.GetService(0).ListUploads(c.t.Context(), streamlog.HLSTestStream)
			for _, saved := range uploads {
				if durations = append(durations, fmt.Sprintf("%.1f", saved.Duration.Seconds())); saved.Discontinuity {
					c.t.Errorf("%+v: segment %d has a discontinuity", testCase, saved.Number)
				}
			}
			if actual := strings.Join(durations, " "); actual != testCase.expected {
				c.t.Errorf("%+v: durations = %s with error %v", testCase, actual, err)
			}
		})
	}
}

// Audio alone beside a complete variant is a rendition. It joins late here, so the first files have two numbers.
func TestSeparateAudioAndVideoRefuseTheirRun(t *testing.T) {
	for options, expectedCount := range map[[2]string]int{{"-vn", "-an"}: 1, {"-an", "-vn"}: 1, {"-vn", ""}: 4, {"", "-vn"}: 4} {
		first, _ := encodeFiles(t, options[0])
		second, _ := encodeFiles(t, options[1])
		runWithHLSCluster(t, func(c *hlsCluster) {
			for index := range first {
				c.putFile(0, fmt.Sprintf("1/first%d.ts", index), first[index])
				c.putFile(0, fmt.Sprintf("1/second%d.ts", index), second[index])
			}
			uploads, _ := c.GetService(0).ListUploads(c.t.Context(), streamlog.HLSTestStream)
			if len(uploads) != expectedCount || strings.Contains(c.responses.String(), "separate variants") != (expectedCount == 1) {
				c.t.Errorf("%q: %d files were saved, expected %d:\n%s", options, len(uploads), expectedCount, &c.responses)
			}
		})
	}
}

func TestEncoderWithoutPlaylistsWaitsOnce(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		startedAt := time.Now()
		if c.putFiles(0, "A a0 a1 a2 a3 a4"); time.Since(startedAt) > time.Second {
			c.t.Errorf("5 uploads took %v, expected at most 1s", time.Since(startedAt))
		}
		c.expectSaved("Aa0 Aa1 Aa2 Aa3 Aa4")
	})
}

func (c *hlsCluster) expectSaved(expected string) {
	c.t.Helper()
	if actual := c.describeSaved(); actual != expected {
		c.t.Errorf("saved %q, expected %q:\n%s", actual, expected, &c.responses)
	}
}

func TestEndOfUnusualPlaylistsEndsTheBroadcast(t *testing.T) {
	for _, testCase := range []struct{ index, targetDuration, duration string }{
		{"20260101120000", "2", "2.000000"}, // -hls_start_number_source datetime
		{"0", "0", "0.400000"},              // -hls_time 0.4
		{"0", "2", "0"},                     // -hls_flags round_durations
	} {
		runWithHLSCluster(t, func(c *hlsCluster) {
			name := "index" + testCase.index + ".ts"
			c.putFile(0, "1/"+name, "a")
			c.putFile(0, "1/index.m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-TARGETDURATION:%s\n#EXT-X-MEDIA-SEQUENCE:%s\n#EXTINF:%s,\n%s\n#EXT-X-ENDLIST\n",
				testCase.targetDuration, testCase.index, testCase.duration, name))
			c.expectSaved("a end")
		})
	}
}

// startSlowRequest sends the header of a request of run 1 with the first key. finishRequest sends its body, and returns its status.
func (c *hlsCluster) startSlowRequest(method, name string) (finishRequest func(body string) int) {
	reader, writer := io.Pipe()
	status := make(chan int)
	go func() {
		response := httptest.NewRecorder()
		c.muxes[0].ServeHTTP(response, httptest.NewRequest(method, "/ingest/"+streamlog.HLSTestStream+"/secret0/1/"+name, reader))
		status <- response.Code
	}()
	synctest.Wait()
	return func(body string) int {
		_, _ = io.Copy(writer, strings.NewReader(body))
		_ = writer.Close()
		return <-status
	}
}

func TestRequestWithRevokedKeyChangesNothing(t *testing.T) {
	section := formatBox("moov", "revoked")
	for name, body := range map[string]string{"init.mp4": section, "index500.m4s": section + formatBox("moof", "")} {
		runWithHLSCluster(t, func(c *hlsCluster) {
			finishRequest := c.startSlowRequest(http.MethodPut, name)
			c.keyVersion.Add(1)
			c.putFiles(0, "A")
			if actual := finishRequest(body); actual != http.StatusUnauthorized {
				c.t.Errorf("status of %s with the revoked key = %d, expected 401", name, actual)
			}
			c.putFiles(0, "a0 a1")
			c.expectSaved("Aa0 Aa1")
		})
	}
}

func TestAnnouncedFileDelaysItsSuccessor(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.putFiles(0, "A a0")
		finishRequest := c.startSlowRequest(http.MethodPost, "index1.m4s/arriving")
		c.putLater(2*time.Second, 0, "a2")
		time.Sleep(8 * time.Second)
		c.putFiles(0, "a1")
		finishRequest("")
		c.expectSaved("Aa0 Aa1 Aa2")
	})
}

func TestLostFilesAreLogged(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		expectLog := func(expected string) {
			c.t.Helper()
			if actual := c.log.String(); strings.Count(actual, "\n") != min(len(expected), 1) || !strings.Contains(actual, expected) {
				c.t.Errorf("log = %q, expected %q", actual, expected)
			}
			c.log.Reset()
		}
		c.putFiles(0, "A a0")
		c.putFiles(1, "a1")
		c.putFiles(0, "a2")
		expectLog("")
		c.putFiles(0, "a5")
		expectLog("file_count=2 last_index=4")
		c.putFiles(0, "a8.")
		expectLog("file_count=3 last_index=8")
		c.putFiles(0, "B b0")
		for index := range 3 {
			c.putFile(0, "2/index.m3u8", fmt.Sprintf("#EXTM3U\n#EXTINF:2.0,\nindex%d.m4s\n", index))
		}
		expectLog("playlists without their files")
		c.putFiles(0, "C c0 c1 c1.")
		expectLog("")
	})
}

// putFastRuns sends two to six consecutive runs without pacing, through a load balancer that delays each request by up
// to 10 ms. It returns the expected result of describeSaved.
func (c *hlsCluster) putFastRuns(seed uint64, serverCount int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	c.etcdDelay = []time.Duration{2, 20, 80}[random.IntN(3)] * time.Millisecond
	maxGap := []time.Duration{50, 500}[random.IntN(2)] * time.Millisecond
	var sentAt time.Duration
	var savedRuns []string
	for _, name := range "abcdef"[:2+random.IntN(5)] {
		section := strings.ToUpper(string(name))
		labels, saved := []string{section}, []string(nil)
		for index := range 2 + random.IntN(7) {
			label := fmt.Sprintf("%c%d", name, index)
			labels, saved = append(labels, label), append(saved, section+label)
		}
		interval := time.Duration(1+random.IntN(4)) * time.Millisecond
		for _, label := range append(labels, labels[len(labels)-1]+".") {
			sentAt += interval
			c.putLater(sentAt+drawDuration(10*time.Millisecond), random.IntN(serverCount), label)
		}
		sentAt += 40*time.Millisecond + drawDuration(maxGap)
		savedRuns = append(savedRuns, strings.Join(saved, " "))
	}
	return strings.Join(savedRuns, " | ") + " end"
}

const fastRunSeedCount uint64 = 30

func TestFastRunsAtOneServerAreAllSaved(t *testing.T) {
	for seed := range fastRunSeedCount {
		runWithHLSCluster(t, func(c *hlsCluster) { c.expectSaved(c.putFastRuns(seed, 1)) })
	}
}

func TestNamedFastRunsAtSeveralServersAreAllSaved(t *testing.T) {
	var failedSeeds []uint64
	for seed := range fastRunSeedCount {
		runWithHLSCluster(t, func(c *hlsCluster) {
			if expected := c.putFastRuns(seed, 3); c.describeSaved() != expected {
				failedSeeds = append(failedSeeds, seed)
			}
		})
	}
	if len(failedSeeds) > 0 {
		t.Errorf("seeds %v have lost files, expected none", failedSeeds)
	}
}
