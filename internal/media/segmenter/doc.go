// Package segmenter turns frames into parts, and the parts into segments.
//
// A period is a sequence of frames with constant formats. Its main track is the video, or the audio if there is no video.
// A period consists of segments, and a segment of parts. The invariants are:
//
//   - A part contains only whole frames, and the concatenated parts of a segment are a complete file.
//   - A segment starts at a keyframe, unless the previous one has reached the size or duration limit, or the
//     audio has changed between keyframes. In the latter case the period also starts without one.
//   - Every frame that can be decoded is written, and Options.ReportWarning gets the cause of each exception. A loss in one
//     track costs no frame of the other.
//   - The first part of each period but the first is marked as a discontinuity.
//   - The Segmenter reads no clock, so its output depends only on its input.
//
// A Group has one Segmenter for each rendition, and tells them where to cut. Its invariants are:
//
//   - All renditions have the same output times, and the same segment index at the same time.
//   - A segment ends at a keyframe that all current video tracks have. If there is none for unalignedFactor targets, it ends at
//     one of the first track, and the other renditions' segments start without a keyframe.
//   - A keyframe that arrives after audio has ended a later part ends no segment, so the durations stay those of the media.
//     In a segment's later delays, such a keyframe ends it if that adds at most a quarter to its duration.
//     The next segment lists that much less, but at least half a target.
//   - A track that lags or stops delays the others once, by at most maxHoldDuration.
//   - A rendition that must end a segment early, as at a change of its format, starts the next index early. The others are not cut.
//
// # Irregular input
//
//   - After a loss of video, pictures are dropped up to the next keyframe, which starts a period. So does the keyframe after a loss of
//     audio, a pause of over 1 s in the audio, or timestamps that fall by over 1 s or jump by over 10 s. The output omits such jumps.
//   - Tracks whose first timestamps are over 10 s apart are aligned by their arrival.
//   - Video whose timestamps are presentation times gets decode times.
//   - Audio waits 10 s for the first keyframe of declared video, and 0.9 s of it before that keyframe are kept.
//   - Audio that starts over 1.8 s late joins the current MPEG-TS segment, and the next keyframe starts a period.
//   - Audio that changes its format alone, or starts late in MP4, starts a period. Unless a keyframe follows within 450
//     ms, that period starts without one, and browsers may skip its first segment.
//   - Audio that stops for 10 s is removed at the next keyframe.
//   - With one rendition, audio that is over 1 s ahead waits up to 10 s for the next picture, which shows whether the video is delayed or pauses.
//   - Where an encoder drops pictures, the audio ends the parts, so that they keep their duration.
//   - While video pauses, the audio ends the parts and counts in the duration. After 10 s, the last keyframe is repeated until the next one.
//   - After 30 s or the size limit without a keyframe, a segment starts without one.
package segmenter
