# An idle server delayed takeovers when two regions had silent servers

**Found by** an independent, model-run test of the fix of [the collapse of saves](bug-saves-collapse.md). With three of six servers paused, about 100 saves took 2 to 9 s in 3 of 7 runs.

**Cause.** A server whose pinged peers were mostly late replaced only 2 streams a second. It pings only its few partners, and it ignored the timely answers of the others.

**Fix.** That limit ends for a partner once a peer in another region has answered in time a ping from over 1 s after the partner's last pong, unless the server lacks CPU time.
The new backups of the first 8 takeovers give such answers, so no probe is needed. A partner whose pongs are only late keeps the limit.
With three servers in three regions, where the collapse was measured, no such peer exists, so nothing changes there.

**Tests.** `TestSilentPartnersAreReplacedAtOnceIfAnotherRegionAnswers` has 18 of 800 failovers after 6 s without the fix.
`TestMostPartnersAreReplacedOnlyAfterTheirLeases` had required the delay in that case. It now requires it, with the same limits, in a CPU shortage and if only the server's own region answers.
On processes, none of 7 runs had a late save in the 12 s after the pause.

**Cost.** By reading: an idle server replaces partners in several regions that are silent only because of their own load. An overload of more than three servers was not measured.
