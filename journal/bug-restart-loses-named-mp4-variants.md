# The restart of a server lost files of ffmpeg's named fMP4 variants

**Found by** an independent, model-run test of the operator's procedures. **Fixed.** 03ac1ae5 did not have it.

**How it showed.** Three servers behind HAProxy were restarted one at a time, under 40 runs with the variants `high` and `low`. Five tests lost 0 to 5 files in 10 to 48 restarts, each with 400 "no playlist or name shows the initialization section".

**Cause.** Both variants' files reached a server that had not seen the run, and their playlists did not follow in time. It took them for the first files of a run without playlists,
and could not match `init_0.mp4` to `high`, although the run's record had that.

**Fix.** That of [runs without playlists after a restore](bug-ffmpeg-variants-stop-after-restore.md): first files that match known renditions declare nothing.

**Result.** On real processes, no file was lost or rejected in two tests, with 30 and 50 restarts.

**Test.** `TestNamedMP4VariantsContinueAtAServerWithoutTheirPlaylists`.
