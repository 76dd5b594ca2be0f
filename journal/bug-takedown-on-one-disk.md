# One disk confirmed a takedown

**Found by** an independent, model-run test of the site's API. Two of three servers were stopped during a takedown, which got 204. After the loss of the third one's disk and of etcd's data,
a restore brought the revoked key back.

**Cause.** `saveRevocation` returned after the first server's sync. The fault model listed that as a limit, but it was a choice.

**Fix.** A takedown, a key's replacement and a change of access are confirmed by the disks of two failure domains, or of two servers if the cluster has one domain.
The servers are asked one domain after another. In the order of their ranks alone, a small domain beside a large one would be reached only after the call's timeout.

**Cost.** While the servers of only one domain run, or only one server, these calls get 503. The change is in force meanwhile, but the caller of a replacement gets no new key.
A removal of the stopped servers ends that. The first two servers are asked at once, so the call waits for the slower of two syncs. Its latency was not measured.

**Tests.** `TestRevocationIsConfirmedOnlyByTheDisksOfTwoFailureDomains`, `TestServerOfASmallFailureDomainIsAskedSecond`.
The first replaces `TestSaveOfARevocationPassesAStalledServer`, which required that one disk suffice, and keeps its stalled server as a case.
`TestRevocationIsAcknowledgedOnceTwoServersHaveItOnDisk` replaces its namesake for one server, and `TestRunningServerServesNoMissedTakedownAfterALossOfEtcd` now expects the 503 before its unchanged checks.
