// Package hls serves streams to stock HLS players, under the admission and freshness rules of package delivery.
// docs/play/hls.md describes the URLs.
//
// A media playlist is a function of its URL (sessionPath), the saved segments and the stream record, so any server can
// continue any session. The stream's owner decides each fact once:
//
//   - The target duration, the oldest listable segment, media sequence numbers and dates are in segment.Timeline.
//   - EXT-X-ENDLIST is in the record, and arrives with the freshness proof as replica.Snapshot.IsFinal.
//
// No clock of this server changes a playlist. A server that lacks the description of a segment asks the holders, and
// answers 503 rather than a shorter playlist.
//
// A server's memory of a session (progress) only adds to that function: it lists a backlog that the player has not
// seen, tags the skips of Chromium's player, and saves the wait for a new proof.
package hls
