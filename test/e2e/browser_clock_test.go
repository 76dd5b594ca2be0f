package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/media/mediatest"
)

// The picture of a clock encoder has one vertical bar for each bit of the Unix time in milliseconds, the lowest first.
const (
	clockBitCount, clockBarWidth = 20, 16
	clockHeight, clockFrameRate  = 180, 30
)

// clockReaderScript records the age of the clock in each displayed frame, each interval of over 200 ms without a frame, and
// each underrun of the buffer.
var clockReaderScript = fmt.Sprintf(`{
  const video = document.querySelector("video"), bitCount = %d, context = new OffscreenCanvas(bitCount, 1).getContext("2d", {willReadFrequently: true});
  let displayedAt;
  Object.assign(window, {clockAges: [], freezes: [], stallCount: 0});
  video.addEventListener("waiting", () => stallCount += video.seeking ? 0 : 1);
  context.imageSmoothingEnabled = false;
  video.requestVideoFrameCallback(function readClock(_, {expectedDisplayTime}) {
    if (expectedDisplayTime - displayedAt > 200) freezes.push(Math.round(expectedDisplayTime - displayedAt));
    displayedAt = expectedDisplayTime;
    context.drawImage(video, 0, 0, bitCount, 1);
    const {data} = context.getImageData(0, 0, bitCount, 1);
    let clock = 0;
    for (let bit = 0; bit < bitCount; bit++) clock |= (data[4 * bit] > 127 ? 1 : 0) << bit;
    clockAges.push((Date.now() + expectedDisplayTime - performance.now() - clock) %% 2 ** bitCount);
    video.requestVideoFrameCallback(readClock);
  });
}`, clockBitCount)

// startClockEncoder publishes a picture of the clock, with silence, over RTMP. It returns the function that stops it.
func startClockEncoder(t *testing.T, target string, keyframeInterval time.Duration, options ...string) (stop func()) {
	t.Helper()
	return startClockOutput(t, keyframeInterval, strings.Join(options, " ")+" -flush_packets 1 -f flv "+target)
}

// startClockOutput is startClockEncoder for any output options of ffmpeg.
func startClockOutput(t *testing.T, keyframeInterval time.Duration, outputOptions string) (stop func()) {
	t.Helper()
	arguments := fmt.Sprintf("-v error -probesize 32 -analyzeduration 0 -f rawvideo -pix_fmt gray -s %dx%d -r %d -i - -f lavfi -i anullsrc=r=48000 -shortest "+
		"-c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -sc_threshold 0 -g %d -c:a aac %s",
		clockBitCount*clockBarWidth, clockHeight, clockFrameRate, keyframeInterval*clockFrameRate/time.Second, outputOptions)
	command := exec.CommandContext(t.Context(), mediatest.RequireProgram(t, "ffmpeg"), strings.Fields(arguments)...)
	frames, err := command.StdinPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		row, startedAt := make([]byte, clockBitCount*clockBarWidth), time.Now()
		for index, writeErr := time.Duration(0), error(nil); writeErr == nil; index++ {
			capturedAt := startedAt.Add(index * time.Second / clockFrameRate)
			time.Sleep(time.Until(capturedAt))
			for column := range row {
				row[column] = 255 * byte(capturedAt.UnixMilli()>>(column/clockBarWidth)&1)
			}
			_, writeErr = frames.Write(slices.Repeat(row, clockHeight))
		}
		_ = command.Wait() // The end of the test kills the encoder.
	}()
	t.Cleanup(func() { <-exited })
	return func() {
		frames.Close()
		<-exited
	}
}

// takeClockAges returns the time from the camera to the screen of each frame since the last call, ascending. It requires clockReaderScript.
func (p browserPlayer) takeClockAges() (ages []time.Duration) {
	for _, milliseconds := range runInWindow(p.browserWindow, chromedp.Evaluate[[]float64]("clockAges.splice(0)")) {
		ages = append(ages, time.Duration(milliseconds)*time.Millisecond)
	}
	slices.Sort(ages)
	return ages
}

// takeInterruptions returns the freezes in milliseconds and the count of underruns since the last call. It requires clockReaderScript.
func (p browserPlayer) takeInterruptions() (freezes []int, stallCount int) {
	return runInWindow(p.browserWindow, chromedp.Evaluate[[]int]("freezes.splice(0)")),
		runInWindow(p.browserWindow, chromedp.Evaluate[int]("[stallCount, stallCount = 0][0]"))
}
