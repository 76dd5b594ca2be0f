# An independent test of the promises to broadcasters

## Method

A model that wrote none of the code tested the ingress, the open request and ffmpeg's uploads while they were being built.
Each scenario had its own `bitlark dev` cluster with four servers, and up to seven shared four cores. Most ran once.
The encoders were ffmpeg, GStreamer and OBS under Xvfb. The players were the watch page, Chromium's own player and ffmpeg.

A viewer written from the API reference stored every delivery. Decoded video frames were matched to the source by checksum, so a hole
without a discontinuity was visible. Audio frames, and the frames of OBS, were only counted.

The promises were:

- A wrong key is refused at connect. A new key or a takedown closes the connection.
- A clean stop ends the broadcast. A reconnect is live within a keyframe and 3 s, after one discontinuity. Two encoders do not alternate.
- A node's failure disconnects nobody and loses no frame, and an etcd outage stops no running broadcast. 15 s without a save closes the connection.
- Lost media is marked, OBS's defaults work, and bad input is bounded and affects no other connection.
- ffmpeg's runs and variants never mix, and a URL without a run name gets the corrected one.

## Fixed bugs

Each scenario was repeated after its fix.

| Trigger | Result before the fix |
|---|---|
| The bitrate rises from 1.1 to 5 Mbit/s while etcd is paused | Uploads waited for the new record, and both encoders were disconnected |
| A join between the open request and the first 8.3 s segment | 503 `stale-replica` on a healthy cluster |
| Two SRT encoders with one key and 3 s of latency | Each replaced the other before its first frame: 14 times in 35 s, with nothing saved |
| A reconnect while the owner is paused | 5 of 8 took about 9 s, because the open request obeyed a long `Retry-After` |
| SRT loss that leaves a segment under 1 s | Chromium's own player stopped on 3 of 5 streams |
| `bitlark publish` lacks 80 video and 16 audio packets | The continuity counters matched, so 8 lost and 50 corrupt frames had no discontinuity |
| Resolution and sample rate change together over SRT | 1,678 of 1,846 audio frames were saved. Now 1,842 are |
| Audio pauses for 4 s | No discontinuity |
| An encoder sends no keyframe | It held the stream for the whole 40 s, without a segment |
| AAC with the layout `5.1(side)` | Undecodable audio, without a message. It is now refused |
| ffmpeg's RTMP timestamps wrap at 2^31 | 39 video frames were lost, with a discontinuity |
| The newest segment is a short last one | Health reported a keyframe every 0.4 s instead of 8.3 s |

A wrong guess about Chromium's stop was the audio that precedes the first keyframe after a loss: replays without that audio failed too.
The network log then showed that the player fetched the short segment twice. It aligns playlists by `EXT-X-PROGRAM-DATE-TIME`, with 1 s of tolerance.

## Open

Audio that starts 2.5 s after video with 8.3 s keyframes is omitted until the next keyframe: 1,486 of 1,757 frames were saved.
It is a [known issue](../docs/known-issues.md). These observations have no test of their own:

- Chromium's own player stops when a track appears or pauses, and the watch page freezes for 10 s or more.
- If etcd stops between the open request and the first segment, the accepted encoder is disconnected with nothing saved.
- A rise from 1.1 to 5 Mbit/s on a nearly full cluster refused 25 of that stream's 30 admitted viewers, and none of another stream's.
- An SRT reconnect during a failover exceeded libsrt's default connect timeout of 3 s.
- RTMP is refused as a second encoder just after the kill of an ffmpeg that uploaded 8.3 s files, because that ffmpeg sends no heartbeats.
- An ordinary reconnect counts about six rejected requests, so the status lists the stream under upload problems.
- With 8.3 s keyframes, the watch page started 14, 18 and 26 s after the encoder in three runs. The spread is not traced.

## Without a finding

| Area | Scenarios |
|---|---|
| Failures | Pauses and kills of owners, backups and a directory node while a second encoder retries; restarts of etcd and of both holders; all servers paused for 11 and 20 s |
| Connections | Half-open RTMP, then SRT; SIGTERM and pause of an ingress; new keys and takedowns; RTMP and HTTP in turn; OBS, set up from the manual |
| Media | One track; 1/3 and 1 frame/s; open GOP; intra refresh; HEVC, Opus, MP3; wraps at 24 and 33 bits; a 12 s stall; 20 Mbit/s |
| SRT | 5% and 30% loss; outages of 1 and 3 s; a lost handshake reply; passphrases with key rotation |
| Bad input | A 10 MiB `connect`; nested AMF; 900 idle handshakes (11 MB); 8 MB frames; constant timestamps; random datagrams |
| ffmpeg's uploads | Five forms of `-var_stream_map`; no run name; a reused one; two runs at once; a restart during a failover |

RTMPS, AV1, hardware encoders, VLC, network partitions, an etcd restore, proxies and load were not tested.
