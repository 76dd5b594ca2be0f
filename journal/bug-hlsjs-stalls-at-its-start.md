# hls.js stalled for 26 s at half of its joins

**Found by** an independent, model-run test of the connectors. The release 03ac1ae5 has it too. **Fixed.**

**How it showed.** With the documented `bitlark publish` and SRT commands and mono, silent or 64 kbit/s audio, 4 or 5 of 8 default hls.js players loaded every segment of `index.m3u8`, but started only after about 26 s.

**Cause.** ffmpeg's MPEG-TS muxer collects up to 0.35 s of such audio in one PES packet, so a segment's audio starts that much before its video.
`EXT-X-START` was two target durations from the end, which is a segment's boundary. hls.js aligns that with the audio, so its start position had no video. It corrected differences of 0.1 and 0.2 s, but not one of 0.26 s.

**Fix.** A start position near a boundary moves to 0.5 s behind it. A position in the previous segment would make players that start at a segment's beginning 2 s later.

**Failed:** moving only positions at or behind a boundary. 1 to 3 of 8 joins still stalled, because two durations can add up to just under 4 s. Positions up to 0.3 s before a boundary now move too, which covers the 0.25 s of hls.js's `maxFragLookUpTolerance`.

**Measured.** 0 of 40 hls.js joins stalled, with both commands, silence, `rewind.m3u8` and 29.97 frames a second, against 4 of 8 before. Shaka Player and video.js had 0 of 8 each.

**Cost.** A player that starts exactly at the tag has 0.5 s less latency and buffer with regular segments, and up to 0.8 s less with others. In an independent, model-run test, Shaka Player paused for about 0.5 s at its server's crash in 4 of 8 runs, against none before.

**Test.** `TestStartPositionIsBehindTheLeadingAudioOfItsSegment`.

**What remains.** A later independent, model-run test published libx264 with its default B-frames at 1 frame a second, in segments of 2 s. All 7 hls.js joins stalled, and the two that ran long enough resumed after 27 s. None stalled from 1.5 frames a second, with segments of 4 s, or with `-bf 0 -pes_payload_size 0`.
The probable cause is that B-frames delay the video by two more frames: in that encoder's output, the audio behind a keyframe precedes it by 2.0 to 2.3 s. No margin inside a segment of 2 s covers that, and no fix was tried.
`TestStartHasVideoAtOneFPS` is the expected failure. It compares the start position with that lead and runs no player, so a fix in the cutter must replace it.
