package api

import "strings"

// HeaderMissing is on a 204 of RouteLive while the viewer's rendition lacks the stream's newest segment. It has that number.
const HeaderMissing = "Bitlark-Missing"

// QueryAfterRendition names the rendition in which a viewer of RouteLive has the segment of QueryAfter.
const QueryAfterRendition = "after_rendition"

// sessionFileSeparator is in no name of a rendition.
const sessionFileSeparator = "~"

// JoinSessionFile returns the {file} element of RouteHLSSession for file of rendition, which may be "".
func JoinSessionFile(rendition, file string) string {
	if rendition == "" {
		return file
	}
	return rendition + sessionFileSeparator + file
}

// SplitSessionFile is the inverse of JoinSessionFile.
func SplitSessionFile(element string) (rendition, file string) {
	if rendition, file, found := strings.Cut(element, sessionFileSeparator); found {
		return rendition, file
	}
	return "", element
}
