// Package mediatest encodes and decodes test media with ffmpeg.
package mediatest

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

// Properties of the video of BuildEncoderArguments. FrameBytes is the size of a 4:2:0 frame.
const (
	FrameRate  = 25
	FrameBytes = 256 * 144 * 3 / 2
)

// RequireProgram returns the path of an installed program, and skips the test without it.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil {
		t.Skipf("%s is not installed", name)
	}
	return path
}

// BuildEncoderArguments returns the ffmpeg arguments, up to the output format, for small H.264
// video with a keyframe every second and AAC audio. With isRealTime, ffmpeg runs at 1x speed.
func BuildEncoderArguments(seconds int, isRealTime bool) []string {
	pace := ""
	if isRealTime {
		pace = "-re"
	}
	return strings.Fields(fmt.Sprintf("-v error -nostdin %s -f lavfi -i testsrc=size=256x144:rate=%d -f lavfi -i sine -t %d "+
		"-c:v libx264 -preset superfast -threads 1 -pix_fmt yuv420p -g %[2]d -sc_threshold 0 -c:a aac -b:a 32k", pace, FrameRate, seconds))
}

// RunFFmpeg returns the standard output of ffmpeg. Any text on standard error fails the test.
func RunFFmpeg(t testing.TB, input []byte, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(t.Context(), RequireProgram(t, "ffmpeg"), arguments...)
	var messages bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil || messages.Len() > 0 {
		t.Fatalf("ffmpeg %s: %v\n%s", strings.Join(arguments, " "), err, &messages)
	}
	return output
}

// DecodeFrames returns the checksum of each decoded video frame of file.
func DecodeFrames(t testing.TB, file []byte) []string {
	t.Helper()
	return ParseFrameChecksums(RunFFmpeg(t, file, "-v", "error", "-i", "-", "-map", "0:v", "-vsync", "passthrough", "-f", "framecrc", "-"))
}

// ParseFrameChecksums returns the checksums in output of the framecrc format.
func ParseFrameChecksums(output []byte) []string {
	var checksums []string
	for line := range strings.Lines(string(output)) {
		if fields := strings.Split(line, ","); len(fields) >= 6 && !strings.HasPrefix(line, "#") {
			checksums = append(checksums, strings.TrimSpace(fields[5]))
		}
	}
	return checksums
}
