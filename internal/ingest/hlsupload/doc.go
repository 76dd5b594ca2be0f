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
// A run with one variant needs no playlist, and its broadcast declares no rendition. It is identified by its playlist, or else by
// the pattern of its file names without their times. A rendition is identified by its playlist, or else by the prefix of its first
// file (unlisted.go). Only that identification (variant.go, renditions.go) differs.
//
// All other state is local to a server, and affects only waits, durations and discontinuities. A timeout can
// drop a file, but never attributes one.
//
// # Waits
//
//   - A file with a higher run name waits for the end of the previous run: about 2 s, or up to 10 s for its backlog.
//   - A file that overtakes its predecessor waits 2 s; 10 s if that body is arriving, and 13 s if it is blocked at
//     another server. The predecessor then gets 409, and viewers get a discontinuity. The wait continues while another
//     server saves a backlog, and for 10 s after a restore or a wait for the key (predecessor.go).
//   - If a file is in no playlist after 0.8 s, its duration is read from the media, and no file waits for a playlist in
//     the next 16 s. After a lost file it gets 400, unless the run's first file had no playlist either.
//   - A fragment without init.mp4 gets 400 after 8 s. With -hls_fmp4_init_resend 1, ffmpeg repeats that file. Its
//     request waits up to 2 minutes for etcd, which keeps it for at least 12 hours after the run's last file.
//   - Up to 192 files of a stream wait at a server, each for 15 s. If etcd or the holders are unavailable, a file then
//     gets 503, and is held for up to 2 minutes in all: in 512 MiB for the server, of which one stream gets half, or in 128 MiB
//     and 64 MiB if its key is neither verified nor signed. A held file counts only as bytes.
//     A key that the stream's owner confirms needs no etcd (verification.go).
//     Requests that have waited for their key continue in the order of their runs (keyqueue.go).
//
// # Other responses
//
// A repeated file keeps its number, and a DELETE is ignored. A lower run name gets 409, also after the higher run has
// ended. A file that differs from an earlier one with its name shows two processes, so its run gets 400 from then on. A
// .ts file of random bytes whose size is a multiple of 16 counts as encrypted, and is refused. A playlist with
// EXT-X-ENDLIST ends the broadcast of its own run, after the last file.
package hlsupload
