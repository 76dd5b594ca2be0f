package segment

import (
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"unique"
)

// MaxRenditionCount is the highest number of renditions of one broadcast.
const MaxRenditionCount = 8

// MaxRenditionNameBytes is the greatest length of Rendition.Name.
const MaxRenditionNameBytes = 32

// maxDimension bounds Rendition.Width and Rendition.Height.
const maxDimension = 16384

var (
	renditionNamePattern = regexp.MustCompile(fmt.Sprintf(`^[A-Za-z0-9_-]{1,%d}$`, MaxRenditionNameBytes))
	codecsPattern        = regexp.MustCompile(`^[A-Za-z0-9.,+-]{0,96}$`)
)

// parsedLists caches ParseRenditions by the result of Renditions.String. Every entry of the log has that text, and parsing
// it took a quarter of the time under a server's lock during a repair. It is cleared after each maxParsedListCount additions.
var (
	parsedLists     sync.Map
	parsedListCount atomic.Uint64
)

const maxParsedListCount = 4096

// Rendition describes one encoding of a broadcast.
type Rendition struct {
	// Name has 1 to 32 letters, digits, hyphens and underscores.
	Name string `json:"name"`
	// BitrateBps is the declared peak bitrate.
	BitrateBps int64 `json:"bitrate_bps"`
	// Codecs is a list as in RFC 6381, such as "avc1.64001f,mp4a.40.2", or empty if it is unknown.
	Codecs string `json:"codecs,omitempty"`
	// Width and Height are 0 without video, or if they are unknown.
	Width  int `json:"width,omitempty"`
	Height int `json:"height,omitempty"`
}

// Renditions is the immutable list of the renditions of a broadcast. Index 0 is the default rendition, which had the highest
// bitrate when the broadcast began. The zero value is a broadcast that declares none: it has one unnamed rendition.
// Equal lists compare equal with ==.
//
// Readers select a rendition by a selector, which is a name or "". FindIndex resolves it in each broadcast, so every
// selector has a segment for each number of the stream.
type Renditions struct{ handle unique.Handle[renditionList] }

type renditionList struct {
	elements [MaxRenditionCount]Rendition
	count    int
	encoded  string
}

// NewRenditions validates declared, and sorts it by descending bitrate. An empty list gives the zero value.
func NewRenditions(declared []Rendition) (Renditions, error) {
	return internRenditions(slices.SortedStableFunc(slices.Values(declared), func(a, b Rendition) int {
		return cmp.Compare(b.BitrateBps, a.BitrateBps)
	}))
}

// ParseRenditions is the inverse of Renditions.String. It keeps the order of text.
func ParseRenditions(text string) (Renditions, error) {
	if text == "" {
		return Renditions{}, nil
	}
	if cached, found := parsedLists.Load(text); found {
		return cached.(Renditions), nil
	}
	var elements []Rendition
	if err := json.Unmarshal([]byte(text), &elements); err != nil {
		return Renditions{}, fmt.Errorf("the renditions are not a JSON array of objects with name and bitrate_bps: %w", err)
	}
	parsed, err := internRenditions(elements)
	if err == nil && parsed.String() == text {
		if parsedListCount.Add(1)%maxParsedListCount == 0 {
			parsedLists.Clear()
		}
		parsedLists.Store(parsed.String(), parsed)
	}
	return parsed, err
}

func internRenditions(elements []Rendition) (Renditions, error) {
	if len(elements) == 0 {
		return Renditions{}, nil
	}
	if len(elements) > MaxRenditionCount {
		return Renditions{}, fmt.Errorf("the broadcast has %d renditions, expected at most %d", len(elements), MaxRenditionCount)
	}
	for index, rendition := range elements {
		if err := rendition.validateFields(); err != nil {
			return Renditions{}, err
		}
		if slices.ContainsFunc(elements[:index], func(other Rendition) bool { return other.Name == rendition.Name }) {
			return Renditions{}, fmt.Errorf("two renditions have the name %q, expected distinct names", rendition.Name)
		}
	}
	encoded, _ := json.Marshal(elements) // Strings and integers cannot fail.
	list := renditionList{count: len(elements), encoded: string(encoded)}
	copy(list.elements[:], elements)
	return Renditions{unique.Make(list)}, nil
}

// ValidateRenditionName returns the reason why no rendition can have name, or nil.
func ValidateRenditionName(name string) error {
	if !renditionNamePattern.MatchString(name) {
		return fmt.Errorf("rendition name is %.40q, expected 1 to %d letters, digits, hyphens or underscores", name, MaxRenditionNameBytes)
	}
	return nil
}

