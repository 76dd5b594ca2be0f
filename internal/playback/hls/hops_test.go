package hls

import (
	"testing"

	"bitlark.example/bitlark/internal/delivery"
)

func TestMoveNeitherResetsNorRaisesTheHopCount(t *testing.T) {
	f := newFixture(t)
	f.openErrors = []error{&delivery.Redirect{Target: f.members[1], Token: "T", Hops: 3, Moved: true}}
	const expected = "http://east-1/hls/show/s/T/7/east/media.m3u8?hops=2"
	if actual := f.sendGet(f.buildPath(7, playlistFile) + "?hops=2").Header().Get("Location"); actual != expected {
		t.Errorf("location = %s, expected %s", actual, expected)
	}
}
