package e2e

import (
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestClipStartsAtTheLastChangeOfTracks(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("show")
	for _, options := range [][]string{{"-an"}, nil, nil} {
		body := mediatest.RunFFmpeg(t, nil, slices.Concat(mediatest.BuildEncoderArguments(2, false), options, []string{"-f", "mpegts", "-"})...)
		publisher := newTestPublisher(t, c, "show", key)
		_, err := publisher.PublishSegment(t.Context(), client.Segment{Body: body, Duration: 2 * time.Second, ContentType: media.ContentTypeMPEGTS})
		requireNoError(t, err)
		requireNoError(t, publisher.Close(t.Context()))
	}
	_, playlist := fetchURL(t, c.DirectoryURLs[0]+"/hls/show/clip.m3u8?start=2020-01-01T00:00:00Z")
	if expected := []string{"clip/2/segment.ts", "clip/3/segment.ts"}; !slices.Equal(listPlaylistURIs(playlist), expected) {
		t.Errorf("clip = %s, expected %q", playlist, expected)
	}
}
