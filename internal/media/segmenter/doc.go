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
package segmenter
