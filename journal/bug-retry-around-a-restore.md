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
After a restore, offline streams get 503 for up to 315 s if a former server stays away.

**Remaining limit.** The restore knows the servers in the backup and in etcd. If neither names a holder, a retry before its start can get a second number.
