# Variants began one discontinuity sequence at different segments

**Found by** an independent, model-run test of HLS renditions. **Fixed.**

**How it showed.** After one rendition's discontinuity, 4 of 4 hls.js players behind the live edge skipped or repeated 2 s at a switch.
If the next broadcast lacked that rendition, a sequence number was used twice, and a listed `init-1.mp4` changed its bytes.

**Cause.** The [first fix](bug-hls-hides-loss-of-one-rendition.md) tagged the lossy rendition at once and the others at their next number. hls.js equates the first segments of a sequence.

| Option | Why not |
|---|---|
| Continue a new broadcast from the highest count | One tag raises a sequence by one, so the other playlists would start afresh. It leaves the switch wrong |
| Tag the other renditions at the same number | Their entries are listed already |
| List the content until a later shared tag | Its timestamps and format may not match its map |

**Fix.** There is one count again. The owner gives all renditions a discontinuity at the first number that none has begun. Until then the lossy rendition's segments
have `AwaitsDiscontinuity`, and live playlists list them and their parts as gaps. 0 of 4 players skipped or repeated media, and no map changed in 10 sequences of broadcasts.

**Cost.** Live HLS playlists omit one saved segment of the lossy rendition, plus its lag. The live endpoint and clips keep those segments, but now have the shared discontinuity in every rendition.

**Tests.** `TestLossOfOneRenditionGetsADiscontinuityTagInAll`, `TestSegmentThatAwaitsADiscontinuityIsListedAsAGap` and `TestPartsThatAwaitADiscontinuityAreListedAsGaps`.

**Still open.** A live playlist lists the saved segments before the shared discontinuity as gaps, so its players skip them. An independent, model-run check of a recorded history reported that in 437 of 917 listed gaps.
`TestSavedSegmentAfterTheLossOfOneRenditionIsPlayable` is its expected failure. A playlist could instead wait until every rendition has begun a number, which delays all of them.

A second attempt, by reasoning, found no rule without that delay. Once a leading rendition has listed a number without a tag, the lossy one can list its segment of that number in only these ways:

| Entry | What it breaks |
|---|---|
| With a tag | Matching content has different sequence numbers, and hls.js skips or repeats media at a switch |
| With a tag, and two tags in a row in the others at the shared discontinuity | The same rule of RFC 8216, 6.2.4, for those segments. It should align hls.js, but no player was tried |
| Without a tag | The loss has no marker, and a new format has the wrong map |
| As a gap | Saved media is skipped. This is the present choice |

A third attempt measured the entry without a tag, on a plain web server with one variant. The playlist omitted 4 s, listed the next segment in one of three ways, and then had the shared discontinuity. One run of 26 s each:

| Entry | hls.js 1.7 | Chromium 156's own |
|---|---|---|
| As a gap | No pause | Pauses for 2.1 s |
| Without a tag | Pauses for 4.0 s | Stops |
| Without a tag, with restarted timestamps | Pauses for 10.9 s | Stops |

So the gap stays. Listing the short segment as the gap instead would still omit saved media, and would not cover a publisher's own discontinuity. It was not built.
