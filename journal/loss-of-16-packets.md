# A loss that the continuity counter hides

The counter has four bits, so `bitlark publish` marked no loss of a multiple of 16 packets.

| Evidence | Use |
|---|---|
| A PES packet is shorter or longer than its length | Certain. It covers audio, and video whose multiplexer states lengths. Lengths that overflow, and padding within one packet, are allowed |
| H.264's `frame_num` skips, and the frame is late | Used. Either alone is legal: a PES packet can hold several frames, and a frame rate can vary |
| A late frame alone | Not used: each still picture of a screen capture would become a discontinuity |
| Stuffing inside a PES packet | Not used: it is legal, and shows only a loss that starts at a frame's first packet |

Still unmarked, in video without lengths, which is ffmpeg's default: a loss inside one frame, of frames that are no reference, of a multiple of `frame_num`'s period, directly before an IDR picture, or in another codec.
The first needs a decoder, since the remaining packets are a valid transport stream. HEVC's reference picture sets could show the last, and were not tried.

## What remains, by kind

Some of these losses no design can mark. Take an intact stream with a variable frame rate, and add a frame of 16 packets that is no reference. The loss of that frame gives the intact stream again, byte for byte.
A loss inside a slice is different: it usually leaves invalid entropy-coded data, which a decoder of each codec would find. That is the case of the expected failure, so it stays a known issue and is no limit.
No decoder was built. SRT is not affected, because its sequence numbers show each loss.
