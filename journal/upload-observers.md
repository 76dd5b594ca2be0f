# Recognizing an upload whose holders are both gone

## Problem

If both holders fail during a save, the server that jumps knows nothing of that upload. A publisher that repeats it after every 503
must be live again within 30 s, so [it got 409 after 10 s](restart-numbering.md#what-a-publisher-is-told-meanwhile), and the
upload turned out to be saved when a holder returned. The independent check saw this with two of three regions off for 40 s. Its
scenario `lose-holders-in-save` then showed it every time, also when only the owner had synced the segment: the owner's later tail
report made that segment saved.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why it lost |
|---|---|
| 503 until the holders return | Correct, but the stream is offline for up to 315 s |
| Record the 409 in etcd, and drop a witness's tail that contradicts it | The backup may have delivered that segment. A backup without it proves nothing, because its disk may be rolled back |
| A third copy, or an acknowledgement from a third server | 50% more bytes or one more dependency in each save, and three failures still defeat it |
| The segment's record, without the body, to one of the owner's backup candidates | That ranking depends on ring positions and live regions, which the failure changes. One server is also a single point of failure, and a distant one gets the record later than the owner's disk gets the segment |
| Observers named in the stream record | Each failed observer needs a swap for all of its streams |
| **The record to one server in the owner's region and in each of the three nearest, by rendezvous hash** | Chosen |

The body needs no third copy, because the only client that can get the wrong answer is the one that keeps sending it.

## Why it is safe

| Doubt | Answer |
|---|---|
| The owner's write failed, or the upload was canceled | The segment stays pending, and a failed write seals the epoch. A restarted owner has no role. No path assigns a number twice in one epoch |
| Lower numbers | The owner assigns n only after n-1 is on both holders, so the range can be closed up to n |
| An orphan of a sealed epoch | Only a jump leaves an unresolved range, and only the assignment of that range's epoch is used |
| The upload was never saved | Its publisher has only been told "unknown", and the broadcast has ended |
| A witness later reports a shorter tail | It is below the rest of the range, and only removes that witness |
| A witness has reported a longer tail | The assignment is below the range, and is ignored |
| Other bytes under the same index | They match nothing and cannot have a number, so they get the 409 |
| Viewers | The numbers above n stay unresolved, so there is no proof and no 410 until both witnesses have answered |

## Results

Measured on one machine, with `blackbox local --duration 330s --viewers 30 --raid-viewers 0 --faults lose-holders-in-save`:

| Commit | Seeds | Losses of both holders | `one-content/retry-unrecognized` | All violations |
|---|---|---|---|---|
| 9b3b473 | 11 | 5 | 30 | 44 |
| With observers | 11, 12 | 10 | 0 | 0 |

Two runs of 480 s (seeds 21 and 22) that added pauses, wipes and restarts had no violation either.

The cost was measured on eight servers in four regions, on two cores, with 200 saves of 1,500 bytes a second, in three alternating runs each:

| | CPU of all servers for one save | p50 of an upload |
|---|---|---|
| Without observers | 2.65, 2.34, 2.64 ms | 2.18, 1.78, 2.11 ms |
| With four | 3.21, 3.03, 3.01 ms | 2.25, 2.14, 2.09 ms |

At the full-scale 25 saves a second for each server, 0.5 ms is about 0.013 cores.

In clusters mixed with 9b3b473, old servers ignored the new messages, and the window was complete after the holders' return. The
retry kept its number only when the former owner, an observer and the new owner were all upgraded.

The simulation passed 150,000 schedules. It had almost no way to reach this 409, because its publishers gave up after a fifth of the 503s. A
quarter of the schedules now have persistent publishers and outages of 30 s or more: 3,000 schedules restore about 125 uploads and send about 174
of these 409s. One for a saved upload is excused only if no reachable server has the assignment. Random schedules find the mutant that
ignores the digest at seed 22. They missed the mutants that ask no observer or accept an outdated assignment in 5,000 seeds, so
two scenarios cover those. The exhaustive model has neither uploads nor unresolved ranges, and is unchanged.

## Found on the way

- The 409 went to the highest index that was being retried, even if the tail showed it to be saved, and even after a `DELETE`. It now
  requires an index that neither the tail nor an assignment covers.
- Two interrupted publishers of one stream reset each other's 10 s for ever (seed 626 of the first version). The first now keeps the timer.
- A resolved tail expired 315 s after the jump, but replicas first fetch it on the proof that follows the resolution. With holders that
  returned after two minutes, its window was that much too short. It now starts at the resolution.

## What remains

If every observer has missed the assignment, restarted or is unreachable too, the choice is again between a 409 that may be wrong and
315 s off the air. Examples are a restart of the whole cluster after which both holders stay away, and the partition of a region that
has both holders. Requiring an observer's answer for the 409 would remove the first case at that price, but not an outdated answer.

The 409 was [removed later](bug-retry-rejected-without-observers.md). Observers now only give a retry its number.
