# A drain did not wait for players of long segments

**Found by** a model-run review of [the wait for ffmpeg and VLC](bug-stock-client-limits.md#a-drain).

**How it showed.** A moved player with a target duration of 12 s counted as gone between two reloads, so its first server could exit long before `drain-timeout`.

**Cause.** The server waited a constant 10 s after its last redirect.

**Fix.** It waits for two target durations if that is longer, as a slot's lease does. The session's own value is not enough: the first server forgets it three target durations after the move,
and never learns of a later rise. So it keeps the highest value for each stream with redirects, and lists that stream's window before it decides that no player returns.

**Cost.** After a segment of over 5 s, one redirect can delay the exit by twice that duration, up to `drain-timeout`, also for a player that does not return. `bitlark drain` still waits at most 20 s.
Each stream with redirects costs one listing, of up to 1 s. If that fails, a rise after the move is missed.

**Test.** `TestPlayerOfLongSegmentsCountsAsReturningBetweenItsReloads`.
