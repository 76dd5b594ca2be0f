# A playlist lost its EXT-X-ENDLIST after the restart of both holders

**Found by** an independent, model-run test of HLS with faults.

**How it showed.** Both servers restarted 20 s after the end of a broadcast. All 6 sessions had the tag at 15.1 s, lacked it from 21.9 s, and had it again at 36.9 s. No harm to a player was shown.

**Cause.** A regression of [the fix of an early tag](bug-endlist-after-holder-restart.md): if the age of the last segment is lost, the delay starts again. The new process did not know that its predecessor had sent the tag.

**Fix.** A server keeps the last number of each playlist that it has ended in `ended-playlists.json`, for 315 s after the latest such playlist or its own start.
The delay does not start again for that number. The tag still needs a proof of the end, and the next broadcast has other numbers. No wall clock is involved.

**Failed attempt.** Taking the age from the expiry times of the window listing only moved the return of the tag to 35.4 s, because those start again too. The restart of one holder had not lost the tag (one run of each).

**Measured,** one run each. All 6 sessions kept the tag. With a restart 0.7 s after the end, it came at 17.6 s as before.

**Cost.** One more state file, which 074a7c2 does not read. It is written only when it changes, and no playlist waits for the write.

**Tests.** `TestPlaylistKeepsItsEndAfterTheRestartOfBothHolders`, `TestSessionKeepsItsEndListAfterTheRestartOfAllServers`.

## At another server

**How it showed.** A server without that record still delayed the tag. A later model-run test saw seven playlists lose it after a move.

**Cause.** Each server counted both delays from its own observations. The age of the last segment is unknown if a restarted holder has sent it, and a server without reloads sees the end late.

**Fix.** Each holder computes the deadline when it sees the end, keeps it in `held-streams.json` once it has passed, takes an earlier one from its partner, and sends it with a listing.
A server that is new to a session, and would leave an ended playlist open, first gets a listing from after its own sight of the end.

| 12 ended sessions each reload at two other servers, one run each. Playlists without the tag, of 24 | Before | Now |
|---|---|---|
| No restart, or one after the tag | 0 | 0 |
| All three servers restart after the tag | 23 | 0 |
| The two other servers restart 3 s before the end | 17 | 0 |

**Cost.** That first playlist can wait for a listing, and gets 503 without one.
074a7c2 ignores the new fields, and sends none.

**Regression.** The holders first also stored a future deadline. In an independent, model-run test, an outage of 16 s used it up, and 12 of 12 sessions got the tag just before their broadcaster returned.
Now 0 of 6 do. `TestRestartOfBothHoldersGivesABroadcasterItsTimeToReturnAgain` shows that. The case of both holders in `TestListingKeepsTheTimeOfAnEndAcrossRestartsAndHandovers` had required a future deadline to survive, and now restarts them after it.
That is less strict: in another independent test, a restart of both 8 to 12 s after the end withdrew the tag in 3 of 3 runs, as before the first fix.

**Open.** Holders of 074a7c2 send no deadline. With two servers of each release and reloads at random servers, the same test saw the tag withdrawn after 29 of 123 ends, and after 1 of 121 before this fix.
That regression stays, because it lasts only for the upgrade, and the early tag that the wait prevents stops a player for good.
Nor does the fix help if both holders restart between the last save and their write of the passed deadline, which takes up to 0.5 s. A third server may then know the segment's age, and send the tag before their deadline.
`TestPlaylistKeepsItsEndIfBothHoldersRestartBeforeTheyStoreIt` is the expected failure. By reading, the deadlines of two servers also differ by the duration of a listing.

**Tests.** `TestPlaylistKeepsItsEndAtAServerWithoutItsRecord`, `TestPlaylistKeepsItsEndAtAServerThatLastSawTheBroadcastLive`, `TestListingKeepsTheTimeOfAnEndAcrossRestartsAndHandovers`,
`TestSessionKeepsItsEndListAtAnotherServerAfterTheRestartOfBothHolders`.
