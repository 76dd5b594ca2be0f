# An ended broadcast was live again

**Found by** independent, model-run tests of ingest, access control and the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A paused owner answered `DELETE` of its successor's broadcast with 204 | It answered from its own record | An ignored `DELETE` and 409 `stream-busy` wait for a pong or a read that began after their arrival. Other requests pass them | `TestFormerOwnerDoesNotAnswerForTheCurrentBroadcast` |
| A broadcast saved again after 32 later ones | The record kept 32 IDs, and starts had no limit | It keeps 256, which take at least 16 minutes to start | `TestBroadcastStartsAreLimitedAndEndedOnesStayEnded` |
| After a restore, a stream that was taken down was live | A stopped server wrote its old record back, and the restore deleted every other record | A restore drops a record whose epoch has ended by etcd, the backup or a takedown. Other streams keep a retired record with their ended IDs | `TestRestoreKeepsNoRecordOfAClosedEpoch` |
| The same for a broadcast whose window had expired | No server had a trace of the later epochs | `held-streams.json` has the time at which each record was last current. After 315 s its broadcast is written back as ended | `TestHeldBroadcastIsRestoredAsEndedAfterTheRetention` |

A rule without the wall clock was considered: continue only if both holders present the same epoch. It fails if both crashed, other servers ended the
broadcast, and both return. A wrong clock cannot reuse a number; it ends a broadcast early or late.

**Cost.** Those two answers take up to 100 ms and a round trip longer. A record has up to 5 kB of IDs. A backup has one entry for each stream with a record.
A restore after all holders were stopped for over 285 s ends their broadcasts; retries keep their numbers.

**Remaining limit.** A record of bounded size cannot refuse every ID for ever. A Bloom filter would refuse new IDs. IDs that ended after the
backup are also forgotten if etcd loses them and no server holds the stream.
The expected failures are `TestBroadcastStaysEndedAfterAnyNumberOfLaterOnes` and `TestRestoreKeepsABroadcastEndedThatIsNewerThanItsBackup`.
