# HLS playlists skipped saved segments, moved back or shrank

Found by independent, model-run tests of the connectors and of recorded histories.

## Symptom

After one segment of 20 s among segments of 1 s, GStreamer and VLC silently skipped video at every reload. So did any player after a backlog of over 15 segments, or one
failed window listing. The media sequence went 2, 10, 2 across a crash. A rewind playlist lost its head for good during a repair, and listed expired segments after a
silence. The target duration fell at a backup server that had another player. A listed `init-n.mp4` got 404 without a listing.

## Cause

A playlist was whatever the server happened to know, cut to 15 segments. The shortened start was then remembered as the session's floor. The first number of an
incomplete listing counted as the expiry.

## Fix

The start and the target duration are now a function of the URL and the window: `slideStart` replays the session segment by segment, and keeps 15 segments, 30 s and three
target durations (RFC 8216, 6.2.2). A server also never passes the last segment that it has shown to the session. If it lacks a description, it waits for a listing and then
answers 503. Listings say whether they are complete, and when each segment expires. A server that is new to a session first waits for a proof that is younger than the request,
because a replica that lags would move the playlist back.

## Wrong guesses

- "Take the last three target durations." A rising target duration then moves the start back at the next server, which the replay avoids.
- "`SavedAt` tells when a segment expires." It is only a lower bound, and 5 minutes too early after a holder's restart. That would have emptied every playlist.
- "The last playlist that this server has sent is the player's last." An independent test found that a player which returned from another server got the segments in between as a backlog.
  That memory now counts only for the same slot.

## Cost

A player whose server gets no listing for 4.5 s now gets 503 instead of a shorter playlist, and most stock players then exit. A rewind session that is new to a server gets 503 while both holders are
copying the window. Playlists of segments under 2 s are longer. The first playlist of an older session at a server costs one listing for all such sessions, and the wait for the next proof.

## Tests

`TestEachPlaylistContinuesThePreviousOne` (seeded) and the others of `progress_test.go`. They replace three tests and one case that expected the shortened playlist.
