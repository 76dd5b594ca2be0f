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

// With -http_persistent 1, a playlist follows the response to its file.
func TestUnlistedFileInTheDirectoryOfAnEntryIsMatched(t *testing.T) {
	r := &run{}
	addVariantPlaylists(t, r, "segments/%v_0.ts")
	for _, name := range []string{"segments/low_1.ts", "low_1.ts"} {
		if matched, index, found := r.matchFileName(name); !found || matched.Name != "low" || index != 1 {
			t.Errorf("match of %s = %q, %d, %t, expected file 1 of low", name, matched.Name, index, found)
		}
	}
}

// With -hls_playlist_type vod, the files name the renditions before any playlist arrives.
func TestFinalPlaylistsAddNoRenditionToThoseOfTheirFiles(t *testing.T) {
	for _, directory := range []string{"segments/", ""} {
		r := &run{}
		for _, variant := range (&firstFiles{stems: []string{directory + "high_0", directory + "low_0"}}).describeVariants() {
			r.record.Renditions = mergeVariant(r.record.Renditions, variant)
		}
		if addVariantPlaylists(t, r, "segments/%v_0.ts"); len(r.record.Renditions) != 2 {
			t.Errorf("renditions of files in %q = %v, expected 2", directory, r.record.Renditions)
		}
	}
}

func TestEntryListsTheFileAtItsURIOrBesideItsPlaylist(t *testing.T) {
	for entryFormat, fileFormats := range map[string][]string{
		"%v_0.ts":                     {"%v_0.ts"},
		"segments/%v_0.ts":            {"%v_0.ts", "segments/%v_0.ts"},
		"./a%20b/%v/0.ts?c=d/e":       {"a b/%v/0.ts"},
		"http://cdn.example/a/%v0.ts": {"%v0.ts"},
	} {
		for _, fileFormat := range fileFormats {
			if !listsFiles(t, entryFormat, fileFormat) {
				t.Errorf("entry %q does not list file %q", entryFormat, fileFormat)
			}
		}
	}
}

// ffmpeg lists -hls_base_url and the last path element of -hls_segment_filename, which need not be the URI of the upload.
func TestVariantFileIsListedByAnEntryWithAnotherURI(t *testing.T) {
	for entryFormat, fileFormat := range map[string]string{"data0.ts": "stream_%v/data0.ts", "%v_0.ts": "segments/%v_0.ts", "cdn_%v0.ts": "%v0.ts"} {
		isListed := listsFiles(t, entryFormat, fileFormat)
		knownissue.ExpectFailure(t, func(t testing.TB) {
			if !isListed {
				t.Errorf("entry %q does not list file %q", entryFormat, fileFormat)
			}
		})
	}
}
