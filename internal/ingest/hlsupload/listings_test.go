package hlsupload

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// cam111.ts is file 1 of cam11, and file 11 of cam1, whose playlist follows it.
func TestOldEntryOfADelayedPlaylistMatchesNoFileOfAnotherVariant(t *testing.T) {
	findPlaylist := func(sequences ...uint64) string {
		r := &run{}
		addEntry := func(variant string, sequence uint64) {
			entry := listing{fileName: parseFileName(fmt.Sprintf("%s%d.ts", variant, sequence)), playlist: variant + ".m3u8", sequence: sequence}
			r.listings.addPlaylist(playlist{files: []listing{entry}})
			r.record.Renditions = mergeVariant(r.record.Renditions, entry.describeVariant(r.record.Renditions))
		}
		addEntry("cam1", 10)
		for _, sequence := range sequences {
			addEntry("cam11", sequence)
		}
		return r.findListing("cam111.ts").playlist
	}
	if actual := findPlaylist(1, 5, 6, 7, 8, 9, 10); actual != "" {
		t.Fatalf("playlist of cam111.ts after ordered entries = %q, expected none", actual)
	}
	actual := findPlaylist(5, 6, 7, 8, 9, 10, 1)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != "" {
			t.Errorf("playlist of cam111.ts after a delayed entry = %q, expected none", actual)
		}
	})
}

// addVariantPlaylists gives r the playlists high.m3u8 and low.m3u8, each with one entry. %v in entryFormat is the variant's name.
func addVariantPlaylists(t *testing.T, r *run, entryFormat string) {
	t.Helper()
	for _, variant := range []string{"high", "low"} {
		parsed, err := parsePlaylist(variant+".m3u8", "#EXTM3U\n#EXTINF:2.0,\n"+strings.ReplaceAll(entryFormat, "%v", variant))
		if err != nil {
			t.Fatal(err)
		}
		r.listings.addPlaylist(parsed)
		r.record.Renditions = mergeVariant(r.record.Renditions, parsed.files[0].describeVariant(r.record.Renditions))
	}
}

// listsFiles reports whether each playlist with entryFormat lists its own variant's file with fileFormat.
func listsFiles(t *testing.T, entryFormat, fileFormat string) bool {
	t.Helper()
	r := &run{}
	addVariantPlaylists(t, r, entryFormat)
	return !slices.ContainsFunc([]string{"high", "low"}, func(variant string) bool {
		return r.findListing(strings.ReplaceAll(fileFormat, "%v", variant)).playlist != variant+".m3u8"
	})
}

func TestEntryListsTheFileBesideItsPlaylist(t *testing.T) {
	for _, entryFormat := range []string{"%v_0.ts", "segments/%v_0.ts", "http://cdn.example/a/%v_0.ts"} {
		if !listsFiles(t, entryFormat, "%v_0.ts") {
			t.Errorf("entry %q does not list the file beside its playlist", entryFormat)
		}
	}
}

// ffmpeg lists -hls_base_url and the last path element of -hls_segment_filename, which need not be the URI of the upload.
func TestVariantFileInAnotherDirectoryIsListed(t *testing.T) {
	for entryFormat, fileFormat := range map[string]string{
		"segments/%v_0.ts": "segments/%v_0.ts", "data0.ts": "stream_%v/data0.ts", "%v_0.ts": "segments/%v_0.ts", "cdn_%v0.ts": "%v0.ts",
	} {
		isListed := listsFiles(t, entryFormat, fileFormat)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if !isListed {
				t.Errorf("entry %q does not list file %q", entryFormat, fileFormat)
			}
		})
	}
}
