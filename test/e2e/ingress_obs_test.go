package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// modernOBSVariable names an OBS of version 31.1 or later, which has multitrack video on Linux.
const modernOBSVariable = "BITLARK_TEST_MODERN_OBS"

// startOBS streams a moving picture with OBS's default encoder settings and the further lines of profile, on a virtual display.
func startOBS(t *testing.T, program string, frameRate int, profile, serverURL, streamKey string) {
	program, home := mediatest.RequireProgram(t, program), t.TempDir()
	sourcePath, _ := encodeSourceFile(t, 10, "")
	const settings = "[General]\nFirstRun=true\n[Basic]\nProfile=test\nProfileDir=test\nSceneCollection=test\nSceneCollectionFile=test\n[BasicWindow]\nPreviewEnabled=false\n"
	for name, content := range map[string]string{
		"global.ini":                       settings,
		"user.ini":                         settings, // Since version 31.
		"basic/profiles/test/basic.ini":    fmt.Sprintf("[General]\nName=test\n[Video]\nBaseCX=256\nBaseCY=144\nOutputCX=256\nOutputCY=144\nFPSType=1\nFPSInt=%d\n%s", frameRate, profile),
		"basic/profiles/test/service.json": fmt.Sprintf(`{"type": "rtmp_custom", "settings": {"server": %q, "key": %q}}`, serverURL, streamKey),
		"basic/scenes/test.json": fmt.Sprintf(`{"name": "test", "current_scene": "scene", "current_program_scene": "scene", "sources": [
			{"id": "ffmpeg_source", "name": "file", "settings": {"local_file": %q, "looping": true}},
			{"id": "scene", "name": "scene", "settings": {"items": [{"name": "file", "visible": true, "align": 5, "scale": {"x": 1, "y": 1}}]}}]}`, sourcePath),
	} {
		path := filepath.Join(home, "obs-studio", name)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		writeTestFile(t, path, content)
	}
	display, displayNumber := startExternalProgram(t, "Xvfb", "-displayfd", "1", "-nolisten", "tcp", "-screen", "0", "800x600x24"), ""
	testwait.WaitUntil(t, progressTimeout, func() error {
		if displayNumber = regexp.MustCompile(`(?m)^\d+$`).FindString(display.readOutput()); displayNumber == "" {
			return fmt.Errorf("output of Xvfb is %q, expected a display number", display.readOutput())
		}
		return nil
	})
	startExternalProgram(t, "env", "DISPLAY=:"+displayNumber, "HOME="+home, "XDG_CONFIG_HOME="+home, program, "--startstreaming", "--multi", "--enable-multitrack-video-dev")
}

func TestPlayersPlayTheDefaultsOfOBS(t *testing.T) {
	browser := startBrowser(t)
	c := testcluster.Start(t, testcluster.Options{Regions: 1, Ingress: true})
	for stream, serverURL := range map[string]string{"rtmp": c.RTMPURLs[0], "srt": c.SRTURLs[0]} {
		startOBS(t, "obs", mediatest.FrameRate, "", serverURL, stream+"."+c.CreateKey(stream))
	}
	waitForLiveStream(t, c, "srt")
	waitForSuccess(t, c.DirectoryURLs[0]+"/v1/streams/rtmp/segments/3")
	entryURL := c.DirectoryURLs[0] + "/hls/rtmp/index.m3u8"
	players := startStockPlayers(t, entryURL)
	players["hls.js"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL))
	players["Chromium"] = openBrowserPlayer(t, browser, serveStockPlayer(t, entryURL)+"&native")
	players["watch page, SRT"] = openBrowserPlayer(t, browser, c.DirectoryURLs[0]+"/watch/srt")
	waitForPlayback(t, "join", players, 3*time.Second)
}

func TestOBSSendsTheDocumentedRenditions(t *testing.T) {
	program := os.Getenv(modernOBSVariable)
	if program == "" {
		t.Skipf("%s is not set", modernOBSVariable)
	}
	page, err := os.ReadFile("../../docs/publish/renditions.md")
	requireNoError(t, err)
	configuration := fmt.Sprintf(`{"text": %q}`, regexp.MustCompile("```json(.*?)```").FindSubmatch(bytes.ReplaceAll(page, []byte("\n"), nil))[1])
	stream := newIngressStream(t, testcluster.Start(t, testcluster.Options{Regions: 1, Ingress: true}), "show")
	const frameRate = 5 // Scaling to 1080 lines has no GPU.
	startOBS(t, program, frameRate, "[Stream1]\nEnableMultitrackVideo=true\nMultitrackVideoConfigOverrideEnabled=true\nMultitrackVideoConfigOverride="+configuration+"\n",
		stream.c.RTMPURLs[0], stream.name+"."+stream.key)
	waitForLiveStream(t, stream.c, stream.name)
	stream.waitForSaves(6)
	health := stream.c.RunCommand("streams", stream.name)
	if !regexp.MustCompile(`1080p: [56]\..* 0 gaps\n.* 720p: 2\..* 0 gaps\n.* 360p: [01]\..* 0 gaps\n.* audio: 0\..* 0 gaps$`).MatchString(health) || stream.countDiscontinuities() != 0 {
		t.Errorf("health = %s, expected the four renditions without a gap, a discontinuity or an error", health)
	}
}
