# A retry got a second number or 409 around a restore

**Found by** independent, model-run tests of the operator's tools and of clients' histories. Two cases were known violations.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A retry got a new number while its holders were still down | A stream without a record counted as ended | The restore lists the former servers. Until each has written its records back or is removed, such a stream gets 503 | `TestAbsentRecordIsProvisionalUntilFormerServersAreBackOrRemoved` |
| A retry at a starting holder got 409 | It read the absent record before the write-back, and expired its window | Reads wait for the write-back, which now repeats until it succeeds. No server adopts a provisional record | `TestRetryKeepsItsNumberUntilItsRecordIsWrittenBack` |
| The last segment answered 503 after etcd and the backup lost their data | Only a successor showed that an entry of the owner was saved | The owner syncs a receipt before it acknowledges | `TestRestartedOwnerServesItsLastAcknowledgedSegmentAlone` |
| A retry got a new number after a failed write of `held-streams.json` | The failure was only logged | It fails the write of the segment | `TestNothingIsSavedWhileTheRecordCannotBeStored` |

Serving the last entry without a receipt is unsafe: a lost epoch may have given its number other bytes. A receipt after the acknowledgement would only narrow the case.

**Cost.** Each acknowledgement waits for one more sync on the owner; viewers do not. The log has one more entry, without a body, for each segment.
Measured on an idle 32-core virtual machine with `BenchmarkIngestLoad/streams=100`, alternating: p50 was 10.9, 9.9 and 8.6 ms at 074a7c2, and 9.6, 9.8 and 9.6 ms at d240188,
which has other fixes too. p99 was 55, 57 and 52 ms, and then 53, 53 and 53 ms. So the cost is within the noise on that disk; a disk with slow syncs was not measured.
After a restore, offline streams get 503 for up to 315 s if a former server stays away.

**Remaining limit.** The restore knows the servers in the backup, in etcd, and in the rosters of servers that ran during the loss
(`TestRestoreWithoutABackupWaitsForStoppedServers`). If none of those names a holder, a retry before its start can get a second number
(`TestRestoreWaitsForAServerThatIsNewerThanItsBackup`, an expected failure). Refusing every such stream for 315 s would cover it, at that cost in every restore.

## Later finds

Another independent test found four more ways to the same result. Two drains in turn then lost the window.

| Trigger | Fix |
|---|---|
| An old takedown made a starting holder read the absent record | Every read waits for the write-back |
| etcd paused for 3 s, and the write-back had one attempt | It repeats |
| A fetch made a server without a role adopt the absent record, whose expiry it kept when it became a holder | A record that is written back resets that expiry. The second case of `TestRetryKeepsItsNumberUntilItsRecordIsWrittenBack` shows it |
| A restore of 160,000 keys took 385 s, which used up the 315 s for a write-back | A write-back has no time limit, and the restore has 32 transactions in flight |
