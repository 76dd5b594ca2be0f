package health

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/segment"
)

func TestUnalignedKeyframesAreAnError(t *testing.T) {
	renditions, _ := segment.NewRenditions([]segment.Rendition{{Name: "high", BitrateBps: 2}, {Name: "low", BitrateBps: 1}}) // The list is valid.
	encode := func(options string) []byte {
		return mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(2, false), strings.Fields("-f mpegts "+options+" -")...)...)
	}
	high := encode("")
	for options, expected := range map[string]string{
		"-bf 0": "", "-vn": "", "-output_ts_offset 1": "s apart from that of rendition high", "-bsf:v noise=drop=eq(n\\,0)": "segment 3 starts without a keyframe",
	} {
		tracker := NewTracker("node", slog.New(slog.DiscardHandler))
		for _, number := range []uint64{1, 3} {
			for index, body := range [][]byte{high, encode(options)} {
				tracker.RecordRendition("show", segment.Info{Number: number, Duration: 2 * time.Second, RenditionRef: segment.RenditionRef{Renditions: renditions, RenditionIndex: index}}, body)
			}
		}
		actual := tracker.ListReports(Selection{IncludesAll: true})["show"].Media
		if errors := strings.Join(actual.Errors, "\n"); !strings.Contains(errors, expected) || (errors == "") != (expected == "") {
			t.Errorf("%s: errors = %q, expected %q", options, errors, expected)
		}
		if first := actual.Renditions[0]; len(actual.Renditions) != 2 || first.BitrateBps != int64(4*len(high)) || first.GapCount != 1 || first.Media.Height != 144 {
			t.Errorf("%s: renditions = %+v, expected two, the first with %d bit/s and one gap", options, actual.Renditions, 4*len(high))
		}
	}
}
