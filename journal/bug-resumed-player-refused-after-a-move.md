# A full cluster refused an HLS player that had resumed earlier and was then moved

**Found by** an independent, model-run test of viewers, in a random fault run. **Fixed.** 03ac1ae5 had it too.

**How it showed.** A player resumed at server B after a crash of A, and kept that URL. A drain of B later moved one of its segment requests, and so its slot, to a third server.
Its next 9 reloads at B got 503 `no-capacity`, because its own slot was the last one.

**Cause.** B forwarded only tokens that named B, and the player's token still named A.

**Fix.** B also forwards an HLS player with the token that it has last served, or without a hop count and with a token that does not name the target. Any other token of the target shows that the target has sent the player back, or has failed.
A forward gives no slot, and its token names the target, so it adds no [cycle](bug-hls-redirect-cycles.md), and a copied token gains nothing.

| Option | Why not |
|---|---|
| Forward every token of a player | A stale or full target that sends the player back would get it again |
| Remember only the token of a request with a hop count | Tried, and failed in 2 of 2 runs. The redirect of a lookup usually has no count, and the move led to the restarted A, which the token named |

**Result.** On real processes, the reload got 307 `forward` and then 200 in 3 of 3 runs that reached the move.

**Cost.** One string for each slot and forward. If the target crashes, B forwards such a player until the roster shows that, as it does with its own tokens.
That takes about 10 s. An independent, model-run test with a scripted player had 18 failed reloads in 9.4 s, against a 200 after 0.4 s before this fix (2 of 2 runs each). With a token of B it took 10.4 s before, and 11.0 s after.
The fix stays, because this needs a second crash within 30 s of a move. It is a known issue (`TestMovedPlayerIsNotForwardedToAFailedTarget`).

**Test.** `TestResumedPlayerIsForwardedAfterAMove`.
