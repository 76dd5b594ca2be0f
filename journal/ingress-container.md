# The container of the ingress's segments

The ingress writes whole segments now, and will write parts of 500 ms for LL-HLS and MSE.

| Option | For | Against |
|---|---|---|
| Fragmented MP4 for all | RTMP payloads are already its samples; MSE appends a part directly; it carries AV1 and Opus | GStreamer's `playbin` waits at a join for as long as the timestamps say, and `playbin3` freezes at a discontinuity |
| MPEG-TS through `CutMPEGTS` | SRT needs no demultiplexer | No AV1; the cutter sees packets, so it cannot drop a damaged frame; RTMP would be multiplexed and then parsed again |
| Frames, and a container for each period | Both protocols share the cuts, the loss rule and the parts | A demultiplexer, and two writers. SRT keeps only one video and one audio track |

The first plan was MP4 for all, with wall clock timestamps so that they never fall at a reconnect. The existing expected failures of
GStreamer ruled it out before it was built: a reconnect is the most frequent event of an ingress.

The third option is built. The segmenter already emits parts, in either container, and the uploader concatenates them. MPEG-TS is the
default, and `fragmented-mp4` selects the other for all codecs. A rendition will be one more `Segmenter`.

After a loss the segmenter waits for a keyframe. That costs up to one keyframe interval for each lost packet. Keeping the later frames
would show more, but damaged, and would start a segment that no player can join.

A wrong guess: a period could start as soon as both tracks had a frame. In MPEG-TS, audio of the old format follows the new keyframe, so a change of both
formats lost a keyframe interval of audio (1,678 of 1,846 frames saved). The probe now lasts 450 ms and takes the latest audio format.
Audio that starts late is still omitted until the next keyframe, because the segment's tracks are fixed by then.
