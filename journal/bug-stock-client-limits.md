# Stock clients get late or wrong outcomes (open)

**Found by** fault runs with clients that follow only the basic rules, and with real players.

| What happens | Why the server cannot prevent it | Expected failure |
|---|---|---|
| After a reset, a viewer without a token gets another body from a new address, and another viewer at the old address is refused once | A join has no identity but its address. Dropping the address would fix the second case and widen the first | `TestResetBodyIsRefusedOnlyToItsOwnViewer` |
| A drain ends ffmpeg and VLC after 20 s | They send each playlist request to their first server for ever. A longer wait only postpones their end, and the drain's | `TestDrainOutlastsPlayersThatReturnToTheirFirstServer` |
| A held poll gets 503 after a half-close | A half-close and a close are the same FIN. Answering both would let each canceled attempt take the viewer's slot from another server | `TestHeldPollIsAnsweredAfterHalfClose` |
| A body is late behind a buffering proxy, or a 102 hangs behind nginx without `X-Forwarded-For` | The proxy acknowledges the bytes, and looks like a direct client | None |
| A response is late because the client waits at paused nodes | [No running node hears from it](remaining-violations.md#what-no-server-can-prevent) | None |
| A server that is paused just before its write sends an outdated response | No system call makes the check and the write atomic | None |

These were reasoned, and no change was built.
