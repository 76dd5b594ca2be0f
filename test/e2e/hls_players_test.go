package e2e

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

var encoderOptions = flag.String("hls-options", "", `ffmpeg options for TestPlayersContinueThroughFaults, such as "-hls_segment_type fmp4"`)

// videoPlayer is a running HLS player.
type videoPlayer interface {
	// getPlayedTime returns the duration of the video that the player has decoded and output.
	getPlayedTime() time.Duration
	describeState() string
}

// pipePlayer is a player that writes its frames to standard output as raw I420 or YUV4MPEG2.
type pipePlayer struct {
	frameCount atomic.Int64
	logPath    string
	process    *os.Process
}

func startPipePlayer(t *testing.T, argv ...string) *pipePlayer {
	t.Helper()
	player := &pipePlayer{logPath: filepath.Join(t.TempDir(), "player.log")}
	log, err := os.Create(player.logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	frames, output, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	command := exec.CommandContext(t.Context(), mediatest.RequireProgram(t, argv[0]), argv[1:]...)
	command.Stdout, command.Stderr = output, log
	if argv[0] == "cvlc" && os.Geteuid() == 0 {
		// VLC runs only without root privileges, and opens its output by name.
		const nobody = 65534
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		command.Dir = os.TempDir()
		if err := output.Chown(nobody, nobody); err != nil {
			t.Fatal(err)
		}
	}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	player.process = command.Process
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		player.countFrames(bufio.NewReader(frames))
		_ = frames.Close()
		_ = command.Wait() // The end of the test kills the player.
	}()
	t.Cleanup(func() { <-finished })
	return player
}

// countFrames counts the frames that differ from their predecessor, because VLC repeats the last
// frame during a stall.
func (p *pipePlayer) countFrames(reader *bufio.Reader) {
	frame, previous := make([]byte, mediatest.FrameBytes), make([]byte, mediatest.FrameBytes)
	for {
		if prefix, _ := reader.Peek(5); string(prefix) == "YUV4M" || string(prefix) == "FRAME" {
			_, _ = reader.ReadString('\n') // The next read reports an error.
			continue
		}
		if _, err := io.ReadFull(reader, frame); err != nil {
			return
		}
		if !bytes.Equal(frame, previous) {
			p.frameCount.Add(1)
		}
		frame, previous = previous, frame
	}
}

func (p *pipePlayer) getPlayedTime() time.Duration {
	return time.Duration(p.frameCount.Load()) * time.Second / mediatest.FrameRate
}

func (p *pipePlayer) describeState() string {
	log, _ := os.ReadFile(p.logPath) // A missing file is no output.
	return string(log[max(len(log)-1500, 0):])
}

// waitForPlayback waits until each player has played duration more, and logs the longest
// interval in which each made no progress.
func waitForPlayback(t *testing.T, phase string, players map[string]videoPlayer, duration time.Duration) {
	t.Helper()
	type progress struct {
		initial, latest, longestPause time.Duration
		advancedAt                    time.Time
	}
	states := make(map[string]*progress)
	for name, player := range players {
		played := player.getPlayedTime()
		states[name] = &progress{initial: played, latest: played, advancedAt: time.Now()}
	}
	testwait.WaitUntil(t, progressTimeout, func() (err error) {
		time.Sleep(100 * time.Millisecond) // Limits the load of polling on the browser.
		var stalled []string
		for name, state := range states {
			state.longestPause = max(state.longestPause, time.Since(state.advancedAt))
			if played := players[name].getPlayedTime(); played > state.latest {
				state.latest, state.advancedAt = played, time.Now()
			}
			if state.latest-state.initial < duration {
				stalled = append(stalled, fmt.Sprintf("%s played %v of %v: %s", name, state.latest-state.initial, duration, players[name].describeState()))
			}
		}
		if stalled != nil {
			return fmt.Errorf("%s:\n%s", phase, strings.Join(stalled, "\n"))
		}
		return nil
	})
	summary := phase + ", longest pause:"
	for _, name := range slices.Sorted(maps.Keys(states)) {
		summary += fmt.Sprintf(" %s %.1fs;", name, states[name].longestPause.Seconds())
	}
	t.Log(summary)
}

