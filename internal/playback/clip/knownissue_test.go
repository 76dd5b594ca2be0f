package clip

import (
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// storedWindow has a body for each segment of its listing.
type storedWindow struct {
	*listedWindow
	bodies [][]byte
}

func (w storedWindow) ServeSegment(writer http.ResponseWriter, request *http.Request, selectBody func(*segment.Segment) ([]byte, error)) error {
	number, err := strconv.Atoi(path.Base(path.Dir(request.URL.Path)))
	if err != nil {
		return err
	}
	body, err := selectBody(&segment.Segment{Info: w.listing.Segments[number-1], Body: w.bodies[number-1]})
	if err == nil {
		_, err = writer.Write(body)
	}
	return err
}

func TestClipJoinsNoBroadcastsWithDifferentTracks(t *testing.T) {
	window := storedWindow{listedWindow: newWindow()}
	window.listing.Segments = window.listing.Segments[:2]
	window.listing.Segments[1].Discontinuity = true
	for _, options := range []string{"-an -f mpegts -", "-f mpegts -"} {
		window.bodies = append(window.bodies, mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(2, false), strings.Fields(options)...)...))
	}
	if codecs := media.InspectFormat(window.bodies[0]).Codecs; slices.Equal(codecs, media.InspectFormat(window.bodies[1]).Codecs) {
		t.Fatalf("both broadcasts have the codecs %v, expected different tracks", codecs)
	}
	actual := describeClip(newHandler(window), formatRange(2, 6))
	if !strings.HasSuffix(actual, "2.ts") {
		t.Fatalf("clip = %q, expected the last broadcast", actual)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != "2.ts" {
			t.Errorf("clip = %q, expected only the segment after the change of tracks", actual)
		}
	})
}
