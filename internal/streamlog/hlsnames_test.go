package streamlog_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

func TestFileNamesWithATimeAreSavedWithoutDiscontinuities(t *testing.T) {
	const fileCount = 6
	bodies, startedAt := generateBodies(fileCount), time.Date(2027, time.January, 31, 23, 59, 55, 0, time.UTC)
	for name, test := range map[string]struct {
		layout string
		// endsInTime selects %s as the final number. listSize is 0 for -hls_playlist_type vod.
		endsInTime            bool
		listSize, serverCount int
	}{
		"time and index":                  {layout: "file-20060102150405-", listSize: 5, serverCount: 3},
		"time and index without playlist": {layout: "2006-01-02_15-04-05_", serverCount: 3},
		"any time and index":              {layout: "Jan02-150405-", listSize: 5, serverCount: 1},
		"date and seconds":                {layout: "file-20060102-", endsInTime: true, listSize: 5, serverCount: 3},
		"seconds with one entry":          {endsInTime: true, listSize: 1, serverCount: 1},
		"seconds without playlist":        {endsInTime: true, serverCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHLSCluster(t, func(c *hlsCluster) {
				var entries []string
				for index, body := range bodies {
					createdAt, number := startedAt.Add(time.Duration(index)*2*time.Second), int64(index)
					if test.endsInTime {
						number = createdAt.Unix()
					}
					fileName, server := fmt.Sprintf("%s%04d.ts", createdAt.Format(test.layout), number), index%test.serverCount
					entries = append(entries, "#EXTINF:2.0,\n"+fileName+"\n")
					if sequence := max(len(entries)-test.listSize, 0); test.listSize > 0 {
						c.putFile(server, "1/index.m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s", sequence, strings.Join(entries[sequence:], "")))
					}
					c.putFile(server, "1/"+fileName, body)
				}
				if actual := c.describeSaved(); actual != strings.Join(bodies, " ") {
					c.t.Errorf("%d discontinuities, expected all files without one:\n%s", strings.Count(actual, " | G"), &c.responses)
				}
			})
		})
	}
}

// uploadTwoVariants sends the files of two variants without playlists. It returns an error unless all are saved, the second variant's as expectedName.
func uploadTwoVariants(t *testing.T, expectedName string, formatName func(variant, index int) string) (failure error) {
	const fileCount = 13
	bodies, nullPacket := generateBodies(fileCount), "\x47\x1f\xff\x10"+strings.Repeat("\xff", 184)
	runWithHLSCluster(t, func(c *hlsCluster) {
		for index, body := range bodies {
			for variant := range 2 {
				c.pending.Go(func() { c.putFile(0, "1/"+formatName(variant, index), body+strings.Repeat(nullPacket, variant)) })
			}
			time.Sleep(2 * time.Second)
		}
		c.waitForFiles()
		uploads, err := c.GetService(0).ListRenditionUploads(c.t.Context(), streamlog.HLSTestStream, expectedName)
		if len(uploads) != fileCount || uploads[0].GetRenditionName() != expectedName || strings.Count(c.responses.String(), ".ts 201") != 2*fileCount {
			failure = errors.Join(err, fmt.Errorf("rendition %s has %d files, expected %d:\n%s", expectedName, len(uploads), fileCount, &c.responses))
		}
	})
	return failure
}

func TestVariantsWithoutPlaylistsKeepAllFiles(t *testing.T) {
	for expectedName, formatName := range map[string]func(variant, index int) string{
		"1":     func(variant, index int) string { return fmt.Sprintf("%d%d.ts", variant, index) },
		"cam11": func(variant, index int) string { return fmt.Sprintf("cam%d1%d.ts", variant, index) },
		"2048x1024": func(variant, index int) string {
			return fmt.Sprintf("%s_%d.ts", []string{"2000x1010", "2048x1024"}[variant], index)
		},
		"v1-20270131235900": func(variant, index int) string {
			return fmt.Sprintf("v%d-202701312359%02d-%d.ts", variant, 2*index, index)
		},
	} {
		if err := uploadTwoVariants(t, expectedName, formatName); err != nil {
			t.Error(err)
		}
	}
}

// The variants out_01 and out_11 with the default start number have the same first files.
func TestVariantsWithStartNumber10KeepAllFiles(t *testing.T) {
	err := uploadTwoVariants(t, "out_1", func(variant, index int) string { return fmt.Sprintf("out_%d%d.ts", variant, index+10) })
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}

func TestOnlyAWrappedFinalNumberIsRefusedForStrftime(t *testing.T) {
	bodies := generateBodies(2)
	for fileName, expectedCount := range map[string]int{"2027-01-31_10-06-01.ts": 1, "2027-01-31_10-04-01.ts": 0} {
		runWithHLSCluster(t, func(c *hlsCluster) {
			for index, name := range []string{"2027-01-31_10-05-59.ts", fileName} {
				c.putFile(0, "1/index.m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2.0,\n%s\n", index, name))
				c.putFile(0, "1/"+name, bodies[index])
			}
			if actual := strings.Count(c.responses.String(), ".ts 400"); actual != expectedCount {
				c.t.Errorf("%d responses with status 400, expected %d:\n%s", actual, expectedCount, &c.responses)
			}
		})
	}
}

// Variants that are named after bitrates, such as 200000 and 100000, have the same form.
func TestFileNamesWithATimeOfDayAreSavedWithoutPlaylists(t *testing.T) {
	bodies := generateBodies(2)
	var saved string
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.putFile(0, "1/120000-0.ts", bodies[0])
		c.putFile(0, "1/120002-1.ts", bodies[1])
		saved = c.describeSaved()
	})
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if saved != strings.Join(bodies, " ") {
			t.Errorf("saved %d bytes, expected both files", len(saved))
		}
	})
}
