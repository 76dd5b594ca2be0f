// Package segmenter turns frames into parts, and the parts into segments.
//
// A period is a sequence of frames with constant formats and continuous timestamps. It starts at a keyframe of its
// main track, which is the video, or the audio if there is no video. A period consists of segments, and a segment of
// parts. The invariants are:
//
//   - A part contains only whole frames, and the concatenated parts of a segment are a complete file.
//   - A segment starts at a keyframe, unless the previous one has reached the size or duration limit, or the
//     audio has changed between keyframes. In the latter case the period also starts without one.
//   - Within a period, every frame of its tracks is written. A loss, a timestamp jump and a change
//     of tracks or formats end the period, and the first part of the next one is marked as a discontinuity.
//     Audio that starts late joins a period of MPEG-TS, which then ends at the next keyframe.
//   - The Segmenter reads no clock, so its output depends only on its input.
//
// A Group has one Segmenter for each rendition, and tells them where to cut. Its invariants are:
//
//   - All renditions have the same output times, and the same segment index at the same time.
//   - A segment ends at a keyframe that all current video tracks have. If there is none for unalignedFactor targets, it ends at
//     one of the first track, and the other renditions' segments start without a keyframe.
//   - A track that lags or stops delays the others once, by at most maxHoldDuration.
//   - A rendition that must end a segment early, as at a change of its format, starts the next index early. The others are not cut.
//
// # Irregular input
//
//   - After a loss, or timestamps that fall or jump by over 1 s (10 s without audio), the next period starts at a
//     keyframe.
//   - Audio that starts over 1.8 s late joins the current MPEG-TS segment, and the next keyframe has a discontinuity.
//   - Audio that changes its format alone, or starts late in MP4, starts a period. Unless a keyframe follows within 450
//     ms, that period starts without one, and browsers may skip its first segment.
//   - After a pause of the audio of over 1 s, the next keyframe has a discontinuity.
//   - A track that stops for 10 s is removed, and the other continues in a new period.
//   - After 30 s or the size limit without a keyframe, a segment starts without one.
package segmenter