// waitForAudience returns the servers with viewers of stream, once these have viewerCount in all.
func waitForAudience(t *testing.T, c *testcluster.Cluster, stream string, viewerCount int) (servers []string) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		status, actual := c.GetStream(stream), 0
		servers = nil
		for _, replica := range status.Replicas {
			if actual += replica.ViewerCount; replica.ViewerCount > 0 {
				servers = append(servers, replica.Server)
			}
		}
		if actual != viewerCount {
			return fmt.Errorf("%d viewers, expected %d: %+v", actual, viewerCount, status)
		}
		return nil
	})
	return servers
}

func startGStreamer(t *testing.T, element, entryURL string) videoPlayer {
	return startPipePlayer(t, "gst-launch-1.0", "-q", element, "uri="+entryURL, "audio-sink=fakesink sync=true",
		"video-sink=videoconvert ! video/x-raw,format=I420 ! fdsink sync=true")
}

func startStockPlayers(t *testing.T, entryURL string) map[string]videoPlayer {
	return map[string]videoPlayer{
		"ffmpeg": startPipePlayer(t, "ffmpeg", "-v", "warning", "-nostdin", "-i", entryURL,
			"-map", "0:v", "-vsync", "passthrough", "-vf", "setpts=N/25/TB", "-f", "rawvideo", "-"),
		"GStreamer playbin":  startGStreamer(t, "playbin", entryURL),
		"GStreamer playbin3": startGStreamer(t, "playbin3", entryURL),
		"VLC": startPipePlayer(t, "cvlc", "--ignore-config", "--no-dbus", "--no-video-title-show", "--avcodec-hw=none", "--aout=adummy",
			"--vout=yuv", "--yuv-yuv4mpeg2", "--yuv-chroma=I420", "--yuv-file=/dev/stdout", "--play-and-exit", entryURL),
	}
}

// The players are in region-1 and the broadcaster is in region-0. The page, the directory node and
// the servers are on different ports, so the browsers also check CORS at every hop.
func TestPlayersContinueThroughFaults(t *testing.T) {
	const stream = "show"
	// No player buffers as much as this, so it needs segments that were saved after the fault.
	const minPlaybackTime = 10 * time.Second
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 4})
	key := c.CreateKey(stream)
	encoder := startHLSEncoder(t, c.DirectoryURLs[0], stream, key, strings.Fields(*encoderOptions)...)
	waitForLiveStream(t, c, stream)

	entryURL := c.DirectoryURLs[1] + "/hls/" + stream + "/index.m3u8"
	players := startStockPlayers(t, entryURL)
	page := openBrowserPlayer(t, browser, c.DirectoryURLs[1]+"/watch/"+stream)
	players["watch page"] = page
	players["hls.js"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL))
	players["Chromium"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL)+"&native")
	waitForPlayback(t, "join", players, time.Second)
	page.saveScreenshot("watch-1-joined")

	c.KillNode(c.GetStream(stream).Owner)
	waitForPlayback(t, "ingest failover", players, minPlaybackTime)
	page.saveScreenshot("watch-2-ingest-failover")

	// After SIGINT ffmpeg ends its broadcast. The next run reuses its file names and timestamps.
	_ = encoder.Signal(os.Interrupt)
	<-encoder.Exited
	startHLSEncoder(t, c.DirectoryURLs[0], stream, key, strings.Fields(*encoderOptions)...)
	waitForPlayback(t, "broadcaster restart", players, minPlaybackTime)

	firstServers := waitForAudience(t, c, stream, len(players))
	for _, server := range firstServers {
		c.SignalNode(server, syscall.SIGTERM)
	}
	waitForPlayback(t, "move", players, minPlaybackTime)
	for _, name := range []string{"ffmpeg", "VLC"} { // These two keep asking their first server, which waits for them.
		if err := players[name].(*pipePlayer).process.Kill(); err != nil {
			t.Fatal(err)
		}
		delete(players, name)
	}
	for _, server := range firstServers {
		c.WaitForExit(server, progressTimeout)
	}
	waitForPlayback(t, "exit of the drained server", players, minPlaybackTime)
	page.saveScreenshot("watch-3-drain")

	maps.DeleteFunc(players, func(name string, _ videoPlayer) bool { return name != "hls.js" && name != "watch page" })
	for _, server := range waitForAudience(t, c, stream, 5) {
		c.KillNode(server)
	}
	waitForPlayback(t, "server crash", players, minPlaybackTime)
	page.saveScreenshot("watch-4-server-crash")
	if reloadCount := page.getReloadCount(); reloadCount != 0 {
		t.Errorf("the watch page rejoined %d times, expected content steering to make that unnecessary", reloadCount)
	}
}
