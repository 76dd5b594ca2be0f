# Stops that are the player's fault

**Problem.** Five stops of stock players were known whose cause could have been Bitlark's playlists.

**Method.** A plain web server served files that ffmpeg had written, without Bitlark. A static playlist never changed, and a live one only gained its next entry on time. One run each, of 24 to 30 s.

| Media and playlist | Player | Result | Control |
|---|---|---|---|
| fMP4 from the timestamp 3,600 s, static | `playbin` 1.22 | No frame | It plays the same from 0, and `playbin3` plays both |
| fMP4 whose timestamps restart at an `EXT-X-DISCONTINUITY`, live | `playbin3`, `playbin` | Frozen for the remaining 14.7 s, and for 16.1 s | hls.js has no pause, and ffmpeg plays on |
| The same, static | Both | They pass it at once, but faster than real time: 45 s of frames in 30 s | hls.js keeps real time |
| MPEG-TS whose input lacks 4 s, with ffmpeg's own static playlist | Chromium 156's own | `DEMUXER_ERROR_COULD_NOT_PARSE` at the gap | hls.js waits for 4 s and continues, and ffmpeg reads all frames |
| MPEG-TS in pieces of 0.4 s with a keyframe in every fifth, with ffmpeg's own static playlist | video.js 8 | 4.3 s of frames in 26 s | 24.4 s with fMP4, and hls.js 23.9 s |
| The same pieces as parts, live | video.js 8 | 3.7 s of frames | 25.0 s with fMP4, and hls.js 24.8 s |
| MPEG-TS with 8 s of only audio between two discontinuities, static | hls.js 1.7 | It stalls 3 s into that audio, for the remaining 13 s | It plays through if those segments have video |

**Decision.** They are limits of those players, and the manual's page on players has them. Avoiding them would take other media than the broadcaster's:
[rewritten timestamps](hls-playback.md#gstreamer-and-fragmented-mp4), a segment cut at its gap, invented video, or [a keyframe in each part](low-latency-hls.md#why-videojs-freezes).

**Tests.** These stay expected failures, so that a player's repair shows: `TestGStreamerJoinsAnOldFMP4Broadcast`, `TestGStreamerContinuesAfterTheRestartOfAnFMP4Broadcast`,
`TestChromiumPlayerContinuesAfterAGapInsideASegment` and `TestVideoJSPlaysLowLatencyHLSWithoutFreezes`.

The wait for three segments on `low-latency.m3u8` with fMP4 has a cost: in one independent, model-run test, hls.js showed a new broadcast's first frame after 3.5 s instead of 0.45 s.
