# The cost of a save

## Problem

At [full size](full-size-time-table.md) a save took 2,416 µs and 11.8 writes, with all upkeep of its stream. A trivial program takes 164 to 411 µs and 3 writes, depending on the disk. The aim was a third of that cost. **It was missed: the gain is a sixth with young windows, and a third with full ones.**

A server owns 50 streams and backs up 50. An owner has at most six partners at any size of the fleet, so a few servers show the same load. Uploads go straight to the owner, and gRPC had 0.3% of a server's time at full size.

The workload has 8 servers in 4 regions, 400 streams and 400 viewers, with `--segment-bytes 300 --coalesce-responses --profile-stride 1`. It ran on four cores of a busy machine, where CPU times differ by 15% between equal runs.
"Before" is 007d6f0d with the changes below reverted, so it has the cheaper heartbeats, replicas and emulator of that commit.

## Result

Measured for 20 s, alternately. The microseconds are the table's, and in parentheses include a share of the scheduler and the transport.

| | Before | After |
|---|---|---|
| µs of a save | 2,476; 2,625; 2,583 (3,114; 3,360; 3,245) | 1,996; 2,089; 2,253 (2,612; 2,785; 3,098) |
| Writes of a save | 8.2 | 6.2 |
| TCP packets a second of the whole run, for 200 saves | 6,304; 6,376; 6,197 | 5,606; 5,631; 5,540 |
| All servers in 14 s: ms of CPU time | 11,039; 12,024; 11,868 | 10,810; 10,085; 12,160 |
| Their system calls, thousands | 349; 350; 344 | 308; 308; 298 |
| Their context switches, thousands | 136; 138; 136 | 131; 133; 129 |

In the third pair the servers took more time in all than before. Runs of 20 s also hide the upkeep of the window, which is full only after 315 s. So both builds ran once for 345 s, side by side:

| | Before | After |
|---|---|---|
| µs of a save until 320 s | 2,499 (3,038) | 1,809 (2,306) |
| With full windows | 2,716 (3,189) | 1,820 (2,312) |
| Upload p50; p99, ms | 60; 98 | 60; 94 |

## Each change

The noise exceeds each single gain. So the milliseconds are those of the changed functions, in a second of one server, from the profiles of that long pair with full windows. They were not measured three times.

| Change | Before | After |
|---|---|---|
| Ticks and pongs skip a steady stream: `advanceState` without the expiry | 10.5 | 5.8 |
| The expiry reads only the oldest entries: `expireDueEntries` | 6.8 | 0.75 |
| `BenchmarkFullWindows`, µs for each segment, which includes its indexing | 84; 86; 73 | 16; 18; 20 |
| The scrub reports no success to the node until a read has failed | 2.1 | 0 |
| The scrub reads adjacent small records together: the rest of `ScrubEntries` | 2.8 | 1.8 |
| `held-streams.log` gets a stream's progress without its record, and records are compared by version | 2.6 | 0.8 |
| Generated encoders: `decodeMessage`, `SendMessage` and `writeEntry`. A quarter of the messages are gone too | 5.9 | 3.0 |
| Posted events run on the worker's stack: `runtime.newstack` | 1.6 | 0.2 |
| Two observers instead of four: writes of a save | 8.2 | 6.2 |
| The acknowledgement returns on the append's connection: packets a second, one run each | 5,778 | 5,584 |

The pool of gRPC clients now also deletes those without a call for four minutes. That bounds memory, and was not measured.

### Steady streams

A deadline for each stream would need every handler, and every change of the roster, the lease and the disk, to move it. A missed one would delay a takeover.
`isSteady` instead reads about 30 facts at each tick, so nothing can be outdated, and it is false once a second in any case. It costs 1% of a server without viewers.

Every simulation runs the skipped steps anyway, and fails if they change the stream. That found one omission at once: the larger reservation for parts, which is due 10 s after an epoch's start.

### Observers

**Undone; it is commit 10bb2a48,** so a save has its 8.2 writes again. An independent, model-run test of saves killed both holders and restarted the servers of the two other regions.
The retry of the last upload got 503 for over 41 s in 2 of 2 runs, and 200 before the change. Two writes are not worth that.

An [assignment](upload-observers.md) is needed only when both holders are lost. It went to the owner's region and the three nearest, of which one usually has the backup.
Four faults lost it: those four regions. It now omits the regions and failure domains of the holders if the holders and the other observers still span four. So it still takes four faults: both holders and two regions.
**Two of those faults may now be single hosts.** The retry of the last upload then gets 503 `broadcast-interrupted` until a holder returns. A cluster of up to three regions keeps all observers.

After the removal of an owner, the query went to six arbitrary regions. It now goes to all.

## Not kept

| Option | Result |
|---|---|
| Overwrite written blocks, so that a sync needs no inode | A C program that commits 400 bytes every 10 ms took 187 and 183 µs when it appended, 178 and 151 when it overwrote, 192 and 152 with `O_DIRECT` and `O_DSYNC`, and 198 after `fallocate`. Each waited three times for the disk. That was ext4 without a journal, and it would need a new format |
| One partner pings when it sends its pong | 6.0 writes instead of 6.2, and 5,583 packets instead of 5,617, in one run each. It conflicts with one round of pings for all partners, which [batches the proofs](cost-of-replicas.md). `TestExpiredSegmentsAreNotRepairedAfterTheLossOfBothHolders` also failed with it, which was not traced |
| The commit marker waits 10 ms for another commit | Not built. It would save an estimated 6%, and delay the 201 |
| Announcements in batches | Not built. They must leave before the write |
| The acknowledgement on a connection that both directions share | 16 small saves took 2 s behind the backup's own bodies, in virtual time |

### Wrong guesses

- I expected the ticks to be the largest cost. With young windows they were 7% of a server without viewers, and the first three changes did not show above the noise.
- The first selection of observers changed nothing in the lab, whose servers share one failure domain. As for the voters, each server of such a cluster now counts as a domain.

## What stands in the way

Wake-ups. These servers still switch context about 47 times for each save, their few viewers included. One trace, before the last three changes, had 24 in `epoll_wait`, 13 in the kernel's workers for the three commits, and 7 in Go's monitor thread.
The emulator's timers cause part of the first and the last. Each wake-up finds cold caches.

The three commits take about 480 µs by themselves, and the protocol orders them: the owner's entry, the backup's, and the commit marker. Sharing them or the messages between saves needs a delay, because a server's saves are 40 ms apart.

Of the 60 ms a second that a server's profile has left, the node's events take 13, Go's scheduler 9, `net/http` with the upload's handler 8, and the log 2. No single function of the save has more than a few percent.
