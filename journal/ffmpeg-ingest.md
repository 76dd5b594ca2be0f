# Ingest from stock ffmpeg

## Problem

ffmpeg ignores responses, closes its socket after each body, sends a segment's duration only in the next
playlist, sends `init.mp4` once, and restarts at `index0.ts`. Any server may receive the next file.

## Options

| Option | Consequence |
|---|---|
| Hold each segment until a playlist names it | Exact durations, but the pair must reach one server, and a held segment is lost with that server |
| Count indexes on the receiving server | A failover cannot recognize a retry. It needs a new broadcast, so 4 s of `stream-busy` and a discontinuity |
| **Take the index from the file name and the duration from the media** | Each file stands alone. Names must count up by 1 |

Only the third was built. Another server reads the broadcast ID from the stream record, and the
initialization section from the newest saved segment, which is why every MP4 segment is stored with one.

## Telling a restart from a retry

Equal bytes are no evidence: an encoder that restarts on the same input repeats its output exactly, and
the cluster would acknowledge each file as a retry and save nothing. So only the latest file can be a
retry, and a lower number is a restart, unless this server skipped that number in the last 30 s.

A server without history sees only the cluster's response. A restart at each "already saved" would let a
server that wakes from a pause end a healthy broadcast with its one or two queued files. It takes index
0, other bytes, or three such responses in a row.

The black-box check found that "index 0" was too eager. A first upload is slow, because it opens connections, and the
cluster sometimes repeated it. The repeat was "already saved", so it started a new broadcast, and viewers saw
the first file twice. Three changes were needed: a repeat of the newest segment is a retry on every server; a new
broadcast ID comes from the record's epoch, so two servers choose the same one; and a restart ends only the
broadcast that its server knew, not the one that another server has just started for the same restart.

A unit test found that a section recovered from the window was marked as newly arrived. After a restart,
the first fragment then did not wait for the new `init.mp4`, and was saved with the old one.

## Cutting for `bitlark publish`

Cutting between transport packets keeps the bytes, but must trust the random access flag and cannot
repeat parameter sets. Remultiplexing with mediacommon finds real IDR frames, at the price of a fixed
list of codecs. Tests compare every decoded frame with the input.

The demo source encodes H.264 with only raw and skipped macroblocks. That needs no encoder and no
embedded clip, stays under 1 Mbit/s, and can show the time of capture.

## Measuring fragmented MP4

The duration first came from `fmp4.Parts` of mediacommon, which builds one object for each declared sample and
copies the track's sample list for each run. It limits the samples of one run, but not the number of runs. A
23 kB upload with 200 runs made it allocate 5.9 GB in 6 s (measured), so any holder of a stream key could
exhaust a server. The sum of the durations needs no samples, so `internal/media/fragment.go` reads the three
boxes itself. A test compares its result with the library's on ffmpeg's output.
