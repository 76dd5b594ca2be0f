# A restore waits inside the fence

## Problem

A restore started its generation at once, and gave absent servers 315 s to write back. After that a partitioned pair kept saving, and a revoked key was valid again.
[The earlier proof](bug-restore-ignores-awaited-servers.md) that this is unavoidable assumed the promise of a bounded wait. That promise is withdrawn.

## Options, compared by reasoning

| Option | Result |
|---|---|
| Delete only the timer | Built first. It fixes both bugs, but keeps provisional records, two write-back paths and restore notices |
| Tolerate one absent server | A takedown may be on that disk alone |
| Count reports from before the request | A fence returns with its volume, and so would they |
| Count reports under the restore's ID | The first plan. A pending restore now also returns with its volume, so a cold start must discard its reports and removals |
| Wait in the fence, in rounds | Chosen |

It is not true that no old pair runs beside the new generation: a pair can report and then be partitioned. But the restored record is then its newest, so the ordinary seal or jump applies.

An etcd on which an earlier release still awaits servers is fenced at the first start, and the operator repeats the restore. Treating it as complete would lose their records.

**Cost.** One dead server blocks new broadcasts, failovers and key changes until its removal. A server that starts meanwhile fails `/healthz`.
After a cold start, unsealed epochs jump to about 1.8e15. Without tests, the timer was about 100 lines; the rest adds and deletes about 1,370 each, far from the estimated saving of 900.

It also blocks the repair of its windows, which provisional records allowed.

**Mistakes.** The command's probe of a former server first spoke plaintext, and so removed running servers. The report first omitted records without segments,
which the write-back after a restore had covered. Ported tests found both.

**Adapted reproductions.** `paused-etcd-leader-undoes-restore` pauses at the write that starts the merge. `held-streams-write-fails` starts both servers before it waits for their `/healthz`.

## Limit: an undetected rollback

In run A, etcd is copied, and the cluster stops. In run B, etcd is copied, a key is replaced and segments are saved, and the cluster stops. In both, etcd starts from the copy, and each
node that ran later is wiped or unreachable. Every running node has the same state and messages in both runs. A is a power failure, which must heal without an operator, so the old key is accepted in B too.
Only the clock can differ from the copy. That protects numbers, but holds no key or window. An external etcd does not tell the nodes of its start, so it has no floor.
A node with later state still fences etcd when it returns.

## A delivered, unacknowledged segment

In run A, the backup stores and delivers segment n, the owner crashes before it hears of that, and the backup's disk and etcd's data are lost. In run B, the backup never gets n, takes over with a third server,
saves other bytes as n, and retires the stream before the same losses. If the owner returns equally late, all disks and reports are equal. Serving its entry gives n two contents in B, so the answer is 503.

The proof assumes that a failover skips no number, and that a segment is delivered once two disks have it. It does not cover every design: a backup that delivers only after the owner's
durable receipt avoids run A, for a round trip and a sync on each delivery. That was not built or measured, so this stays a known issue. Its test asserts the safe answer.
The same ambiguity ends a broadcast whose backup loses its disk in a fence. Complete reports do not resolve it, because a report from an empty disk proves nothing.
