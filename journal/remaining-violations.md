# The last violations of the independent check

The round at `dc885c4` of [the independent check](independent-check-over-https.md#results-after-the-rewrites) had ten violations, and the one before it a further kind.
Each fix below has a test that fails without it. Runs are `blackbox local` on 2 cores of a shared machine, each once.

## A fetch during a repair (`1284b09`)

The first guess was that a running node had not found the running holder, because its etcd member and the stream's owner were paused. The history says otherwise.
One server had the only copy of two streams, and about 14 viewers. For 4 s the time of its fetches rose steadily from 0.5 to 2.3 s, and then three failed.
While repair waited, fetches stopped at 10% of the link, which is 2.5 a second there, and repair took all the idle rest. The queue itself was not recorded, so this is inferred.

Fetches now get what the reserved rate of repair leaves. The cost: under a flood of fetches, a repair takes its planned 48 s even on an idle server.

## A clock step (`920dfd2`)

A request whose hold ended just after a step had no time for the next proof. The server now asks for proofs, and such a request may use the 0.4 s of its lookup for the wait.
Asking alone failed its test, and reading the code showed a second obstacle:

- Every time before the step was backdated, also that of a proof which a source had just converted correctly. Proofs are now stored on the clock that includes suspensions.
- Ingest and the replicas had separate detectors. If the replicas' noticed the step later, it backdated the new proof. They now share one.

## An owed segment (`f086a5a`)

The first segment of the backlog needed 1.6 s of the link and arrived after 2.8 s. The queue should have held it for at most 0.6 s. But the wait was proportional to the link's idle
share, which an estimate that is a fifth too short doubles. A unit test with that error waits 1.2 s and then skips. The history lacks the estimate, so this is inferred too. Of 2,283 bodies
on such links, 99% took at most 1.17 times their calculated time.

| Option | Verdict |
|---|---|
| An owed segment may use the margin of 0.4 s | Not built. It makes the newest segment later, and risks a reset |
| **The square of the idle share** | Chosen. The wait is 0.4 s with that error. At 16 times the bitrate it falls only from 4.2 to 3.9 s |

## A body that cannot finish (`e98a478`)

An early reset had been [rejected](delivery-rules.md#the-refusal-after-a-reset), because one retransmission timeout would drop an adequate link. Two conditions answer that. The body must have
been in flight for 2 s, which no adequate link needs. And it must have made too little progress in two intervals, where an outage makes none. A verdict after 1 s was not built: by calculation,
slow start on a path of 300 ms has then carried 7% of a segment.

| Link of 40 kbit/s, seeds 2002 and 2003 | `dc885c4` | `bc0c4e5` |
|---|---|---|
| Headers to reset, median | 5.0 s | 2.1 s |
| Headers to the Go viewer's refusal, median | 6.0 s | 2.7 s |
| The same, p99 | 7.8, 6.5 s | 3.8, 3.3 s |
| Resets | 683 | 1,084 |

The last row was a cost that I had not expected: each attempt has up to three handshakes. The hint for such a link is now 4 s instead of 1 s.
At `5791cf0` the two seeds had 722 resets, and 3 late stock viewers instead of 8.

## A restore before any server runs (`880eb51`)

The restore keeps the records that holders have written into a fenced etcd. If the operator restored first and then started the servers, there were none, and a retry got a second number.
A holder now writes its record itself. It does so only within one window of the restore, so that a server which returns weeks later revives no broadcast. A retry that precedes both
holders still gets a new number: the alternative is that no stream may start until every former server is back.

## A refusal after 2.5 s

Seed 2011 had seven and then one `api/headers-late`, a few seconds after a restart of all nodes. Those requests waited 2.1 s for a replica. A lookup of 0.4 s then timed out exactly at the limit,
and the recorder's timers were up to 0.7 and 0.2 s late. That lookup now has 0.2 s. It was not enough: the next round had nine such requests, probably because their handshakes had
queued for up to 0.8 s. A join now waits only 1.5 s for a replica. A saturated server still holds it for 2.1 s, and so does a full egress queue.

## Two findings of the next round

- After both holders were lost, a slow viewer that lacked a 23 s old segment got a 204. The server knew only the first segment of the next broadcast, and let the viewer wait until that one's deadline.
  Across a jump of the numbers it now sends or refuses.
- A segment waited in a full queue while the clock stepped, then counted as 7 minutes old, and was skipped. A segment is no longer backdated once its successor is known to follow the step.
  Earlier ones still are. A peer's clock could prove that there was no suspension; that was not built.

## A takedown that etcd loses while all servers are stopped

In seed 2035 five segments were served 290 s after their takedown, after a restart of all nodes with an empty etcd. The segment log still had the deleted entries. The manual described
this limit, and no seed of the plan reaches it. Servers now keep their takedowns on disk.

## What no server can prevent

None of the twelve late stock viewers of the last two rounds had been redirected to a node that was known to be silent. Eleven chose a paused node from their own lists. One was redirected
10 ms before its target was killed. With the early reset, one timeout of 4 s rarely makes a viewer late, but longer waits still do.

- **A reset counts only if the next request gets 503, and an unmeasured link gets a body.** A viewer got headers at 11.71 s for a body that needs 40 s. The next segment was saved at 12.53, so
  its outcome was due at 18.53. After any failure this client asks two paused directory nodes for 8.4 s. Even after a reset at 11.71, no running node hears from it before 20.1.
- **A redirect is answered within 6 s, and a region can pause at any time.** A server moved a viewer at 477.95 s to one that had just reserved its slot. Their region paused at 478.5, before the next save.
  The client waited at five paused nodes until 486.35, and the first running one answered in 20 ms.
- **A fetch is answered within the check's 15 s.** Its first five random nodes can all be paused. The promise itself has no such limit.

## A broadcast that starts just before everything stops

In seed 2062 a broadcast's first upload was acknowledged 0.3 s before all nodes were killed and etcd lost its data. After the restore the stream was offline until its next upload, and a later
retry of the first one got 409. No fetch failed. By the code, `held-streams.json` still had the record of the previous, ended broadcast. An earlier retry would have got a second number.

| Option | Cost |
|---|---|
| Write the file as soon as a record changes | It only narrows the interval |
| **Built:** each holder syncs it before it stores an epoch's first segment | One more file write in each start and takeover, which concurrent ones share |
| Put the record into the log entry of an epoch's first segment | No further sync, but a change of the log's format |

## Runs

Each has the options of that run of the plan, and 8 minutes; 7 at `7d0e157`, and 5 for run 7. Several findings needed a new seed, so more probably remain.

| Commit | Violations, by seed and (run) | Kind |
|---|---|---|
| `7d0e157` | 2011 (1): 7; 2023 (3): 0; 2026 (6): 0 | Late headers |
| `bc0c4e5` | 2002: 0; 2003: 8; 2007: 0; 2011 (1): 1 | Stopped nodes after a reset; late headers |
| Just before `5791cf0` | 2033 (3): 0; 2034 (4): 0; 2035 (5): 5; 2037 (7): 0 | The takedown |
| `5791cf0` | 2002: 2; 2003: 3; 2041 (1): 1; 2046 (6): 0 | Stopped nodes in 2003. The others are late headers, with timers over 0.4 s late; two probably followed a 102 |
| `2e2977b` | 2035 (5): 2; 2051 (1): 0 | Late headers after a restart of all nodes |
| `8e28e83` | 2004: 0; 2005: 0; 2056 (6): 0 | |
| `d0b382d` | 2062 (2): 12; 2064 (4): 0; 2067 (7): 0 | The broadcast above |

## Left alone

| Known violation | Why |
|---|---|
| 1, a 409 for a saved upload | The only other answer keeps the stream [offline for 5 minutes](upload-observers.md#what-remains) |
| 2, a slow repair on a full server | It would have to drop admitted viewers |
| 8, a last segment that only a restarted owner has | It needs [a second sync](etcd-rollback.md#limits) in every save |
| 18, a second failure during a repair | The source could pass the first failure's deadline to the next backup. After a late second failure that reserves most of its link at once, and moves its viewers. Not built |
