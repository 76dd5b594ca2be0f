# Dropped video raised `PART-TARGET`

**Found by** an independent, model-run test of encoders. **Fixed** for streams with audio.

**How it showed.** An encoder dropped 1.7 s of video, as OBS does on a congested link. One playlist's `PART-TARGET` rose from 0.4 s, and `PART-HOLD-BACK` with it.

**Cause.** Audio ended a part only after 1 s without video, so that a burst of audio does not. A playlist cannot list a part above its target.

**Fix.** From the middle of a part, the segmenter queues the audio that follows the latest picture. The part could not end before the next picture anyway.
If that picture follows a gap, the queued audio is divided among parts of the usual duration. Otherwise it is written first, which gives the same bytes as before.
In MP4 the last picture before the gap lasts until the next one, because Media Source Extensions wait for a keyframe after a gap between samples.

| Option | Why not |
|---|---|
| Let audio end parts at once | A burst of audio, or delayed video, would move the ends of segments |
| Divide each step that exceeds a part | Low frame rates would get parts without video all the time, for no lower latency |

**Cost.** About half of the audio frames are copied once more.

**Limits.** A part is still long if no audio fills the gap, because a part cannot be empty, or if the video has presentation times in place of decode times.
`TestPartsWithoutAudioKeepTheirDurationWhileAnEncoderDropsVideo` is an expected failure.

**Tests.** `TestPartsKeepTheirDurationWhileAnEncoderDropsVideo` and `TestMP4SamplesAbutAcrossDroppedVideo`.
