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

IDs that ended after the backup were also forgotten, if etcd lost them and no server held the stream. Now the server that stores an end keeps it in `retained-history.json`, and writes it back before
a restore stops waiting for that server (`TestRestoreKeepsABroadcastEndedThatIsNewerThanItsBackup`). It keeps the last 1,024, which bounds its writes after a restore.

That file and `held-streams.json` were written up to 0.5 s after the end. An independent, model-run test killed all servers just after `DELETE` had got 204, and restored an older backup: 8 to 12 of 12 broadcasts saved again.
Now the owner stores the record before it answers 204 or 409 `broadcast-ended`, and a write that fails or takes 4 s hands its streams over (`TestEndOfABroadcastIsOnADiskBeforeAClientLearnsOfIt`). In three runs of that case,
all 38 ended broadcasts got 409. A further test also lost the owner's disk, and the backup wrote its live record back. So the owner has the backup store the record too.
The cost is one sync on each holder and a round trip between them for each end, and 503 for a `DELETE` while no two servers can write. A backup of 074a7c2 answers without the sync.

Another such test crashed the backup during that sync. Its new process has no role, and answered with the record from etcd without storing it. `DELETE` got 204, and after the loss of the other disks and a restore
the broadcast saved again, in 3 of 4 runs. Now every server that the record names stores it first, which is the condition that the owner checks (`TestRestartedBackupStoresTheEndBeforeItConfirmsIt`). Then 4 of 4 runs got 409.

**Remaining limit.** A state of bounded size cannot refuse every ID for ever: see below. The expected failure is `TestBroadcastStaysEndedAfterAnyNumberOfLaterOnes`.

## The limit of 256

**Attempt.** IDs that leave the list went into a Bloom filter of 4 KiB in the record, with four bits for each. A match got 409 `broadcast-ended`, after which clients choose
another ID. The expected failure then passed. In the simulation, one encoder restarted every 5 s, which is the permitted rate:

| Broadcasts started | Hours | New IDs that got 409, of the last 4,000 |
|---|---|---|
| 3,983 | 5.5 | 17; the first after 2,068 starts |
| 10,830 | 15.1 | 917 |
| 15,856 | 22.0 | 2,882 |
| 18,180 | 25.3 | 3,941 |

It lost. It tells new broadcasts that they have ended, and an encoder in a restart loop locks its stream within about a day, for good. A reset of the filter brings the bug back.

**Proof.** The holder of one stream key must not be able to fill etcd or a disk, so the cluster keeps at most B bits about a stream. Clients choose IDs freely, and a first index
may be any number, so an upload shows nothing of its broadcast's age. There are more than 2^B sets of ended IDs, so two histories leave the same state, and some ID has
ended in one and is new in the other. Its upload must be refused in the first and saved in the second.

Answering 503 in both is no way out, because no later event tells the two apart. A state that refuses all of n random ended IDs, and accepts a share p of new ones, needs
n·log2(1/(1−p)) bits. So p is at most 1−2^(−B/n), which falls to 0: the stream could never start again. A larger B only moves the limit. With the rate limit, today's
256 IDs cover at least 16 minutes, which is three windows.

**Three more attempts** followed a review of the proof. In the simulation, one encoder restarted every 5 s for two hours:

| Attempt | Expected failure | Result |
|---|---|---|
| Keep each ID for an hour, whatever the count | Passes, because it takes 22 minutes | The record grew from 5.8 to 25.7 kB, and is written at each start. The first ID saved again afterwards |
| Forget nothing, and refuse new broadcasts once the list is full | Fails in its set-up | No ended ID saved. All 1,184 starts after the first 256 were refused, which would also stop a daily broadcaster after 256 days |
| Once the list is full, refuse an unknown ID unless its index is 0 | Passes | The retry of an old index 0 got a second number. An encoder that counts from 1 was refused from its 258th start on |

Each lost. No time bounds a late upload, because a client or a paused proxy may hold it for any time, so an age only moves the limit. The count already covers 16 minutes.

**An attempt without a bound** gave each ended ID its own key in etcd. The swap that starts a broadcast required that key to be absent. On real processes, the first of 300 broadcasts then
got 409 instead of 201, and etcd had 300 more keys. It lost, because no such key can ever be deleted. The full workload ends 720,000 broadcasts a day. At an assumed 100 bytes for a key, that fills
etcd's 8 GiB in four months, which stops every start and failover.

## What the proof covers

The proof was read again for a hidden promise of availability, which had invalidated other proofs. It has three premises.

| Premise | Without it |
|---|---|
| The state of a stream is bounded | One key holder fills etcd, as measured above |
| Clients choose IDs freely | IDs that rise, or that the server issues, need only a high-water mark. That is another API, and would refuse every existing publisher with random IDs |
| A stream can always start another broadcast with its key | The list could be reset by a new key, and refuse starts while it is full. That is exact, but a daily broadcaster is locked out every 256 days without any fault |

The third is a promise of availability, but it holds without faults, so "answer 503" would end the product's normal use. The proof stands for arbitrary IDs.
The shipped clients could choose rising IDs beside those, which was not tried. So this is a known issue, and no limit of the fault model.

`TestForgottenBroadcastIDStartsANewBroadcastAndReusesNoNumber` checks the present answer, with the same 258 broadcasts. The 256th newest ID gets 409 `broadcast-ended`. The forgotten one gets 409 `stream-busy`
while the current broadcast uploads, and afterwards the next number with a discontinuity. Its old number stays 410.
