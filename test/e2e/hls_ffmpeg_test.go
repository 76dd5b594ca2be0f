package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// externalProgram is an encoder or player that runs until the test ends.
type externalProgram struct {
	*subprocess.Process
	logPath string
}

func startExternalProgram(t *testing.T, name string, arguments ...string) *externalProgram {
	t.Helper()
	program := &externalProgram{logPath: filepath.Join(t.TempDir(), "output.log")}
	var err error
	if program.Process, err = subprocess.StartProcess(append([]string{mediatest.RequireProgram(t, name)}, arguments...), program.logPath); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		subprocess.StopProcesses(time.Second, program.Process)
		if output := program.readOutput(); t.Failed() {
			t.Logf("end of the output of %s:\n%s", name, output[max(len(output)-3000, 0):])
		}
	})
	return program
}

func (p *externalProgram) readOutput() string {
	output, _ := os.ReadFile(p.logPath) // A missing file is no output.
	return string(output)
}

// startHLSEncoder publishes a real-time test pattern with stock ffmpeg, in segments of 2 s unless
// options say otherwise.
func startHLSEncoder(t *testing.T, baseURL, stream, key string, options ...string) *externalProgram {
	t.Helper()
	return startExternalProgram(t, "ffmpeg", slices.Concat(mediatest.BuildEncoderArguments(600, true),
		[]string{"-f", "hls", "-method", "PUT", "-ignore_io_errors", "1"}, options,
		[]string{fmt.Sprintf("%s/ingest/%s/%s/%d/index.m3u8", baseURL, stream, key, time.Now().UnixNano())})...)
}

func listPlaylistURIs(playlist string) []string {
	return slices.DeleteFunc(strings.Fields(playlist), func(line string) bool { return strings.HasPrefix(line, "#") })
}

// waitForLiveStream waits until the first directory node serves segment 1 of stream.
func waitForLiveStream(t *testing.T, c *testcluster.Cluster, stream string) {
	t.Helper()
	testwait.WaitUntil(t, progressTimeout, func() error {
		if response, body := fetchURL(t, c.DirectoryURLs[0]+"/v1/streams/"+stream+"/segments/1"); response.StatusCode != http.StatusOK {
			return fmt.Errorf("segment 1: %s", body)
		}
		return nil
	})
}

// checkConsecutiveFrames checks that actual is an uninterrupted part of the frames of source.
func checkConsecutiveFrames(t *testing.T, actual, source []string, expectedCount int) {
	t.Helper()
	if len(actual) != expectedCount {
		t.Fatalf("%d frames were decoded, expected %d", len(actual), expectedCount)
	}
	if !strings.Contains(strings.Join(source, " "), strings.Join(actual, " ")) {
		t.Errorf("the %d decoded frames are not consecutive frames of the source", len(actual))
	}
}

func TestFFmpegPublishesAndDecodesInAnotherRegion(t *testing.T) {
	const frameCount = 10 * mediatest.FrameRate
	source := mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(90, false), "-f", "mpegts", "-")...)
	sourceFrames := mediatest.DecodeFrames(t, source)
	sourcePath := filepath.Join(t.TempDir(), "source.ts")
	if err := os.WriteFile(sourcePath, source, 0o600); err != nil {
		t.Fatal(err)
	}
	c := testcluster.Start(t, testcluster.Options{})
	streams := map[string]string{
		"mpegts-1s": "-hls_time 1",
		"mpegts-8s": "-hls_time 8 -hls_flags delete_segments",
		"fmp4-2s":   "-hls_segment_type fmp4 -bsf:a aac_adtstoasc",
	}
	for stream, options := range streams {
		startExternalProgram(t, "ffmpeg", slices.Concat([]string{"-v", "warning", "-nostdin", "-re", "-i", sourcePath},
			strings.Fields("-c copy -f hls -method PUT "+options),
			[]string{fmt.Sprintf("%s/ingest/%s/%s/1/index.m3u8", c.DirectoryURLs[0], stream, c.CreateKey(stream))})...)
	}
	decoders := make(map[string]*externalProgram)
	for _, stream := range []string{"mpegts-1s", "fmp4-2s", "mpegts-8s"} {
		waitForLiveStream(t, c, stream)
		decoders[stream] = startExternalProgram(t, "ffmpeg", "-v", "error", "-nostdin", "-i", c.DirectoryURLs[1]+"/hls/"+stream+"/index.m3u8",
			"-map", "0:v", "-frames:v", fmt.Sprint(frameCount), "-vsync", "passthrough", "-f", "framecrc", "-")
		testwait.WaitUntil(t, progressTimeout, func() error {
			status := c.GetStream(stream)
			for _, replica := range status.Replicas {
				if replica.ViewerCount == 1 && replica.Region != c.GetNode(status.Owner).Region {
					return nil
				}
			}
			return fmt.Errorf("stream %s has no viewer outside its owner's region: %+v", stream, status)
		})
	}
	for stream, decoder := range decoders {
		select {
		case <-decoder.Exited:
		case <-time.After(progressTimeout):
			t.Fatalf("the decoder of stream %s has not finished", stream)
		}
		checkConsecutiveFrames(t, mediatest.ParseFrameChecksums([]byte(decoder.readOutput())), sourceFrames, frameCount)
	}
}

func TestPublishAndWatchCommandsCarryEveryFrame(t *testing.T) {
	source := mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(12, false), "-f", "mpegts", "-")...)
	c := testcluster.Start(t, testcluster.Options{})
	outputPath := filepath.Join(t.TempDir(), "output.ts")
	binary := testcluster.GetBinaryPath("bitlark")
	// The first URL is a node that has stopped.
	stopped := c.ListNodes("directory", "region-0")[0]
	key := c.CreateKey("show")
	c.KillNode(stopped.ID)
	urls := "--url=" + stopped.URL + "," + c.DirectoryURLs[1]

	watcher := startExternalProgram(t, binary, "watch", "show", urls, "--wait", "--output", outputPath)
	publisher := exec.CommandContext(t.Context(), binary, "publish", "show", urls, "--key", key, "--segment-duration=1s")
	publisher.Stdin = bytes.NewReader(source)
	if progress, err := publisher.CombinedOutput(); err != nil || !strings.Contains(string(progress), "12 segments saved, 0 dropped") {
		t.Fatalf("publish: %v\n%s", err, progress)
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if _, remainder, _ := strings.Cut(watcher.readOutput(), "segment 12: "); !strings.Contains(remainder, "waiting for a broadcast") {
			return fmt.Errorf("watch has not reported segment 12 and the end")
		}
		return nil
	})
	output, err := os.ReadFile(outputPath)
	if err != nil {
		t.Fatal(err)
	}
	frameCount := strings.Count(watcher.readOutput(), " bytes from ") * mediatest.FrameRate
	checkConsecutiveFrames(t, mediatest.DecodeFrames(t, output), mediatest.DecodeFrames(t, source), frameCount)
}
