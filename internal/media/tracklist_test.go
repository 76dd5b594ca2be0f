package media

import (
	"maps"
	"testing"
)

func TestListTracksDiffersOnlyWherePlayersCannotContinue(t *testing.T) {
	const video = "-c:v libx264 -preset ultrafast "
	for container, changes := range map[string]map[string]bool{
		" -f mpegts": {"-c:a aac -s 160x90": true, "-an": false, "-c:a ac3": false, "-c:a aac -mpegts_start_pid 512": false},
		" -f mp4":    {"-c:a aac -output_ts_offset 9": true, "-c:a aac -s 160x90": false, "-an": false, "-c:a aac -video_track_timescale 600": false},
	} {
		first := ListTracks(encodeFormatCase(t, video+"-c:a aac"+container))
		for options, expected := range changes {
			if actual := maps.Equal(first, ListTracks(encodeFormatCase(t, video+options+container))); actual != expected || len(first) != 2 {
				t.Errorf("%s%s: equal to the %d tracks of H.264 with AAC = %t, expected %t", options, container, len(first), actual, expected)
			}
		}
	}
}

func FuzzListTracks(f *testing.F) {
	for _, container := range []string{"mpegts", "mp4"} {
		body := encodeFormatCase(f, "-c:v libx264 -preset ultrafast -c:a aac -f "+container)
		f.Add(body[:min(len(body), 20*packetSize)])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if tracks := ListTracks(body); len(tracks) > len(body) {
			t.Errorf("%d tracks in %d bytes", len(tracks), len(body))
		}
	})
}
