package segment

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestRenditionsResolveSelectors(t *testing.T) {
	renditions, err := NewRenditions([]Rendition{{Name: "low", BitrateBps: 1}, {Name: "high", BitrateBps: 2}})
	if err != nil {
		t.Fatal(err)
	}
	for selector, expected := range map[string]int{"": 0, "high": 0, "low": 1, "other": 0} {
		if !renditions.IsSelected(selector, expected) || !(Renditions{}).IsSelected(selector, 0) {
			t.Errorf("selector %q does not resolve to index %d, and to 0 without renditions", selector, expected)
		}
	}
	declared, _ := NewRenditions([]Rendition{{Name: "low", BitrateBps: 5}, {Name: "high", BitrateBps: 1}, {Name: "other", BitrateBps: 9}})
	if actual, expected := renditions.RaiseBitrates(declared).String(), `[{"name":"high","bitrate_bps":2},{"name":"low","bitrate_bps":5}]`; actual != expected {
		t.Errorf("raised renditions = %s, expected %s", actual, expected)
	}
}

func TestParseRenditionsNamesTheInvalidField(t *testing.T) {
	for text, expected := range map[string]string{
		`low`: "JSON array", `[{"name":"a/b","bitrate_bps":1}]`: "name", `[{"name":"a"}]`: "bitrate_bps",
		`[{"name":"a","bitrate_bps":1,"codecs":"a\"\n#EXT"}]`: "codecs", `[{"name":"a","bitrate_bps":1,"width":2}]`: "resolution",
		`[{"name":"a","bitrate_bps":1},{"name":"a","bitrate_bps":2}]`: "distinct", "[" + strings.Repeat("{},", MaxRenditionCount) + "{}]": "at most 8",
	} {
		if _, err := ParseRenditions(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseRenditions(%s) = %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzRenditionsSurviveEncoding(f *testing.F) {
	for _, text := range []string{"", "null", `[{"name":"a","bitrate_bps":1,"codecs":"avc1.64001f,mp4a.40.2","width":2,"height":2},{"name":"b","bitrate_bps":7}]`} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseRenditions(text)
		if err != nil {
			return
		}
		var decoded RenditionRef
		encoded, _ := json.Marshal(RenditionRef{Renditions: parsed})
		if reparsed, err := ParseRenditions(parsed.String()); err != nil || reparsed != parsed || json.Unmarshal(encoded, &decoded) != nil || decoded.Renditions != parsed {
			t.Errorf("%q parses as %v, and then as %v and %v with error %v, expected equal lists", text, parsed, reparsed, decoded.Renditions, err)
		}
	})
}
