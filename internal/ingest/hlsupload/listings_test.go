package hlsupload

import (
	"fmt"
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
