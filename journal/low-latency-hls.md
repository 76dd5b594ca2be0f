# Low-Latency HLS

With whole segments, hls.js was 5.7 s behind the camera. Parts exist so that stock players can follow closer.

| Question | Choice | Alternative |
|---|---|---|
| How a session says that it wants parts | `part_target=MILLISECONDS` in its query, which redirects and steering already carry | A further path element would change the URLs of running integrations |
| Part files | `{number}.{index}.ts` | Byte ranges save only 5 to 8% of the CPU time in a prototype, because the reloads remain |
| A move | 307, with the directive kept | The cached 301 of ordinary sessions works only for a constant URL, so it ends blocking reloads. A player of parts cannot poll |
| Credit of a slot | A bit for each part of the newest requested segment | An offset would charge Shaka's concurrent requests as repeats |
| A join | Starts at the newest segment, at once | The three segments of `index.m3u8` need two more copies, and up to 8 s in a young broadcast |
| The text of a playlist | Formatted once for each distinct content of a stream | Not measured by itself |

An open segment is listed only if it directly follows the newest whole one. After a jump or a change of container it appears once it is whole.

## Latency

`go test ./test/e2e -run TestPlayersPlayLowLatencyHLS -v` reads a clock in the picture in Chromium: x264 `zerolatency` at 320x180 and 30 frames a second, RTMP, parts of 500 ms, and two
regions on loopback. One run on a heavily loaded machine, with 6 s for each median, in milliseconds:

| Player | After the join | After a drain of its server | After a new broadcast |
|---|---|---|---|
| hls.js 1.7.5 | 2,027 | 2,026 | 2,113 |
| Shaka Player 5.3.8 | 1,294 | 1,292 | 2,079 |
| video.js 8.24.2 | 1,877 | 859, with a pause of 1.8 s | 2,263, with a pause of 2.5 s |

hls.js does not catch up by default, so it keeps the hold-back of 1.5 s plus the age of the newest part at its join. Its target of 2,000 needs shorter parts or a shorter hold-back.
Neither has been tried, and the CPU time for a viewer is not measured.

## Why video.js freezes

The playlist is not the cause. The debug log of video.js 8.24.2 shows that it loads and appends every part in time, and that its buffer has only the first two parts of each segment (12.0 to 12.8 s, of a segment of 4 s).
Its transmultiplexer, mux.js, repairs MPEG-TS that starts without a keyframe by prepending the last cached group of pictures. After the second part, that "group" is the previous part, which has no keyframe either.
The append then overlaps the buffer without a keyframe, and Chromium drops the frames until the next one.

With the same playlist and `fragmented-mp4`, which video.js appends unchanged, one run of 20 s had no freeze and a latency of 1,133 ms. With MPEG-TS it had four freezes of 3 to 5 s.
No tag disables that repair. A keyframe in each part would avoid it, but is the encoder's choice. The ingress keeps MPEG-TS as its default [for GStreamer](ingress-container.md).
