// Package segmenter turns the frames of one rendition into parts, and the parts into segments.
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
package segmenter
