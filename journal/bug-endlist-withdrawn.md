# A playlist lost its EXT-X-ENDLIST after the restart of both holders

**Found by** an independent, model-run test of HLS with faults.

**How it showed.** Both servers restarted 20 s after the end of a broadcast. All 6 sessions had the tag at 15.1 s, lacked it from 21.9 s, and had it again at 36.9 s. No harm to a player was shown.

**Cause.** A regression of [the fix of an early tag](bug-endlist-after-holder-restart.md): if the age of the last segment is lost, the delay starts again. The new process did not know that its predecessor had sent the tag.

**Fix.** A server keeps the last number of each playlist that it has ended in `ended-playlists.json`, for 315 s after the latest such playlist or its own start.
The delay does not start again for that number. The tag still needs a proof of the end, and the next broadcast has other numbers. No wall clock is involved.

**Failed attempt.** Taking the age from the expiry times of the window listing only moved the return of the tag to 35.4 s, because those start again too. The restart of one holder had not lost the tag (one run of each).

**Measured,** one run each. All 6 sessions kept the tag. With a restart 0.7 s after the end, it came at 17.6 s as before.

**Cost.** One more state file, which 074a7c2 does not read. It is written only when it changes, and no playlist waits for the write.

**Open.** After a restart of both holders, a server without that record still delays the tag: one that crashed within 0.5 s of its first ended playlist, one that lost its disk, or one to which the session has moved.
That needs the record at the holders and in the replication protocol, which was not tried. `TestPlaylistKeepsItsEndAtAServerWithoutItsRecord` is the expected failure.

**Tests.** `TestPlaylistKeepsItsEndAfterTheRestartOfBothHolders`, `TestSessionKeepsItsEndListAfterTheRestartOfAllServers`.