func (r Rendition) validateFields() error {
	switch err := ValidateRenditionName(r.Name); {
	case err != nil:
		return err
	case r.BitrateBps <= 0:
		return fmt.Errorf("bitrate_bps of rendition %q is %d, expected a positive integer", r.Name, r.BitrateBps)
	}
	return r.ValidateFormat()
}

// ValidateFormat returns the reason why no rendition can have the codecs and the resolution of r, or nil.
func (r Rendition) ValidateFormat() error {
	switch {
	case !codecsPattern.MatchString(r.Codecs):
		return fmt.Errorf("codecs of rendition %q is %.100q, expected up to 96 characters such as \"avc1.64001f,mp4a.40.2\"", r.Name, r.Codecs)
	case min(r.Width, r.Height) < 0 || max(r.Width, r.Height) > maxDimension || (r.Width == 0) != (r.Height == 0):
		return fmt.Errorf("resolution of rendition %q is %dx%d, expected none, or 1 to %d in both dimensions",
			r.Name, r.Width, r.Height, maxDimension)
	}
	return nil
}

// IsZero reports whether the broadcast declares no renditions.
func (r Renditions) IsZero() bool { return r == Renditions{} }

// GetCount returns 0 for the zero value.
func (r Renditions) GetCount() int {
	if r.IsZero() {
		return 0
	}
	return r.handle.Value().count
}

// GetRendition returns the zero Rendition for the zero value.
func (r Renditions) GetRendition(index int) Rendition {
	if r.IsZero() {
		return Rendition{}
	}
	return r.handle.Value().elements[index]
}

// ListRenditions returns a copy of the list, or nil for the zero value.
func (r Renditions) ListRenditions() (elements []Rendition) {
	for index := range r.GetCount() {
		elements = append(elements, r.GetRendition(index))
	}
	return elements
}

// FindIndex returns the index of the rendition whose name is selector. If there is none, it returns the default, 0, and false.
func (r Renditions) FindIndex(selector string) (index int, found bool) {
	for index := range r.GetCount() {
		if r.GetRendition(index).Name == selector {
			return index, true
		}
	}
	return 0, false
}

// IsSelected reports whether selector resolves to the rendition with index.
func (r Renditions) IsSelected(selector string, index int) bool {
	selected, _ := r.FindIndex(selector)
	return selected == index
}

// SumBitrates returns the declared bitrate of all renditions together, or 0 for the zero value.
func (r Renditions) SumBitrates() (bitrateBps int64) {
	for index := range r.GetCount() {
		bitrateBps += r.GetRendition(index).BitrateBps
	}
	return bitrateBps
}

// RaiseBitrates returns r, in the same order, with each bitrate that declared has higher under the same name.
func (r Renditions) RaiseBitrates(declared Renditions) Renditions {
	if r == declared {
		return r
	}
	elements := r.ListRenditions()
	for index, rendition := range elements {
		if declaredIndex, found := declared.FindIndex(rendition.Name); found {
			elements[index].BitrateBps = max(rendition.BitrateBps, declared.GetRendition(declaredIndex).BitrateBps)
		}
	}
	raised, _ := internRenditions(elements) // Higher bitrates keep a list valid.
	return raised
}

// String returns a JSON array of Rendition, or "" for the zero value. It is the form in headers and messages.
func (r Renditions) String() string {
	if r.IsZero() {
		return ""
	}
	return r.handle.Value().encoded
}

// MarshalJSON implements json.Marshaler.
func (r Renditions) MarshalJSON() ([]byte, error) { return []byte(cmp.Or(r.String(), "[]")), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Renditions) UnmarshalJSON(encoded []byte) (err error) {
	*r, err = ParseRenditions(string(encoded))
	return err
}

// RenditionRef names one rendition of a broadcast. The zero value is the only rendition of a broadcast that declares none.
type RenditionRef struct {
	// Renditions is the list with which the broadcast began. The stream's record has later rises of the bitrates.
	Renditions     Renditions `json:",omitzero"`
	RenditionIndex int        `json:",omitzero"`
}

// GetRenditionName returns "" if the broadcast declares no renditions.
func (r RenditionRef) GetRenditionName() string {
	return r.Renditions.GetRendition(r.RenditionIndex).Name
}

// IsSelectedBy reports whether a reader with selector gets the rendition.
func (r RenditionRef) IsSelectedBy(selector string) bool {
	return r.Renditions.IsSelected(selector, r.RenditionIndex)
}
