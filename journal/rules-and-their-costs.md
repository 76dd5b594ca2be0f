# What each rule against losses and wrong answers costs

Eight rules replaced the fixes of 30 [violations of 61c0118](known-violations-of-61c0118.md). The estimate was 3,000 fewer lines. This entry collects the figures of their own entries.
Lines are those of product code, without tests and generated code. Those of C and F are counted from their commits, 20af7f9a and a1a9fd42.

| Rule | Cost in availability | Net lines |
|---|---|---|
| [A1, A3](restore-waits-in-the-fence.md): a fence ends by evidence; a cold start raises the numbers | One dead server blocks new broadcasts, failovers and key changes until its removal | -100 |
| [A2](takeover-waits-for-receipt.md): a takeover's tail waits for the backup | One sync, one round trip and up to 100 ms for one acknowledgement | +35 |
| [B](proof-that-a-pair-has-stopped.md): no server is presumed dead; [failure domains](failure-domains.md) | With two or three servers, uploads get 503 while one holder has restarted and the other is unresponsive | +200 |
| [C](key-table.md): every server has the key table | A node without a cursor lists all keys before it answers. No key change is confirmed after a detected loss | +575 |
| [D](serving-leases.md): serving needs a lease | Without etcd, a stream stops with half of its lease group. A takedown stays unconfirmed while a holder and a majority are unresponsive | +290 |
| [E](ffmpeg-run-mark.md): a file has a run name | URLs without a run name are refused. The successor of a lost file waits 2 s | -1,970 |
| [F](refused-fetch-pins.md): refused fetches extend the retention; [a repair starts at its rate](repair-rate-and-limits.md) | More fetches get 503 first. Many small streams on a long path take up to 30 s | +178 |
| [G](playlist-as-a-function.md): a playlist is a function | `EXT-X-ENDLIST` needs etcd | +18 |
| The access code for old nodes, ba1eb1a2 | No rolling upgrade | -117 |

The sum is about 900 fewer lines, so the estimate is missed by 2,100. Only E deleted a mechanism without needing a new one. C's commit also has the appended state files.

## The rows that a review left open

[The review](review-of-limits-and-replaced-tests.md#the-30-rows-that-lost-data-or-answered-wrongly) names a test for each row, and all of those exist. Since then:

| Row | State | Test |
|---|---|---|
| 1, external etcd | [Fixed](external-etcd-starts.md), but **open** behind a proxy | `TestEmptyNodesDoNotTrustARolledBackExternalEtcd` |
| 3, two failure domains | [Fixed](duplicates-of-both-holders.md) | `TestDuplicatesOfBothHoldersGiveNoSecondOwner` |
| 14 | [A limit](serving-leases.md#the-size-of-that-side) | `TestLeaseGroupCannotTellAPartitionFromTheCrashOfAllOtherServers` |
| 15 | **Open** by about 2 s at a round trip of 2 s | `TestRepairEndsInTimeIfItsLinkAndPathAllowIt` |
| 17 | Fixed up to its limit | `TestScrubFindsDamageInTimeIfTheDiskCanReadTheLog` |
| 18 | **Open** | `TestRestoreKeepsASegmentThatOnlyALostBackupHasDelivered` |
| 27 | The loss of files is **open** if calls to etcd take over 3 s, or an outage over 15 s | `TestRunKeepsItsFilesIfTheSwapsOfItsOwnerAreSlow` |

**Row 18 has no proof,** although it was expected to. [Its entry](bug-restore-drops-tail.md) shows only that the owner cannot serve the segment afterwards. A backup that exposes an entry only after the owner's commit marker
would avoid the state. Each part through that backup would then be later by a round trip and a sync, which is over 300 ms between continents, against a target of 500 ms that is already missed. That design was not built.
