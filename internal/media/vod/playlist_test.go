package vod

import (
	"slices"
	"testing"
	"time"
)

var testEntries = []Entry{
	{URI: "1.m4s", MapURI: "init-1.mp4", ProgramTime: time.UnixMilli(1_800_000_000_123).UTC(), Duration: 2002 * time.Millisecond},
	{URI: "9.m4s", MapURI: "init-9.mp4", ProgramTime: time.UnixMilli(1_800_000_020_000).UTC(), Duration: 3500 * time.Millisecond, Discontinuity: true, Gap: "2-8"},
}

func TestParsePlaylistInvertsFormatPlaylist(t *testing.T) {
	playlist := FormatPlaylist(testEntries)
	if actual, err := ParsePlaylist(playlist); !slices.Equal(actual, testEntries) {
		t.Errorf("entries of\n%s= %+v, %v; expected %+v", playlist, actual, err, testEntries)
	}
	for length := range len(playlist) - 1 {
		if _, err := ParsePlaylist(playlist[:length]); err == nil {
			t.Errorf("the first %d bytes are accepted, expected an error", length)
		}
	}
}

func FuzzParsePlaylist(f *testing.F) {
	f.Add(FormatPlaylist(testEntries))
	f.Fuzz(func(t *testing.T, playlist []byte) {
		if entries, err := ParsePlaylist(playlist); err == nil {
			if again, err := ParsePlaylist(FormatPlaylist(entries)); len(again) != len(entries) {
				t.Errorf("%d entries after formatting, %v; expected %d", len(again), err, len(entries))
			}
		}
	})
}
