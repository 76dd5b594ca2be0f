# An HLS player lost its slot while the server made it wait

Found by two independent, model-run tests of the connectors.

On a full cluster ffmpeg got 503 and exited: with segments of 8 s when one was late, and with segments of 12 s always. The server held a playlist request before it opened
the session, so the lease saw no request. The lease also lasted 10 s, although the playlist told the player to wait for longer.

A held or blocked reload now renews the lease when it arrives, and a playlist extends it to two target durations. Cost: with segments over 5 s, the slot of a player that
leaves without `DELETE` stays reserved for longer, at most 2 minutes.

Tests: `TestSlotOutlastsTheWaitsThatTheServerCauses` and `TestPlayerKeepsItsSlotWhileItIsMadeToWait`.
