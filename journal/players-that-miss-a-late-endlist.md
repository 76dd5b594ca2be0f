# video.js and streamlink miss an `EXT-X-ENDLIST` that arrives alone

## Problem

Both play every segment, and then wait. video.js 8.24 evaluates `isEndOfStream_` only while it completes a segment, and streamlink 5.2.1 tests
`playlist_end` only in its loop over new segments. Both therefore end only if they load an entry after they have seen the tag.

## Why no playlist serves every player

A broadcaster that restarts ends its broadcast first. Until it returns, nothing tells that from a final end, and RFC 8216 lets no entry follow the tag. So the tag must wait.
The last segment cannot wait with it: it is owed within 6 s, and is not known to be the last when it is saved. A player at the live edge has thus loaded all
broadcast media before the tag, and any entry that comes with the tag is one of these:

| Entry | Verdict |
|---|---|
| A part of the last segment, withheld until then | Breaks the 6 s promise for that part |
| Repeated or generated media | Viewers and recorders get content that was not broadcast |
| No media | Measured below |

On a mock server, with one run each. The entry was three null packets, or an MP4 fragment without samples:

| Final entry | video.js | streamlink | hls.js | Shaka | `playbin3` | VLC |
|---|---|---|---|---|---|---|
| None | Waits | Waits | Ends | Ends | Ends | Ends |
| MPEG-TS, 0 s, with or without `EXT-X-GAP` | Ends | Ends | **Waits** | Ends | Ends | Ends |
| MPEG-TS, 1 ms | Ends | Ends | **Waits** | Ends | Error | Ends |
| MPEG-TS, 1 ms or 2 s, `EXT-X-GAP` | Ends | Ends | **Waits** | Waits | Error | Ends |
| MP4, 0 s, `EXT-X-GAP` | Waits | Ends | **Waits** | Ends | Ends | Waits |
| An empty body, `EXT-X-GAP` | Repeats the request | Ends | **Waits** | Waits | Ends | Ends |

Chromium's own player, ffmpeg and `playbin` ended in every row. The wrong guess was that players which know `EXT-X-GAP` skip a final gap.

## Decision

The playlist stays as it is, because every extra entry moves the fault to hls.js. The requests of video.js and hls.js have the same headers, so a server cannot choose by player.
The answer is safe: all media is listed, and the tag is true. `TestOnlyTheProofEndsAPlaylist` asserts both. The manual has four lines that end video.js from its page.
