// Package web serves the watch page and the dashboard. All of their assets are embedded, so they work offline.
//
// The page's player is in assets. Its bytes take this path:
//
//	LiveSource or WindowSource -> Pipeline -> Transmuxer -> MediaBuffer -> video element
//
// Player runs one source at a time: the live endpoint for a live viewer, and the rewind playlist for any other. Session has the slot,
// and chooses a node after a failure. LatencyController sets the playback rate, and RenditionSelector the rendition.
//
//   - A pipeline gets each byte of a segment once and in order, from any server or source, because a number has one content.
//   - A failed request never discards buffered media. Only a seek, a raid, a refusal of the stream or a decoder's error does.
//   - A viewer has one slot: each request has the newest token.
//   - The page follows a raid only after a response whose delay is 0.
package web
