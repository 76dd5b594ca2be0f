# Each move added a redirect, and VLC stopped at the third

**Found by** an independent, model-run test of the players. VLC sends every playlist request to its first server, and follows too few redirects for three moves.

**Cause.** A forward named only the next server, and no later server knew the first one.

**Fix.** A player's slot remembers its first server, tells it of each relocation, and passes its name to the new server. That covers stale and full redirects too.
The name is not in the token, because a server of 074a7c2 would reject a new format. Such a server ignores the new message, so a chain can still grow during an upgrade.

**Test.** `TestPlayerNeedsOneRedirectAfterSeveralMoves`.
