# Cutting MPEG-TS between packets

## Problem

`bitlark publish` demultiplexed its input and built new segments (last in 1924d69). Whatever the library could not
parse disappeared, mostly with exit status 0: E-AC-3, LATM, MP3 at 22 kHz, AC-3 with several frames in a PES packet,
and 147 of 150 video frames when frames spanned PES packets. Frames after a timestamp jump were dropped until the next
keyframe, and H.264 with open groups of pictures or intra refresh was never cut.

## Options

| Option | Consequence |
|---|---|
| Add codecs and decode-error handlers to the remultiplexer | Each new codec or layout is another silent loss. Not built |
| Cut at the random access flag | Keeps every byte, but multiplexers may omit the flag, and a keyframe may lack parameter sets. Not built |
| **Cut between packets, and read only the start of each video frame** | Audio and data stay opaque. The first slice header finds keyframes; the flag decides only for unknown codecs |

The one advantage of remultiplexing was to repeat parameter sets. Zero bytes may follow any NAL unit, so the sets are
padded to whole packet payloads and inserted. No later packet of the frame changes, except for its continuity counter.

A PES packet of another track may be in progress at a cut. Its remaining packets go to the earlier segment, which waits
for them for at most 0.5 s of media. ffmpeg writes each PES packet in one piece, so its audio never causes that wait.

## What the tests found

`TestGeneratedStreamsKeepEveryPayloadByte` has its own multiplexer. The remultiplexer fails 200 of 200 seeds; the
cutter passes 4,000 (`-seeds`). On the way:

- Keeping the input's own tables at the start of a segment let it begin with the tables of the tracks that had just
  been replaced. The latest tables now always come first.
- A PAT whose first packet had one byte of payload was not recognized. Sections are now reassembled before the library parses them.
- With video that ends before its audio, x264 sent its last frames 67 s late, which looked like two timestamp jumps.
  A track that is over 10 s behind does not take the cuts back.
- Durations must come from presentation times. With B-frames and a variable frame rate, a keyframe that is shown 2 s
  after the previous one had a decode time only 0.52 s later.

## Pacing

A live segment of 10 s was held for 4 s, and one of 25 s for 19 s (virtual time). The pacer limited its credit to
6 s and then charged the segment's whole duration. It now compares the start of a segment with the clock.
