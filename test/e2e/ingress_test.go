package e2e

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// modernFFmpegVariable names an ffmpeg of version 8 or later, which writes Enhanced RTMP.
const modernFFmpegVariable = "BITLARK_TEST_MODERN_FFMPEG"

// runConcurrently is t.Parallel for subtests that mostly wait, without the limit of -test.parallel.
func runConcurrently(t *testing.T, c *testcluster.Cluster, tests map[string]func(*testing.T, ingressStream)) {
	var group sync.WaitGroup
	for name, test := range tests {
		group.Go(func() { t.Run(name, func(t *testing.T) { test(t, newIngressStream(t, c, name)) }) })
	}
	group.Wait()
}

func TestIngressSavesEveryFrameOfEachEncoder(t *testing.T) {
	const hevc, av1 = "-c:v libx265 -x265-params log-level=none:open-gop=0:pools=1", "-c:v libaom-av1 -usage realtime -cpu-used 8"
	c := testcluster.Start(t, testcluster.Options{Regions: 1, Ingress: true, TLS: true})
	testFFmpeg := func(program, baseURL, query, options string) func(*testing.T, ingressStream) {
		return func(t *testing.T, stream ingressStream) {
			if program == "" {
				t.Skipf("%s is not set", modernFFmpegVariable)
			}
			path, frames := encodeSourceFile(t, 4, options)
			stream.checkCompleteBroadcast(startFilePublisher(t, program, path, stream.buildURL(baseURL)+query), frames)
		}
	}
	testGStreamer := func(baseURL, output string) func(*testing.T, ingressStream) {
		return func(t *testing.T, stream ingressStream) {
			path, frames := encodeSourceFile(t, 4, "")
			stream.checkCompleteBroadcast(startExternalProgram(t, "gst-launch-1.0", strings.Fields(fmt.Sprintf(
				"-q filesrc location=%s ! qtdemux name=in in. ! queue ! h264parse config-interval=-1 ! mux. in. ! queue ! aacparse ! %s=%s", path, output, stream.buildURL(baseURL)))...), frames)
		}
	}
	rtmp, srt, modernFFmpeg := c.RTMPURLs[0], c.SRTURLs[0], os.Getenv(modernFFmpegVariable)
	runConcurrently(t, c, map[string]func(*testing.T, ingressStream){
		"rtmp":            testFFmpeg("ffmpeg", rtmp, "", ""),
		"rtmps-mp3":       testFFmpeg("ffmpeg", c.RTMPSURLs[0], "", "-c:a libmp3lame"),
		"srt":             testFFmpeg("ffmpeg", srt, "", ""),
		"srt-aes-hevc":    testFFmpeg("ffmpeg", srt, "&passphrase="+c.SRTPassphrase, hevc),
		"enhanced-hevc":   testFFmpeg(modernFFmpeg, rtmp, "", hevc),
		"enhanced-av1":    testFFmpeg(modernFFmpeg, rtmp, "", av1+" -c:a libopus"),
		"multitrack":      testFFmpeg(modernFFmpeg, rtmp, "", "-map 0:v -map 1:a -map 1:a"),
		"gstreamer-rtmp":  testGStreamer(rtmp, "flvmux name=mux streamable=true ! rtmpsink location"),
		"gstreamer-rtmp2": testGStreamer(rtmp, "flvmux name=mux streamable=true ! rtmp2sink location"),
		"gstreamer-srt":   testGStreamer(srt, "mpegtsmux name=mux alignment=7 ! srtsink uri"),
	})
}

func TestIngressLosesNoFrameWhenNodesFail(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 4, Ingress: true})
	path, frames := encodeSourceFile(t, 14, "")
	streams := []ingressStream{newIngressStream(t, c, "rtmp"), newIngressStream(t, c, "srt")}
	encoders := []*externalProgram{
		startFilePublisher(t, "ffmpeg", path, streams[0].buildURL(c.RTMPURLs[0])), startFilePublisher(t, "ffmpeg", path, streams[1].buildURL(c.SRTURLs[0])),
	}
	var failedIDs []string
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		owners := make([]string, len(streams))
		for index, stream := range streams {
			testwait.WaitUntil(t, progressTimeout, func() error {
				status := c.GetStream(stream.name)
				if owners[index] = status.Owner; slices.Contains(failedIDs, status.Owner) || slices.Contains(failedIDs, status.Backup) || len(stream.fetchSegments()) == 0 {
					return fmt.Errorf("stream %s has no segment, or one of the failed holders %v: %+v", stream.name, failedIDs, status)
				}
				return nil
			})
		}
		for _, owner := range slices.Compact(owners) {
			c.SignalNode(owner, signal)
			failedIDs = append(failedIDs, owner)
		}
	}
	c.KillNode("directory-0-0")
	if count := readNodeMetric(t, c.GetNode("ingress-0-0"), "bitlark_ingress_broadcasts"); count != 2 {
		t.Fatalf("%v broadcasts are open after the last fault, expected 2", count)
	}
	for index, stream := range streams {
		stream.checkCompleteBroadcast(encoders[index], frames)
	}
}

