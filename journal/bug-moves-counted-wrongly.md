# A moving viewer counted twice, and a kept URL counted as a return

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 25 s into a raid of 150 viewers, the status had 203 for 3 s, while the stream's own count stayed 150 | A server's count was its slots, which include those reserved for a move | It is the sum of its streams' counts | `TestMovingViewerCountsOnce` |
| An HLS player canceled its move although no server had sent it back. After three such moves it loses its slot with the redirect | Some players reload the URL of a 307, with `hops=1` and `stale=1` | The hop count of a URL ends once the slot has served it | `TestPlayerThatKeepsTheURLOfARedirectIsMoved` |

The second was found by reading, after a player on a full fleet got `forward` and then `no-capacity` at its own server. That whole sequence was not reproduced.
Counting a return only after this server's own redirect would also have worked for moves, but a kept `stale=1` would still turn the next redirect into a refusal.
