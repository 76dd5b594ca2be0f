package clip

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/vod"
)

func (s *service) servePlaylist(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	start, end, err := parseRange(query)
	if err != nil {
		return err
	}
	listing, err := s.listWindow(request)
	if err != nil {
		return err
	}
	var firstNumber uint64 // A player needs time to fetch the oldest segment before it expires.
	if count := len(listing.Segments); count > 0 {
		newest := listing.Segments[count-1]
		firstNumber = newest.WindowStart
		isCovered := !end.IsZero() && end.UnixMilli() <= time.Unix(0, newest.ProgramTimeNanos).Add(newest.Duration).UnixMilli()
		listing.IsComplete = listing.IsComplete || listing.IsPrefix && isCovered
	}
	selected, err := describeWindow(listing, firstNumber).SelectRange(start, end)
	if err != nil {
		return err
	}
	name := query.Get(api.QueryRendition)
	if name != "" && !slices.ContainsFunc(selected, func(listed api.WindowSegment) bool { return listed.Rendition == name }) {
		return api.NewProblem(http.StatusNotFound, api.ProblemRenditionUnknown, "rendition is %q, which no broadcast of that time has", name)
	}
	if selected, err = s.selectJoinableSegments(request, selected); err != nil {
		return err
	}
	entries := buildEntries(selected, query.Get(api.QuerySignature))
	entries[s.findStartIndex(request, selected)].IsStart = true
	playlist := vod.FormatPlaylist(entries)
	header := writer.Header()
	header.Set("Content-Type", vod.ContentType)
	header.Set("Content-Length", strconv.Itoa(len(playlist)))
	header.Set("Cache-Control", "no-store")
	_, _ = writer.Write(playlist) // An error means that the player has left.
	return nil
}

// parseRange returns a zero end if query has none.
func parseRange(query url.Values) (start, end time.Time, err error) {
	if start, err = api.ParseQueryTime(query, api.QueryStart); err != nil || !query.Has(api.QueryEnd) {
		return start, end, err
	}
	if end, err = api.ParseQueryTime(query, api.QueryEnd); err == nil && !end.After(start) {
		err = api.NewInvalidRequest("end is %q, expected a time after start %q", query.Get(api.QueryEnd), query.Get(api.QueryStart))
	}
	return start, end, err
}

// buildEntries copies signature to each URI, because players copy no query to a relative one.
func buildEntries(segments []api.WindowSegment, signature string) (entries []vod.Entry) {
	for index, listed := range segments {
		query := make(url.Values)
		if signature != "" && len(signature) <= api.MaxSignatureLength {
			query.Set(api.QuerySignature, signature)
		}
		if listed.Rendition != "" {
			query.Set(api.QueryRendition, listed.Rendition)
		}
		buildURI := func(name string) string {
			return (&url.URL{Path: fmt.Sprintf("clip/%d/%s", listed.Number, name), RawQuery: query.Encode()}).String()
		}
		entry := vod.Entry{
			URI: buildURI(segmentStem + vod.GetExtension(listed.ContentType)), ProgramTime: listed.ProgramTime, Duration: listed.GetDuration(),
			Discontinuity: index == 0 || followsDiscontinuity(segments, index),
		}
		if entry.Discontinuity && vod.IsMP4(listed.ContentType) {
			entry.MapURI = buildURI(initializationName)
		}
		entries = append(entries, entry)
	}
	return entries
}
