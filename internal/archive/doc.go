// Package archive is `bitlark record`. It copies the window of a stream, over the public API, to HLS in a [Store].
// docs/integrate/clips.md describes the files.
//
// An archive is a sequence of recordings, and index.m3u8 names the newest. A recording is a directory with its
// segments and a finished media playlist.
//
// # Invariants
//
//  1. The store is the only state. After a crash or a failed write, the recorder reads it again.
//  2. A file is durable before a playlist names it, and a playlist before the index does. Each write is atomic.
//  3. A segment follows the previous one by its PreviousNumber, or its entry has a gap marker.
//  4. A segment of the selected rendition is omitted only once it has expired, or is about to while it blocks its successors.
package archive
