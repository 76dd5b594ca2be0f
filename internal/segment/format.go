package segment

import "cmp"

// WithFormat returns r with the Codecs and the resolution of inspected, as far as those are known.
func (r Rendition) WithFormat(inspected Rendition) Rendition {
	r.Codecs = cmp.Or(inspected.Codecs, r.Codecs)
	if inspected.Width != 0 {
		r.Width, r.Height = inspected.Width, inspected.Height
	}
	return r
}
