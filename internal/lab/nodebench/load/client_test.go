package load

import "testing"

func TestLastURIOfAPlaylistThatEndsWithATag(t *testing.T) {
	const playlist = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nmedia.m3u8\n#EXT-X-START:TIME-OFFSET=-1.000\n"
	if actual, expected := getLastURI(playlist), "media.m3u8"; actual != expected {
		t.Errorf("getLastURI(%q) = %q, expected %q", playlist, actual, expected)
	}
}
