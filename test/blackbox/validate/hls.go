package validate

import (
	"cmp"
	"net/http"

	"bitlark.example/bitlark/test/blackbox/history"
)

// minNumberFloor is below the Unix time in microseconds, to which numbers jump after a restore or a cold start of etcd.
const minNumberFloor = 1e15

// validatePlayer checks the promises on the exchanges of one HLS session.
func (v *validator) validatePlayer(exchanges []*history.Exchange) {
	var previous *history.Exchange // The latest playlist.
	for _, e := range exchanges {
		if e.Kind == history.KindEntry {
			if e.HasStatus(http.StatusNotFound, http.StatusGone) {
				v.validateEnd(e, nil)
			}
			continue
		}
		if !e.Canceled && (previous != nil && v.isBroadcastRunning(e) || e.Kind == history.KindHLSSegment) {
			server := cmp.Or(previous, e).Node
			isExcused := v.isNodeFailing(server, e.StartedAt, e.FinishedAt) || v.isDropExcused(server, e)
			v.checkExcusable(e.Error == "" && e.Status < http.StatusBadRequest, isExcused, "hls/dropped", e, "the player was served by %s", server)
		}
		if duration := e.FinishedAt - e.StartedAt; !v.isNodeDown(e.Node, e.StartedAt, e.FinishedAt) {
			v.checkExcusable(duration <= freshnessBound, v.hasShortage(e.Node, e.FinishedAt), "hls/late", e, "a running server took %v", duration)
		}
		if e.Kind == history.KindHLSSegment {
			v.checkCondition(!e.HasStatus(http.StatusNotFound, http.StatusGone), "hls/listed-segment-missing", e, "the playlist lists number %d", e.Number)
		} else if e.HasStatus(http.StatusOK) {
			v.validatePlaylist(e, previous)
			previous = e
		}
	}
}

func (v *validator) validatePlaylist(e, previous *history.Exchange) {
	entries := e.Playlist.Entries
	v.checkCondition(len(entries) > 0, "hls/wrong-sequence", e, "the playlist is empty")
	if len(entries) == 0 {
		return
	}
	for index, entry := range entries {
		// Only the jump to a number floor makes the two numbers differ.
		expected := e.Playlist.MediaSequence + uint64(index)
		isAfterFloor := entry.Number >= minNumberFloor && (index == 0 || entry.Number == entries[index-1].Number+1 ||
			entry.Number > entries[index-1].Number && entry.DiscontinuitySequence > entries[index-1].DiscontinuitySequence)
		v.checkCondition(entry.Number == expected || isAfterFloor, "hls/wrong-sequence", e, "number %d has media sequence number %d", entry.Number, expected)
		if index == 0 {
			continue
		}
		if continues, known := v.continuesContent(e.Stream, entries[index-1].Number, entry.Number); known && !continues {
			v.checkCondition(entry.DiscontinuitySequence > entries[index-1].DiscontinuitySequence, "hls/missing-discontinuity", e, "before number %d", entry.Number)
		}
	}
	last := entries[len(entries)-1]
	lag := v.measureLag(e.Stream, last.Number, e.HeadersAt)
	v.checkExcusable(lag <= freshnessBound, v.hasShortage(e.Node, e.HeadersAt), "hls/stale-playlist", e, "it ends with number %d, and a newer one is %v old", last.Number, lag)
	if e.Playlist.Ended {
		v.checkCondition(!v.isBroadcastRunning(e), "hls/false-end", e, "a broadcast saved segments before and after EXT-X-ENDLIST")
	}
	if previous == nil || len(previous.Playlist.Entries) == 0 {
		return
	}
	// RFC 8216 section 6.2.1: a live playlist only gains entries at its end and loses them at its start.
	previousLast := previous.Playlist.Entries[len(previous.Playlist.Entries)-1]
	v.checkCondition(last.Number >= previousLast.Number && e.Playlist.MediaSequence >= previous.Playlist.MediaSequence, "hls/playlist-regressed", e,
		"it lists %d-%d after %d-%d from %s", e.Playlist.MediaSequence, last.Number, previous.Playlist.MediaSequence, previousLast.Number, previous.Node)
	for index, entry := range entries {
		if entry.Number == previousLast.Number {
			sequence, expected := e.Playlist.MediaSequence+uint64(index), previous.Playlist.MediaSequence+uint64(len(previous.Playlist.Entries)-1)
			v.checkCondition(sequence == expected, "hls/wrong-sequence", e, "the media sequence number of number %d changed from %d to %d", entry.Number, expected, sequence)
			v.checkCondition(entry == previousLast, "hls/playlist-regressed", e, "the discontinuity sequence of number %d changed from %d to %d",
				entry.Number, previousLast.DiscontinuitySequence, entry.DiscontinuitySequence)
		}
	}
}
