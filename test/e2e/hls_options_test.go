package e2e

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestEveryFFmpegOutputPlaysOrIsRefusedWithItsCause(t *testing.T) {
	const segmentCount, twoVariants = 3, "-map 0:v -map 0:v -master_pl_name master.m3u8 -var_stream_map v:0~v:1 "
	directory := t.TempDir()
	source := mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(2*segmentCount, false), "-f", "mpegts", "-")...)
	sourcePath, sourceFrames := writeTestFile(t, filepath.Join(directory, "source.ts"), string(source)), mediatest.DecodeFrames(t, source)
	subtitlePath := writeTestFile(t, filepath.Join(directory, "text.vtt"), "WEBVTT\n\n00:00.000 --> 00:05.000\ntext\n")
	keyInfoPath := writeTestFile(t, filepath.Join(directory, "key-info"), "media.key\n"+writeTestFile(t, filepath.Join(directory, "media.key"), "0123456789abcdef")+"\n")
	testCases := map[string]struct {
		// In options, RUN is the URL of the run, FMP4 selects that format, and ~ is a space within an argument.
		options, playlist, expectedCause string
		savesNothing                     bool
	}{
		"unnamed":        {playlist: "index.m3u8", expectedCause: `/ingest/unnamed/KEY/\$\(date \+%s%N\)/index.m3u8`, savesNothing: true},
		"flags":          {options: "-hls_list_size 1 -hls_flags temp_file+delete_segments+append_list+discont_start+program_date_time+round_durations+independent_segments"},
		"master":         {options: "-master_pl_name master.m3u8 -hls_playlist_type event"},
		"vod":            {options: "-hls_playlist_type vod"},
		"epoch":          {options: "-hls_start_number_source epoch_us"},
		"digit":          {options: "-start_number 9", playlist: "1/cam1.m3u8"},
		"strftime":       {options: "-strftime 1 -hls_segment_filename RUN/part-%s.ts"},
		"indexed-time":   {options: "-strftime 1 -hls_flags second_level_segment_index -hls_segment_filename RUN/%s-%%d.ts"},
		"base-url":       {options: "-hls_base_url http://cdn.example/x_ -hls_segment_filename RUN/%03d.ts"},
		"persistent":     {options: "-http_persistent 1 -method POST"},
		"resend":         {options: "FMP4 -hls_fmp4_init_resend 1"},
		"variants":       {options: twoVariants, playlist: "1/v%v.m3u8"},
		"mp4-variants":   {options: twoVariants + "-hls_segment_type fmp4", playlist: "1/v%v.m3u8"},
		"separate-audio": {options: "FMP4 -var_stream_map a:0,agroup:a,name:audio~v:0,agroup:a,name:video", playlist: "1/%v.m3u8", savesNothing: true, expectedCause: "separate variants"},
		"directories":    {options: twoVariants, playlist: "1/%v/index.m3u8"},
		"subtitles":      {options: "-map 0 -map 1", expectedCause: "subtitles"},
		"key-info":       {options: "-hls_key_info_file " + keyInfoPath, expectedCause: "encrypted", savesNothing: true},
		"encrypted":      {options: "-hls_enc 1 -hls_enc_key 0123456789abcdef", expectedCause: "encrypted", savesNothing: true},
		"single-file":    {options: "-hls_flags single_file", playlist: "1/cam1.m3u8", expectedCause: "single_file", savesNothing: true},
		"single-mp4":     {options: "FMP4 -hls_flags single_file", expectedCause: "single_file", savesNothing: true},
		"segment-size":   {options: "-hls_segment_size 10000", expectedCause: "byte ranges", savesNothing: true},
	}
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	encoders := make(map[string]*externalProgram)
	for stream, testCase := range testCases {
		keyURL := fmt.Sprintf("%s/ingest/%s/%s/", c.DirectoryURLs[0], stream, c.CreateKey(stream))
		options := strings.NewReplacer("RUN", keyURL+"1", "FMP4", "-hls_segment_type fmp4 -bsf:a aac_adtstoasc").Replace(testCase.options)
		arguments := []string{"-v", "warning", "-nostdin", "-re", "-i", sourcePath}
		if stream == "subtitles" {
			arguments = append(arguments, "-i", subtitlePath)
		}
		for argument := range strings.FieldsSeq("-c copy -f hls -method PUT " + options) {
			arguments = append(arguments, strings.ReplaceAll(argument, "~", " "))
		}
		encoders[stream] = startExternalProgram(t, "ffmpeg", append(arguments, keyURL+cmp.Or(testCase.playlist, "1/index.m3u8"))...)
	}
	for stream, testCase := range testCases {
		t.Run(stream, func(t *testing.T) {
			expectedRow := regexp.MustCompile(`(?m)^` + stream + ` +0 +offline .* 0 +0 +-$`)
			if testCase.expectedCause != "" {
				expectedRow = regexp.MustCompile(`(?m)^` + stream + ` +0 +offline .*` + testCase.expectedCause)
			}
			testwait.WaitUntil(t, progressTimeout, func() error {
				select {
				case <-encoders[stream].Exited:
				default:
					return fmt.Errorf("ffmpeg is still running: %s", encoders[stream].readOutput())
				}
				if health := c.RunCommand("streams", stream); !expectedRow.MatchString(health) {
					return fmt.Errorf("health = %s, expected a match of %s; ffmpeg printed %q", health, expectedRow, encoders[stream].readOutput())
				}
				return nil
			})
			var saved [][]byte
			for {
				response, body := fetchURL(t, fmt.Sprintf("%s/v1/streams/%s/segments/%d", c.DirectoryURLs[0], stream, len(saved)+1))
				if response.StatusCode != http.StatusOK {
					break
				} else if response.Header.Get(api.HeaderDiscontinuity) != "" || testCase.savesNothing {
					t.Fatalf("segment %d has the headers %v, expected no discontinuity and no segment of a refused run", len(saved)+1, response.Header)
				}
				content := []byte(body)
				if _, fragments, isMP4 := media.SplitMP4(content); isMP4 && len(saved) > 0 {
					content = fragments
				}
				saved = append(saved, content)
			}
			if !testCase.savesNothing {
				checkConsecutiveFrames(t, mediatest.DecodeFrames(t, bytes.Join(saved, nil)), sourceFrames, len(sourceFrames))
			}
		})
	}
	if status := c.RunCommand("status"); !strings.Contains(status, "/ingest/unnamed/KEY/") {
		t.Errorf("status = %s, expected the corrected URL", status)
	}
}
