# HLS had no marker for the loss of one rendition

**Found by** an independent, model-run test of media. **Fixed.**

**How it showed.** A rendition lost 1.6 s of a segment, or changed its resolution. Its playlist had neither a discontinuity nor a gap, and a listed `init-0.mp4` changed its bytes.

**Cause.** The first rendition that reaches a number decides its discontinuity. A later one's loss was only `FollowsGap`, which playlists ignored.

| Option | Why not |
|---|---|
| A tag for `FollowsGap`, from the listed segments | `EXT-X-DISCONTINUITY-SEQUENCE` must count the tags that have left the playlist, at any server |
| A stored count for each rendition | The variants' sequence numbers would differ for ever after one loss, against RFC 8216, 6.2.4 |
| A shared discontinuity at the next number | It is late, and the new format needs its map at once |
| `EXT-X-GAP` for the short segment | Its parts are listed already |

**First fix**, since [replaced](bug-variants-differ-in-discontinuity-sequence.md). The owner stores a count for each rendition (`ExtraDiscontinuityCount`), and a rendition whose count is behind gets a tag at its next number. So the counts differ only while those segments do.
Live responses, listings and clips take their marker from `Info.IsDiscontinuous`.

Three errors beside gaps went with it. A gap had an `EXT-X-MAP` that got 404; the map now precedes the first segment with content. A newest gap removed `EXT-X-PART-INF`.
A listed segment got 410 if a restart had abandoned its number in the rendition that was then the default.
A blocking reload may also name a number that only a leading rendition has, and a redirect carries a raised `PART-TARGET`.

**Cost.** Healthy renditions get a tag too, as they already did whenever the lossy one was first. Two optional fields are stored, and earlier data reads as zero.
In two runs of the independent check of recorded requests, with frequent losses, 1.3% and 0.2% of the listed entries had another sequence number than a variant's. No rule can avoid that:
the other variants may have listed the number before the loss is known. If a new broadcast lacks a rendition whose count was ahead, that playlist starts afresh.

The rise of `PART-TARGET` after dropped video has [its own entry](bug-dropped-video-raises-part-target.md).

**Tests.** `TestLossOfOneRenditionGetsADiscontinuityTagInAll`, and `renditionmarkers_test.go` in `internal/playback/hls`.
