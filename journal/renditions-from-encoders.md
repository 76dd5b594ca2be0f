# Renditions from encoders

The log needs a fixed list of renditions with the first upload, and one index for one media time. No encoder states either.

## RTMP: where to cut

| Option | Result |
|---|---|
| Each rendition cuts alone, and counts | One scene cut or loss shifts its indexes for good |
| The first keyframe to arrive decides | No wait, but one rendition's scene cut gives all others a segment without a keyframe |
| A fixed leader | The same for the leader's scene cuts, and for intervals of 2 and 4 s |
| **A keyframe that all current tracks have** | Chosen. A due keyframe waits until the other tracks reach it: about one frame, and 0.5 s if one stalls |

Only the last was built. The tracks are compared by presentation time, because their B-frames differ. Without a common keyframe for three targets the first track decides, so
that one rendition stays correct; the owner sees the others' first frames and reports the error. The health needs no message from the ingress, and so covers every kind of publisher.

A rendition that must end a segment early takes the next index early. Cutting the others there would have cost them a keyframe.

A broadcast with one rendition bypasses all of this, and copies no frame.

## RTMP: what to declare

OBS's metadata has only the first track's bitrate, so the first 2 s are measured. That delays the start of a broadcast with renditions once.

An audio-only rendition comes from a second audio track. Adding one to every ladder would store a rendition that nobody has asked for. Pairing audio track N with video track N would
give OBS's VOD track to the second rendition.

Debian has OBS 29, which lacks multitrack video, and conda-forge has no OBS. 31.1.2 was therefore built from source, and sent the manual's JSON at 5 frames/s:
6.33, 2.77, 1.04 and 0.15 Mbit/s, without a gap. `TestOBSSendsTheDocumentedRenditions` repeats that if `BITLARK_TEST_MODERN_OBS` names such a build, which CI lacks.
The last figure is AAC of 64 kbit/s: each frame takes two transport packets.

A real run found what the generated ones had missed. A track that resumed after 12 s first got its waiting audio, which became two segments without video.

## ffmpeg's variants

Seen with ffmpeg 5.1 and 9: each variant sends its file and then its playlist, up to 0.12 s after the first. Version 9 sent the master playlist only at the end if a variant had no stated bitrate, so it is ignored.
The default names `s00.ts` and `s10.ts` do not separate variant and number, so the index is the media sequence number. The record keeps each prefix for a file whose playlist reaches another server.

Treating every run as a list of one rendition would have been less code, but would change every existing ffmpeg broadcast. A run therefore has renditions from its second playlist on. That gives it another run ID,
so the owner refuses a server that still assumes one variant, and no timeout attributes a file. The wait of 1 s only avoids the discontinuity of that change.

An audio-only variant is often a few frames longer, and can then have one more file. The video renditions end with a gap. Dropping that file would hide a loss.

An independent, model-run test found that `720p` and `720p60` both write `720p600.ts`, 20 minutes apart, which refused the run. The candidate nearer to the run's newest number now wins.

The same test lost the first files with `-http_persistent 1`: ffmpeg then waits for each file's response before it sends the playlist, so they could not wait for each other.
A first file of ffmpeg without a playlist after 0.8 s now gets 202, and is saved afterwards. The cost is the directory node's retry of that one file. The default name `index0.ts` is exempt.

## Left open

The first segment of an opened broadcast still needs etcd, for the reason in [open-losses](open-losses.md#the-first-segment-of-an-opened-broadcast). No rule was found for ffmpeg's first files far from etcd either:
a start needs one write, ffmpeg repeats nothing, and [a longer timeout](bug-ffmpeg-distant-etcd.md#open-from-about-400-ms) saved no file in real runs. Neither was attempted again.
