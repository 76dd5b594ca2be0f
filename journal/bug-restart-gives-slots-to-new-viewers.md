# A restart of all nodes gives admitted viewers' slots to new ones (open)

**Found by** an independent, model-run test of restores on a full cluster. In three runs, 17, 10 and 11 of 37 admitted viewers got only `no-capacity` 30 to 38 s after a restore, while new ones played. Without waiting joins none did. 074a7c2 lost 15 of 103.

**Cause.** Priority is kept in memory. A directory node detects a server's restart by its previous report, which it loses if it restarts too. Admitted viewers back off for 1 to 4 s, and new ones fill the servers within 0.7 s.

**No fix was tried.** A server that had viewers could admit no new one for the longest backoff after it can serve again. It would have to store that it had any.

**Test.** `TestRestartedServerKeepsCapacityForItsReturningViewers` is an expected failure. An unused server stands for the restarted one, so a fix with stored state must also change its set-up.
