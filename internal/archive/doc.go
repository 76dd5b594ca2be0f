// Package archive is `bitlark record`. It copies the window of a stream, over the public API, to HLS in a [Store].
// docs/integrate/clips.md describes the files.
//
// An archive is a sequence of recordings. A recording is a directory with its segments and a finished media playlist.
// index.m3u8 names the newest, and in comments the earlier ones that can still get a segment.
//
// # Invariants
//
//  1. The store is the only state. After a crash or a failed write, the recorder reads it again.
//  2. A file is durable before a playlist names it, and a playlist before the index does. Each write is atomic.
//  3. A playlist or the index replaces only the version from which it is derived.
//  4. An entry has a gap marker unless evidence shows that no segment precedes it directly which the archive lacks.
//  5. No segment waits for another. One that appears in a gap is inserted, and the marker shrinks once that is durable.
//  6. The segments of a recording have the container and the tracks of its first one. In MP4 their timestamps ascend.
//  7. The local clock only measures durations. Dates are those of the cluster, if it has answered.
//  8. A recording whose playlist the store reports as absent is closed. The next one begins after its last known entry.
package archive
