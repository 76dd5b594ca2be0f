# Audio that starts or changes between keyframes, and the wait of a reconnect

The segmenter omitted such audio until the next keyframe, for up to 8.3 s with OBS's defaults.

| Option | Result |
|---|---|
| A new PMT version inside the segment | Built for late audio in MPEG-TS. Every segment keeps its keyframe. In one run with 2 s keyframes, the watch page skipped 1.7 s and did not freeze |
| A new period without a keyframe | Built for a changed format and for MP4, unless a keyframe follows within 450 ms. Every frame is saved. Browsers probably skip to the next keyframe; not measured |
| A changed format in the same track | Not tried: a browser would decode it with the previous configuration |
| Multiplex the segment again | Not tried: it needs a copy of every frame, and parts cannot be withdrawn |

The program tables now come from astits, whose muxer can add a track. A period takes the latest audio format of its first 450 ms, so it still omits earlier frames.

A pause of 8 s in the audio freezes the watch page, which skipped 9.4 s of video. Generated silence needs a frame for each codec and layout. Dropping the track after 1 s
instead of 10 s would give discontinuities to encoders whose audio only lags. Neither is built.

## Reconnects

A half-open reconnect waited 2.5 s for its predecessor and then 2 s for a segment. That wait is now subtracted from the first segment's target and from the first probe, down to 1 s.
The target alone was not enough: with one track, the probe of 1.8 s delayed the first upload to 4.42 s in virtual time.

Health counted each 409 of that wait. Ignoring every 409 of an open request would hide a second encoder, so the client marks the requests that it will repeat.

A half-open SRT connection caused one more 409. At its idle timeout the demultiplexer wrote its buffered frame, so the connection seemed active and uploaded its unfinished segment.
Only a clean stop writes that frame now. With 25 frames/s and 1 s keyframes, four reconnects of ffmpeg were saved after 3.56 to 3.85 s. With 5 frames/s, two took 4.9 and 5.4 s to reach the playlist, which is not traced.
