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
//
// # Files of a session
//
//	NUMBER.ts, NUMBER.m4s  a segment; NUMBER.INDEX.ts or .m4s is one of its parts
//	NUMBER.gap.ts or .m4s  a filler before a jump, which gets 404
//	init-N.mp4             the initialization section of discontinuity sequence N
//	steering.json          two backup servers in the viewer's region, and one in another
//
// The files of a rendition start with NAME~. Players reload steering.json from a directory node every 20 s, and its
// tokens give a displaced viewer's priority for 10 to 20 minutes. Shaka Player knows only the backups of its entry
// playlist.
//
// # Playlists
//
// A media playlist lists 15 segments, 30 s or three target durations, whichever is most, and any that the player has
// not been shown. Its oldest segment changes only with a save. A date adds the durations of earlier segments, until a
// discontinuity or a lag of 30 s. A server waits up to 4.5 s for the holders' descriptions, and one that is new to a
// session also waits for a new proof, so that it lists at least what the previous server has.
//
// A part is listed for up to three target durations, and a request for the hinted one waits for its save. PART-TARGET
// is the longest part of the session, and PART-HOLD-BACK three times that. An _HLS_part beyond the last part of its
// segment stands for the first of the next, and one without _HLS_msn gets 400. The parts of an abandoned segment leave
// the playlist, which starts afresh. EXT-X-RENDITION-REPORT repeats the end of its own playlist, because a server
// copies only the renditions in use.
//
// # Reloads and redirects
//
//   - The offer of CAN-BLOCK-RELOAD ends after a redirect, because browsers cache a 301 for one exact URL, and 2.9 s
//     before an announced switch. A playlist with EXT-X-ENDLIST never blocks.
//   - A playlist request with Range, which Chromium and ffmpeg send, waits for the next segment if its viewer has seen
//     the newest.
//   - A move is a cacheable 301 for a playlist without parts, and otherwise a 307. A player that another node sends
//     back is served, and its move is canceled. That return and a forward after another redirect are 307s that count as hops.
//   - Before a server refuses an admitted viewer, it holds a playlist request for 1.2 s and a segment request for 3 s.
//   - An entry reserves the highest bitrate that it lists. A variant whose rise does not fit gets 403 no-capacity, so
//     that the previous one continues.
package hls
