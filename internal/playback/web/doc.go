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
//   - A failed request never discards buffered media. Only a seek, a rewound viewer's choice of rendition, a raid,
//     a refusal of the stream or a decoder's error does.
//   - A viewer has one slot: each request has the newest token.
//   - The page follows a raid only after a response whose delay is 0.
//
// # Adaptation
//
// The buffer covers the latest arrival of the last 20 s, plus 200 ms; plus 1.5 s below the highest rendition, and 2 s
// on a broadcast without parts. Repeated stalls extend those 20 s up to 160 s. The page plays 5% slower to widen the
// buffer, and up to 25% faster to return to live. It seeks if it is 4 s behind, and reads the rewind playlist beyond 8
// s. The latency that it shows omits the encoder and the network.
//
// The page falls to a rendition within 80% of the link, even inside a segment, and tries the next higher one after 4 s
// to 2 minutes. Its menu overrides that. During a pause of the audio it plays silence in MPEG-TS, and waits in
// fragmented MP4. After a decoder's error, as for AAC with the layout 5.1(side), it shows the error and retries.
package web
