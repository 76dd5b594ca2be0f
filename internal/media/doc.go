// Package media cuts MPEG-TS at keyframes and inspects MPEG-TS and fragmented MP4 segments.
//
// # Cutting MPEG-TS
//
// The cutter of bitlark publish takes packets of 188 bytes, and cuts between them, so it keeps every program, track and
// frame. Cuts follow the video track with the lowest PID, or else an audio track. A segment ends at the first keyframe
// after 90% of the target duration. It starts with the program tables, and an H.264 or H.265 keyframe that lacks
// parameter sets gets the latest one of each ID.
//
// A new segment has a discontinuity in these cases:
//
//   - Timestamps fall, or advance by over 10 s on all tracks, or by over 30 s on video alone.
//   - Continuity counters, PES lengths or H.264 frame numbers show lost packets.
//   - The tracks change. That segment starts at the next keyframe.
//
// Other irregular input is kept where possible:
//
//   - If video stops while audio continues, cuts follow the audio after 10 s.
//   - After 30 s without a keyframe, a segment starts without one.
//   - Frames before the first keyframe are kept, although they cannot be decoded.
//   - A frame that ends in the PES packet of the next keyframe has its last bytes in the next segment.
//   - Null packets are dropped. Bytes outside a whole packet are skipped, and 256 KiB of them in a row are an error.
//
// # Inspection
//
// Inspection names H.264, HEVC, AAC, MPEG audio, Opus, AC-3 and E-AC-3, and in MP4 also AV1, VP9, FLAC and ALAC.
// A panic of its parsers gives the result of an unknown format.
package media
