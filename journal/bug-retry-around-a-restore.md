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

**Servers that the backup lacks.** At first only servers that ran during the loss named the others, from memory. If none ran, and both holders were newer than the backup, a retry got a second number.
Each server now keeps the roster in `retained-history.json`, and adds it to the awaited servers before it releases itself. A backup without a list makes the restore wait for the first such server.
That replaced the key of republished servers. `TestRestoreWaitsForAServerThatIsNewerThanItsBackup` and `TestRestoreWithoutAListOfServersWaitsForOneThatHasIt` show it.
A holder stays unknown only if every server that has seen it has lost its disk or is unknown too. The cluster then has the state of one that never had it, and refusing every stream for 315 s in every restore was rejected as too costly.

**Joins and revocations in that time.** An independent, model-run test got 404 for a broadcast whose holders were awaited, and a takedown that succeeded while they served its window. Only ingest had
asked whether servers are awaited. Now a directory node confirms no absence then. A takedown or a replacement of a key gets 503 while two servers are awaited, unless its owner is in contact with etcd
(`TestRevocationIsUnconfirmedWhileARestoreAwaitsAPair`). The cost is a 503 in place of each 404 for an offline stream, for up to 315 s.
At first that also covered streams that had ended or were taken down since the restore, which the next test found (`TestOnlyAStreamFromBeforeARestoreWaitsForItsServers`).

## Later finds

Another independent test found four more ways to the same result. Two drains in turn then lost the window.

| Trigger | Fix |
|---|---|
| An old takedown made a starting holder read the absent record | Every read waits for the write-back |
| etcd paused for 3 s, and the write-back had one attempt | It repeats |
| A fetch made a server without a role adopt the absent record, whose expiry it kept when it became a holder | A record that is written back resets that expiry. The second case of `TestRetryKeepsItsNumberUntilItsRecordIsWrittenBack` shows it |
| A restore of 160,000 keys took 385 s, which used up the 315 s for a write-back | A write-back has no time limit, and the restore has 32 transactions in flight |
