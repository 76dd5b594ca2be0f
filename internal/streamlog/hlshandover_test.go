package streamlog_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/streamlog"
)

// Only the playlists link init_0.mp4 to the variant high. The last files reach a server that has seen none of them.
func TestNamedMP4VariantsContinueAtAServerWithoutTheirPlaylists(t *testing.T) {
	const fileCount = 3
	directory, names := t.TempDir(), []string{"high", "low"}
	for variant, name := range names {
		options := fmt.Sprintf("-vf hue=h=%d -f hls -hls_segment_type fmp4 -hls_fmp4_init_filename init_%d.mp4", 90*variant, variant)
		arguments := slices.Concat(mediatest.BuildEncoderArguments(2*fileCount, false), strings.Fields(options))
		mediatest.RunFFmpeg(t, nil, append(arguments, filepath.Join(directory, name+".m3u8"))...)
	}
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	runWithHLSCluster(t, func(c *hlsCluster) {
		for index := range fileCount {
			server := index / (fileCount - 1)
			for variant, name := range names {
				section, file := fmt.Sprintf("init_%d.mp4", variant), fmt.Sprint(name, index, ".m4s")
				if index == 0 {
					c.putFile(0, "1/"+section, readFile(section))
				}
				body := readFile(file)
				playlist, _, _ := strings.Cut(readFile(name+".m3u8"), file)
				c.pending.Go(func() { c.putFile(server, "1/"+file, body) })
				c.pending.Go(func() { c.putFile(0, "1/"+name+".m3u8", playlist+file+"\n") })
			}
			time.Sleep(2 * time.Second)
		}
		c.waitForFiles()
		for _, name := range names {
			if uploads, err := c.GetService(3).ListRenditionUploads(c.t.Context(), streamlog.HLSTestStream, name); len(uploads) != fileCount {
				c.t.Errorf("rendition %s has %d files and error %v, expected %d:\n%s", name, len(uploads), err, fileCount, &c.responses)
			}
		}
	})
}
