# A viewer that joined after a raid's instant was sent to its target

**Found by** an independent, model-run test of the clients: 11 of 16 viewers that joined 2 s after the instant followed the raid.

**Cause.** The cluster moves most new viewers of a small stream, and a reserved slot had no time of entry. Neither had the slot of a redirected switch.

**Fix.** A reservation carries how long the viewer has watched, and a request without a position counts as an entry. A viewer that resumes after a failure still follows,
because the raid must reach those that were resuming at its instant.

A later model-run test showed that this missed an HLS player, which never has a position: 8 of 8 redirected switches followed the raid. A redirect now keeps the stream in the token, so the
target sees the switch itself.

**Tests.** `TestMoveKeepsWhetherARaidAppliesToTheViewer`, `TestPlayerWhoseSwitchIsRedirectedFollowsNoEarlierRaid`.
