# A distant server stayed `recovering` although all servers ran

**Found by** an independent, model-run test of the [takedown recovery](bug-missed-takedown-after-etcd-loss.md).

**How it showed.** With 10,000 takedowns and a round trip of 300 ms, a server that had missed one more answered 503 until the end of each of three runs, also after a restart.

**Cause.** A poll returns the whole table, here 0.74 MB, and had a timeout of 1.5 s. The timeout closed the connection, so each attempt repeated the handshakes and TCP's slow start.

**Fix.** The timeout applies only to the time without progress, also for the polls during an etcd outage. In the reproduction, all servers were healthy at the check after 18 s.

**Cost.** None. An answer still confirms the takedowns only as of the time at which its poll was sent.

**Test.** `TestPollOfTakedownsTimesOutOnlyWithoutProgress`.