func TestIngressKeepsOneEncoderForEachKey(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Ingress: true})
	path, _ := encodeSourceFile(t, 120, "-preset ultrafast -r 5 -g 5 -ar 8000")
	checkDiscontinuities := func(stream ingressStream, expected int) {
		stream.t.Helper()
		if actual := stream.countDiscontinuities(); actual != expected {
			stream.t.Errorf("%d discontinuities, expected %d", actual, expected)
		}
	}
	checkRejections := func(stream ingressStream, isExpected bool) {
		stream.t.Helper()
		// An SRT encoder gives up before the ingress has stopped waiting for the stream. A rejection never disappears.
		testwait.WaitUntil(stream.t, progressTimeout, func() error {
			health, err := c.Admin.GetStreamHealth(t.Context(), stream.name)
			if requireNoError(stream.t, err); health.LastRejection != nil && !isExpected {
				stream.t.Errorf("last rejection = %+v, expected none", health.LastRejection)
			} else if health.LastRejection == nil && isExpected {
				return errors.New("the stream has no rejection")
			}
			return nil
		})
	}
	tests := make(map[string]func(*testing.T, ingressStream))
	for protocol, baseURLs := range map[string][]string{"rtmp": c.RTMPURLs, "srt": c.SRTURLs} {
		startLiveEncoder := func(stream ingressStream) *externalProgram {
			defer stream.waitForSaves(1)
			return startFilePublisher(stream.t, "ffmpeg", path, stream.buildURL(baseURLs[0]))
		}
		tests[protocol+"-wrong-key"] = func(t *testing.T, stream ingressStream) {
			checkFailure(t, startFilePublisher(t, "ffmpeg", path, stream.buildURL(baseURLs[0])+"X"), map[string]string{"rtmp": "stream key is not valid", "srt": "failed"}[protocol])
		}
		tests[protocol+"-second-encoder"] = func(t *testing.T, stream ingressStream) {
			startLiveEncoder(stream)
			checkFailure(t, startFilePublisher(t, "ffmpeg", path, stream.buildURL(baseURLs[1])), map[string]string{"rtmp": "another encoder", "srt": "failed"}[protocol])
			stream.waitForSaves(1)
			checkDiscontinuities(stream, 0)
			checkRejections(stream, true)
		}
		tests[protocol+"-revoked-key"] = func(t *testing.T, stream ingressStream) {
			defer checkFailure(t, startLiveEncoder(stream), "")
			c.CreateKey(stream.name)
		}
		tests[protocol+"-takedown"] = func(t *testing.T, stream ingressStream) {
			defer checkFailure(t, startLiveEncoder(stream), "")
			requireNoError(t, c.Admin.TakeDownStream(t.Context(), stream.name))
		}
		for name, signal := range map[string]syscall.Signal{"-killed": syscall.SIGKILL, "-half-open": syscall.SIGSTOP} {
			tests[protocol+name] = func(t *testing.T, stream ingressStream) {
				first := startLiveEncoder(stream)
				viewer := startViewer(t, c.DirectoryURLs, stream.name, "")
				requireNoError(t, first.Signal(signal))
				startFilePublisher(t, "ffmpeg", path, stream.buildURL(baseURLs[1]))
				stream.waitForSaves(3) // The third follows the idle timeout of the first SRT connection.
				checkRejections(stream, false)
				_ = first.Signal(syscall.SIGCONT) // It fails for the killed encoder.
				checkFailure(t, first, "")
				stream.waitForSaves(1)
				checkDiscontinuities(stream, 1)
				expectedNumber := uint64(len(stream.fetchSegments()))
				testwait.WaitUntil(t, progressTimeout, func() error {
					if deliveries := viewer.listEvents(); len(deliveries) == 0 || deliveries[len(deliveries)-1].Number < expectedNumber {
						return fmt.Errorf("viewer has %d segments, expected to continue to number %d", len(deliveries), expectedNumber)
					}
					return nil
				})
			}
		}
	}
	runConcurrently(t, c, tests)
	if status := c.RunCommand("status"); !strings.Contains(status, "ingress-1-0") {
		t.Errorf("status lacks the ingress of region-1:\n%s", status)
	}
}
