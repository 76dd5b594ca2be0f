# Chromium's own player stopped after a broadcaster's silence (partly open)

**Found by** an independent, model-run test of the players, as "after a silence of 25 s, Chromium's own player stops for good".

**The silence is not the cause.** With Chromium 156, MPEG-TS and segments of 2 s on a real cluster, one run each:

| What follows the silence | Before the fix |
|---|---|
| The next segment, after 15, 25 or 45 s | Plays |
| A new broadcast, or later timestamps with a discontinuity | Plays |
| A backlog of 12 segments, or ffmpeg after SIGSTOP and SIGCONT | `DEMUXER_ERROR_COULD_NOT_PARSE` |
| The same ffmpeg with fMP4 | Skips, and plays |
| Later timestamps without a discontinuity | `DEMUXER_ERROR_COULD_NOT_PARSE` |

**Cause.** Once its queue is empty, the player keeps only the last three new segments of a reload (`SegmentStream::SetNewPlaylist`). `HlsRenditionImpl::OnSegmentData` resets its parser only if the discontinuity sequence number
changes, so the skip leaves a gap in the buffer. `CheckState` quits at a gap of over 2 s. By that source, any reload with five new segments does this, whatever has delayed them.

**Fix.** If a reload of this player has over three new MPEG-TS segments, the third from the end gets `EXT-X-DISCONTINUITY`. The session keeps the tag, and counts it once it has left the playlist.
The player is recognized by `Range` and `Chrome/` in its `User-Agent`. It played through pauses of ffmpeg of 25, 9 and 13 s, and then through a move.

Listing only three new segments in each reload was not built. The player stops reloading at a buffer of 10 s, so its playlist would stay as far behind as the backlog was long, against the 6 s promise.

**Cost.** Only the session's server knows these tags. After a move, or 30 s without a reload, its discontinuity sequence number falls by their count, against RFC 8216, 6.2.2. A backlog in the first reload at a new server gets no tag.

**Tests.** `TestPlaylistOfChromiumHasADiscontinuityWhereItSkipsABacklog`, and `TestChromiumPlayerContinuesAfterABacklog`, which failed 5 of 5 runs without the fix.

## Open: a gap in the broadcaster's timestamps

If its input loses 24 s, ffmpeg cuts one segment of 26 s with the gap inside. The player stopped at 11.5 s with the buffered ranges 0 to 11.5 s and 35.7 to 37 s. A segment of 28 s without a gap played.

No playlist can mark that gap: `EXT-X-DISCONTINUITY` stands between two segments (RFC 8216, 4.3.2.3), and the player parses each segment in one call. The server would have to cut, rewrite or withhold a saved segment,
which other players can play. A gap between two segments needs the publisher's `Bitlark-Discontinuity`, which `bitlark publish` sends only for a gap of over 10 s, because a shorter one may be a long frame.

`TestChromiumPlayerContinuesAfterAGapInsideASegment` is an expected failure. The player [stops at a plain web server too](faults-of-stock-players.md).
