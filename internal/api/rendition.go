package api

import (
	"net/http"

	"bitlark.example/bitlark/internal/segment"
)

const (
	// QueryRendition names the rendition of an upload, a fetch or a live request.
	QueryRendition = "rendition"
	// HeaderRendition names the rendition of a response's body.
	HeaderRendition = "Bitlark-Rendition"
	// HeaderRenditions declares all renditions of an upload's broadcast, as segment.Renditions.String does.
	HeaderRenditions = "Bitlark-Renditions"
)

const (
	// ProblemRenditionUnknown refuses a name that the broadcast lacks.
	ProblemRenditionUnknown ProblemType = "urn:bitlark:rendition-unknown"
	// ProblemRenditionGap answers the fetch of a number that the rendition has missed.
	ProblemRenditionGap ProblemType = "urn:bitlark:rendition-gap"
)

// GetRenditionName returns the QueryRendition of request, or "" if it has none.
func GetRenditionName(request *http.Request) (string, error) {
	if request.URL.RawQuery == "" {
		return "", nil
	}
	name := request.URL.Query().Get(QueryRendition)
	if err := segment.ValidateRenditionName(name); name != "" && err != nil {
		return "", NewInvalidRequest("%v", err)
	}
	return name, nil
}

// NewUnknownRenditionProblem returns the answer to a request for name in a broadcast with renditions.
func NewUnknownRenditionProblem(status int, name string, renditions segment.Renditions) *Problem {
	if renditions.IsZero() {
		return NewProblem(status, ProblemRenditionUnknown, "rendition is %q, expected none in a broadcast without renditions", name)
	}
	var names []string
	for _, rendition := range renditions.ListRenditions() {
		names = append(names, rendition.Name)
	}
	return NewProblem(status, ProblemRenditionUnknown, "rendition is %q, expected one of the broadcast's %q", name, names)
}
