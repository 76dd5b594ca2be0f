// Package clip serves the window of a stream by time: its listing, and finished HLS playlists of a part of it.
// docs/integrate/clips.md describes the URLs.
//
// A clip has no state. Its playlist is a function of its URL and of a listing that the holders have made after the
// request arrived. Its files are window fetches, so they need no slot and no replica, and get the bandwidth that live
// viewers leave. A server has at most one listing of a stream and rendition in flight, whatever the number of requests,
// and at most eight of a stream for names that it lacks.
//
// A listing shows neither tracks nor timestamps, so a playlist reads its first segment and those at its discontinuities,
// each once for all requests.
package clip
