package health

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"bitlark.example/bitlark/internal/api"
)

const inputWarningPrefix = "input: "

// InputWarning is a publisher's description of the media that it has dropped.
type InputWarning struct {
	Text       string  `json:"text"`
	AgeSeconds float64 `json:"age_seconds"`
}

// RecordInputWarning takes an open request that the owner has accepted.
func (t *Tracker) RecordInputWarning(request *http.Request) {
	stream, err := api.GetStreamName(request)
	text, _ := url.QueryUnescape(request.Header.Get(api.HeaderInputWarning)) // A malformed value is ignored.
	if t == nil || err != nil || text == "" {
		return
	}
	text = strings.Map(func(character rune) rune { // Terminals print the text.
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, fmt.Sprintf("%.400s", text))
	t.updateEntry(stream, true, func(e *entry, now time.Time) { e.inputWarning, e.warnedAt = inputWarningPrefix+text, now })
}

// setInputWarning replaces r.Media with a copy that has warning, unless that is nil, and no other input warning.
func (r *Report) setInputWarning(warning *InputWarning) {
	if warning == nil {
		return
	}
	var described api.MediaHealth
	if r.Media != nil {
		described = *r.Media
	}
	others := slices.DeleteFunc(slices.Clone(described.Warnings), func(text string) bool { return strings.HasPrefix(text, inputWarningPrefix) })
	described.Warnings = append(others, warning.Text)
	r.Media, r.InputWarning = &described, warning
}
