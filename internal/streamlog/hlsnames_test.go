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

// vodNaming has the file names of two variants with -hls_playlist_type vod. Each is a prefix, in which TIME is replaced, and a number.
type vodNaming struct {
	prefixes    [2]string
	startNumber int
}

// uploadTwoVariants sends the files of naming, and then the playlists. It returns an error unless each variant is one rendition
// that has its own files in order, and no discontinuity.
// selectServer is called once before the files with each index.
func uploadTwoVariants(t *testing.T, naming vodNaming, bodies []string, selectServer func(c *hlsCluster, index int) int) (failure error) {
	nullPacket := "\x47\x1f\xff\x10" + strings.Repeat("\xff", 184)
	getBody := func(variant, index int) string { return bodies[index] + strings.Repeat(nullPacket, variant) }
	runWithHLSCluster(t, func(c *hlsCluster) {
		var entries [2]string
		for index := range len(bodies) {
			createdAt, server := time.Date(2027, time.January, 31, 23, 59, 50+2*index, 0, time.UTC), selectServer(c, index)
			for variant, prefix := range naming.prefixes {
				name := fmt.Sprintf("%s%d.ts", strings.ReplaceAll(prefix, "TIME", createdAt.Format("20060102150405")), naming.startNumber+index)
				entries[variant] += "#EXTINF:2.0,\n" + name + "\n"
				c.pending.Go(func() { c.putFile(server, "1/"+name, getBody(variant, index)) })
				if index == len(bodies)-1 {
					playlist := fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n%s#EXT-X-ENDLIST\n", naming.startNumber, entries[variant])
					c.pending.Go(func() { c.putFile(server, "1/"+prefix+".m3u8", playlist) })
				}
			}
			time.Sleep(2 * time.Second)
		}
		c.waitForFiles()
		failure = checkTwoRenditions(c, len(bodies), getBody)
	})
	return failure
}

func checkTwoRenditions(c *hlsCluster, fileCount int, getBody func(variant, index int) string) error {
	service, ctx := c.GetService(0), c.t.Context()
	uploads, err := service.ListRenditionUploads(ctx, streamlog.HLSTestStream, "")
	if err != nil || len(uploads) == 0 || uploads[len(uploads)-1].Renditions.GetCount() != 2 {
		return errors.Join(err, fmt.Errorf("expected two renditions:\n%s", &c.responses))
	}
	var savedVariants []int
	for _, rendition := range uploads[len(uploads)-1].Renditions.ListRenditions() {
		uploads, err := service.ListRenditionUploads(ctx, streamlog.HLSTestStream, rendition.Name)
		if len(uploads) != fileCount {
			return errors.Join(err, fmt.Errorf("rendition %s has %d files, expected %d:\n%s", rendition.Name, len(uploads), fileCount, &c.responses))
		}
		variant := 0
		for index, upload := range uploads {
			saved, err := service.ReadRenditionSegment(ctx, streamlog.HLSTestStream, rendition.Name, upload.Number)
			if err != nil {
				return err
			} else if index == 0 && string(saved.Body) != getBody(0, 0) {
				variant = 1
			}
			if string(saved.Body) != getBody(variant, index) || (index > 0 && upload.Discontinuity) {
				return fmt.Errorf("segment %d of rendition %s is another file, or has a discontinuity", index, rendition.Name)
			}
		}
		savedVariants = append(savedVariants, variant)
	}
	if savedVariants[0] == savedVariants[1] {
		return errors.New("both renditions have the same variant")
	}
	return nil
}

func TestVariantsWithoutPlaylistsKeepAllFiles(t *testing.T) {
	const fileCount = 13
	bodies := generateBodies(fileCount)
	for _, naming := range []vodNaming{
		{[2]string{"0", "1"}, 0}, {[2]string{"out_0", "out_1"}, 10}, {[2]string{"cam01", "cam11"}, 0},
		{[2]string{"2048_1024_", "2000_1010_"}, 0}, {[2]string{"v0-TIME-", "v1-TIME-"}, 0},
	} {
		if err := uploadTwoVariants(t, naming, bodies, func(*hlsCluster, int) int { return 0 }); err != nil {
			t.Errorf("%+v: %v", naming, err)
		}
	}
}

// Server 0 misses all names that show the start number, and returns for those that have two readings.
func TestServersReadTheNamesOfVariantsAlike(t *testing.T) {
	bodies := generateBodies(104)
	for _, naming := range []vodNaming{{[2]string{"hi30", "lo30"}, 0}, {[2]string{"hi", "lo"}, 10}} {
		err := uploadTwoVariants(t, naming, bodies, func(_ *hlsCluster, index int) int {
			if index >= 10 && index < 100 {
				return 1
			}
			return 0
		})
		if err != nil {
			t.Errorf("%+v: %v", naming, err)
		}
	}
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
