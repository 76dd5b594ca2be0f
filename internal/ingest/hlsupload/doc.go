// Package hlsupload turns the output of ffmpeg's `-f hls -method PUT` into a broadcast.
//
// ffmpeg reads no response and repeats no request, and its requests can reach any server in any order. A file is
// therefore identified by its URL alone: the stream key, the run name, the variant and the index in the file name.
//
// # Invariants
//
//   - The stream's owner saves a file only if its run name and index are above the stream's metadata.RunMark. Only the
//     owner chooses broadcasts (ownership.RunFile).
//   - A run has one variant, and an MP4 fragment gets only that variant's initialization section. A compare-and-swap of
//     the stream's metadata.EncoderRecord decides both once, so servers can cache them.
//   - Once that record has two playlists, each is a rendition, whose index is the media sequence number. Such a run has another
//     metadata.RunID, so the owner refuses the files of a server that still assumes one variant.
//   - A run that shows a reused name or an unplayable format is refused from then on, with the cause in that record.
//
// All other state is local to a server, and affects only waits, durations and discontinuities. A timeout can
// drop a file, but never attributes one.
package hlsupload
