package client

import (
	"errors"
	"net/http"
	"net/url"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

// ErrRenditionUnknown indicates that the broadcast has no rendition with the name of ViewerOptions.Rendition.
var ErrRenditionUnknown = errors.New("broadcast has no such rendition")

// renditionChoice is the rendition that the application has requested, and the one that the viewer's slot has.
type renditionChoice struct {
	// requested and granted are names, or "" for the default rendition. granted is from the latest Link.
	requested, granted string
	// isPending is true until a Link has requested.
	isPending bool
	// hasJoined is true after the first Link. isAbsent is true from the refusal of a later join for requested until the next response.
	hasJoined, isAbsent bool
	// list is the parsed form of header, which is api.HeaderRenditions of the latest response.
	header string
	list   []Rendition
}

func validateSelector(name string) error {
	if name == "" {
		return nil
	}
	return segment.ValidateRenditionName(name)
}

// SwitchRendition changes the rendition, from the next segment that the Viewer requests. The name "" is the default one. The numbers
// continue, and the Viewer keeps its slot and its server. While that server has no capacity for a higher bitrate, the Viewer
// receives the previous rendition, and asks again with each segment. Delivery.Rendition shows the change.
func (v *Viewer) SwitchRendition(name string) error {
	if err := validateSelector(name); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.isClosed {
		return ErrClosed
	}
	v.rendition.requested, v.rendition.isPending = name, true
	return nil
}

// recordHeaders applies a 200 or 204 with link.
func (c *renditionChoice) recordHeaders(link *url.URL, header http.Header) {
	c.hasJoined, c.isAbsent = true, false
	text := getHeader(header, api.HeaderRenditions)
	if text != c.header {
		parsed, _ := segment.ParseRenditions(text) // A malformed list leaves Delivery.Renditions empty.
		c.header, c.list = text, parsed.ListRenditions()
	}
	if text != "" || c.isPending || c.granted != c.requested {
		c.granted = link.Query().Get(api.QueryRendition)
		c.isPending = c.granted != c.requested
	}
}

// fallBackToDefault reports whether the viewer must repeat its join in the default rendition, because err shows that a later
// broadcast lacks the requested one. With its token it then asks for that again.
func (c *renditionChoice) fallBackToDefault(err error) bool {
	if err != nil {
		c.isAbsent = c.hasJoined && !c.isAbsent && errors.Is(err, ErrRenditionUnknown)
		c.isPending = c.isPending || c.isAbsent
	}
	return err != nil && c.isAbsent
}

// selectRendition returns the value of api.QueryRendition. The rest of a segment is in the rendition of its start. A
// resume does not ask for a rise, because another server might refuse the viewer for it.
func (s *session) selectRendition(isPoll bool) string {
	choice := &s.rendition
	if s.getOffset() > 0 {
		return s.partial.rendition
	}
	if choice.isAbsent {
		return ""
	}
	if !isPoll && s.slotURL != nil && choice.getBitrate(choice.requested) > choice.getBitrate(choice.granted) {
		return choice.granted
	}
	return choice.requested
}

// getBitrate returns 0 if the broadcast declares no renditions.
func (c *renditionChoice) getBitrate(selector string) (bitrateBps int64) {
	for index, rendition := range c.list {
		if index == 0 || rendition.Name == selector {
			bitrateBps = rendition.BitrateBps
		}
	}
	return bitrateBps
}
