package media

import (
	"bytes"
	"regexp"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/media/mediatest"
)

// formatCases maps ffmpeg's output options to the expected codecs.
var formatCases = map[string]string{
	"-c:v libx264 -profile:v high -level 3.1 -c:a aac -f mpegts":                   "avc1.64001f,mp4a.40.2",
	"-c:v libx264 -profile:v baseline -level 3.0 -an -f mpegts":                    "avc1.42c01e",
	"-c:v libx265 -x265-params log-level=none:level-idc=31 -c:a ac3 -f mpegts":     "hvc1.1.6.L93.90,ac-3",
	"-c:v mpeg2video -c:a aac -f mpegts":                                           "",
	"-vn -c:a libmp3lame -f mpegts":                                                "mp4a.40.34",
	"-vn -c:a mp2 -f mpegts":                                                       "mp4a.40.33",
	"-vn -c:a libopus -f mpegts":                                                   "opus",
	"-vn -c:a eac3 -f mpegts":                                                      "ec-3",
	"-c:v libx264 -profile:v high -level 3.1 -c:a aac -f mp4":                      "avc1.64001f,mp4a.40.2",
	"-c:v libx265 -x265-params log-level=none:level-idc=31 -c:a libmp3lame -f mp4": "hev1.1.6.L93.90,mp4a.40.34",
	"-c:v libaom-av1 -cpu-used 8 -pix_fmt yuv420p10le -c:a libopus -f mp4":         "av01.0.00M.10,opus",
	"-c:v libvpx-vp9 -c:a ac3 -f mp4":                                              "vp09.00.11.08,ac-3",
}

func encodeFormatCase(t testing.TB, options string) []byte {
	if strings.HasSuffix(options, "mp4") {
		options += " -movflags frag_keyframe+delay_moov"
	}
	return mediatest.RunFFmpeg(t, nil, strings.Fields("-v error -f lavfi -i testsrc2=size=320x180 -f lavfi -i sine=sample_rate=48000 -t 0.2 "+options+" -")...)
}

func TestInspectFormatNamesTheCodecsOfFFmpeg(t *testing.T) {
	for options, expected := range formatCases {
		actual := InspectFormat(encodeFormatCase(t, options))
		hasVideo := expected != "" && !strings.HasPrefix(options, "-vn")
		if strings.Join(actual.Codecs, ",") != expected || (actual.Width == 320 && actual.Height == 180) != hasVideo {
			t.Errorf("%s: InspectFormat = %+v, expected the codecs %q, and 320x180 = %v", options, actual, expected, hasVideo)
		}
	}
}

func TestInspectFormatIgnoresOpaqueBodies(t *testing.T) {
	for _, body := range [][]byte{nil, []byte("body"), bytes.Repeat([]byte{syncByte}, 1<<20), []byte("\x00\x00\x00\x09moov1")} {
		if actual := InspectFormat(body); actual.Codecs != nil || actual.Width != 0 {
			t.Errorf("InspectFormat(%.20q) = %+v, expected the zero value", body, actual)
		}
	}
}

func FuzzInspectFormat(f *testing.F) {
	for options := range formatCases {
		body := encodeFormatCase(f, options)
		f.Add(body[:min(len(body), 20*packetSize)])
	}
	codecPattern := regexp.MustCompile(`^[A-Za-z0-9.-]+$`) // Any other character could end the playlist's attribute.
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, codec := range InspectFormat(body).Codecs {
			if !codecPattern.MatchString(codec) {
				t.Errorf("codec %q does not match %v", codec, codecPattern)
			}
		}
	})
}

func BenchmarkInspectFormat(b *testing.B) {
	body := encodeFormatCase(b, "-t 2 -s 1280x720 -c:v libx264 -preset ultrafast -b:v 6M -c:a aac -f mpegts")
	for b.Loop() {
		InspectFormat(body)
	}
}
