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
list of codecs. That price turned out to be silent loss, and [the cutter was replaced](packet-cutting.md).

The demo source encodes H.264 with only raw and skipped macroblocks. That needs no encoder and no
embedded clip, stays under 1 Mbit/s, and can show the time of capture.

## Measuring fragmented MP4

The duration first came from `fmp4.Parts` of mediacommon, which builds one object for each declared sample and
copies the track's sample list for each run. It limits the samples of one run, but not the number of runs. A
23 kB upload with 200 runs made it allocate 5.9 GB in 6 s (measured), so any holder of a stream key could
exhaust a server. The sum of the durations needs no samples, so `internal/media/fragment.go` reads the three
boxes itself. A test compares its result with the library's on ffmpeg's output.

## Variable frame rates

"The duration comes from the media" was a wrong guess. MPEG-TS does not say how long the last frame lasts. With 0.5 s of frames in every 2 s,
each file measured 0.52 s, and the gap before the next looked like a restart. Taking the longest track does not help: ffmpeg's first
file had 0.52 s of video and 0.47 s of audio, and was listed as 2 s. Nothing in it tells it from a true 0.52 s file.

So the first option above is now combined with the third. A file waits for its playlist, which ffmpeg sends next, and falls back to the
media after 0.8 s. That costs ffmpeg's uploads the time of one more connection. A client that sends the playlist only after the response would wait
for every file, so a timeout suspends the waiting for 16 s. A forward gap of up to 60 s is a long frame, not a restart.

## Proxies

Saved of 10 segments of 5 Mbit/s, one run each, with ffmpeg 5.1, nginx 1.22 and HAProxy 2.6 (measured). The shaped loopback had `tbf` at 500 Mbit/s for all rows at once.

| Path | Loopback | Shaped |
|---|---|---|
| No proxy, TLS | 10 | 10 |
| nginx, `deploy/nginx.conf`; also without TLS | 10 | 10 |
| The same with `proxy_ignore_client_abort off` | 0 | 0 |
| The same with TLS 1.3 session tickets | 0 | 0 |
| HAProxy, `deploy/haproxy.cfg` (TLS 1.2); also without TLS | 10 | 10 |
| The same with TLS 1.3 | 8 | 0 |
| TLS 1.3 with `no-tls-tickets` | 6 | 0 |
| TLS 1.3 with `no-tls-tickets` and `tune.ssl.cachesize 0` | 9 | 0 |
