# Followers left a healthy source for a target that could not be served

**Found by** an independent, model-run test of the clients. With the target's broadcaster and both holders killed, a Go follower got no segment for 45 s.

**Cause.** Servers withdrew a raid only for a target that was known to be offline, and the viewer returned to the source only after a final error or a refusal for capacity.

**Fix.** Servers also withdraw it while their copy of the target has had no freshness proof for 4.5 s. The Go viewer returns to the source after any refusal.

**Tests.** `TestRaidIsWithdrawnWhileItsTargetHasNoProof`, `TestFollowerWatchesSourceWhileTargetIsStale`.
