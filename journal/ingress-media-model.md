# What the ingress may assume about media

Independent, model-run tests found nine kinds of valid input that lost their pictures or sound while the connection stayed open. The rule now is that what ffmpeg
can remultiplex passes through, that damage in one track costs no frame of another, and that whatever is dropped is reported.

## Pictures and packets

| Option | Result |
|---|---|
| Hold each picture until the next starts | Built for MPEG-TS, where a NAL unit can span PES packets. Bytes pass as they arrive, so ffmpeg's video waits no longer than before |
| The same for RTMP | Not built: it delays every stream by one frame. A later slice is written as a continuation of its picture instead |
| Interpolate missing timestamps | Built for tracks without reordering. With it, that needs picture order counts, so such pictures stay without a timestamp |
| Derive decode times with the measured reordering depth | Failed in 2 of 60 seeds, because x264's first pyramid came after the probe. The depth is now always 4 |

## A pause of the video

The input had 28 s, and no video from 4 to 20 s. The player was hls.js 1.7.5 in Chromium.

| Option | Result |
|---|---|
| Remove the track after 10 s, as before | It stalled in the pause |
| Segments of only audio, without a discontinuity | It stalled at 6.9 s. The guess was that it fills a hole in the video, which it does, but it loads only one segment beyond the video's end |
| One segment for the whole pause | It played a pause of 6 s. Kept up to 10 s; beyond that the segment would raise the target duration too far |
| Repeat the last keyframe after 10 s | Built. It played all 28 s, with the audio |
| Repeat the whole group of pictures, so that video can resume without a keyframe | Not built: every stream would keep a copy of it |

Late video played only with less than 1 s of earlier audio. With 1.8 s, Chromium's autoplay never started, and hls.js skips no gap while the element is paused.

After a loss of video the audio now continues. With a hole of 1.5 s and a discontinuity, hls.js played on without a stall.

## Warnings

Heartbeats carry the latest cause and a count, which the node that answers them keeps for the stream's health. Marking the segments themselves would have needed no header, but
would have reached viewers, and fails when nothing is saved.

## The differential test

`go test ./internal/ingress/rtmp -run TestViewersGet -seeds 6000` took 5 minutes. A seed draws the codecs, parameter sets, packetization, track order and timestamps, for RTMP, SRT or
`bitlark publish`, and ffmpeg decodes the input and the output. At 03ac1ae5, 81, 100 and 36 of 100 seeds of each failed.

It found five more defects while the fixes were written. The cutter missed keyframes and truncated parameter sets that span PES packets, omitted the sets of a segment's second
keyframe, and marked the first segment of tracks with different origins. Audio that arrived early ended the probe before the first B-frame.
The run of 6,000 seeds then failed 3, all in the cutter. Two were false discontinuities, which are fixed. In seed 2435, a segment starts with the end of the previous picture, and ffmpeg cannot
open it alone; the concatenated stream is intact.

## Cost

Three alternating runs on three cores of a shared machine, with 30 streams of 6 Mbit/s (`BenchmarkIngress`), and for 20 s of hls.js over RTMP (`TestMeasureLatency/loopback`).

| Measured | 03ac1ae5 | Now |
|---|---|---|
| RTMP, % of a core for a stream | 0.78, 0.77, 0.76 | 0.75, 0.73, 0.73 |
| SRT, the same | 1.41, 1.33, 1.35 | 1.24, 1.40, 1.35 |
| Peak MB for a stream | 2.8 to 2.9 | 2.9 to 3.0 |
| Camera to screen, s | 1.72, 1.33, 1.72 | 1.84, 1.78, 1.33 |

The demultiplexer alone needs 0.46 ms for a second of video, against 0.33. A search for start codes in each transport packet took 0.56 ms, and SRT then measured 1.51 to 1.65% against 1.22 to 1.48%, beside other load.

In one run without a cap on memory, encoders of 60 Mbit/s over RTMP and SRT were both closed after 15 s, with the limit in the log and the health. The ingress peaked at 201 MB, and two other broadcasts lost no frame.

## Still open

- Video that starts over 10 s after the audio, or over 1.8 s without a sequence header or a PMT entry, follows segments of only audio, and hls.js stops at it.
- Video that resumes after over 10 s without a keyframe loses its pictures up to the next one.
- If B-frames without decode times first appear after a period's first 450 ms, a few have a presentation time before their decode time.
