# Numbering after both holders restart

## Problem

After a power loss or a restart of the whole cluster, no process remembers the last assigned number. The starting design says:
read both disks, take the longer tail, and continue without a gap. That is right if at most one disk was rolled back. Two
rolled-back disks, for example two machines restored from last night's snapshots, look exactly like two intact ones.

## Options

| Option | Two intact disks | Two rolled-back or empty disks |
|---|---|---|
| Continue after the longer tail | No gap | Numbers are reused with other bytes. The simulation shows it with seed 3, and the model after 192,800 states |
| Write a marker for each epoch, and jump if it is missing | No gap | Detects empty disks, but not a rollback within the epoch |
| Write every number to etcd | No gap | Safe, but puts 30,000 writes a second and etcd's availability on the path of a segment |
| Jump above the ceiling and end the broadcast | A gap, and a new broadcast ID | Safe |
| **Keep the longer tail, jump above the ceiling, and continue the broadcast** | A gap with a marker; retries keep their numbers | No number is reused. A retry of a lost segment gets a new number |

The last option costs one gap marker after an outage that viewers notice anyway. A stock HLS player sees its media sequence
number jump. A reused number would poison caches and break a promise, so the gap is the better price.

## A wrong guess in the checker

The lab's checker assumed that a broadcast that uses more numbers than indexes has saved an upload twice, and reported 240
violations after a restart. No upload had two numbers. It now counts only numbers that some client received.

## Holders that come back late

A machine usually needs more than the 10 s after which another server jumps without any tail. At first the skipped range then
stayed unresolved: former holders served what they knew as saved, but nothing restored two copies. Next, a former holder reported its
newest saved number, and the owner closed the range up to it. That left two faults:

- Until a report arrived, the retry of a saved upload got 409, and the publisher sent the same content in a new broadcast.
  The independent check saw it 3 times in 1.25 million exchanges. The same 409 followed 15 s without progress of a repair.
- If the backup's disk was lost and the owner had restarted, the owner could not tell whether its last entry was saved, and that number
  answered 503 until it expired.

Now the range names its broadcast and both former holders. The new owner asks them with the tail query of a restart, and copies the
reported entry to both holders before the swap, whether or not it was saved. That is safe because its publisher has only ever been told
"unknown". The second report removes the range. The simulation now checks every 409 against the saved uploads, before and after
it. Without the new 503 it fails at seed 1,089, with one witness instead of two at seed 174, and without the copy at seed 2,663. The
exhaustive model has no jump by a third server, so it is unchanged.

## What a publisher is told meanwhile

The new owner cannot tell a retry from a new upload, because indexes may skip and nothing outside the two holders is written for a save.

| Option | Result |
|---|---|
| 409 at once | Live again after 12 s, but a saved upload can get two numbers |
| An index ceiling in etcd, like that of the numbers | Useless an hour ahead. A minute ahead it costs 2,000 writes a second, and stops broadcasts when etcd is down |
| Plain 503 until the range is resolved | Correct, but the stream is offline for 315 s if a holder stays away |
| 503 with its own type, on which a publisher drops that segment and starts a new broadcast | Correct and live after 12 s. Built first. It overlooked publishers that know only the status: they were offline for 315 s |
| 409 once both witnesses report empty disks | It would also answer retries of acknowledged uploads |
| **The typed 503, and 409 for the highest index after 15 s of retries while no other broadcast runs** | Every publisher is live within 30 s. One with a 15 s backlog limit has dropped the uncertain upload by then |

A publisher that ignores the type and repeats one upload for ever leaves only two answers, silence or a 409 that may be wrong. It is
wrong only if both holders failed between that upload's save and its acknowledgement. [Observers](upload-observers.md) later covered that case.

The 15 s were later cut to 10 s. The independent check found a stream offline for 30.1 s: 1.9 s until its next upload, 1.5 s to suspect both
holders, 10 s for the jump, 15 s, and 1.3 s to the next retry. With 6 s segments the worst phase gave 34 s, and now 29 s. A 409 at once for an
index that first appears after the jump was rejected, because a publisher with concurrent uploads can have two that are saved and unacknowledged.

The same check found three more faults after a jump. A stall of the publisher restarted its retries' clock, and now only stops it. The retry of an
old upload got 503 until repair, newest first, had reached it; it now moves its segment to the front. And a broadcast that timed out with an unresolved
range was proved to have ended at its last known number, so a viewer could get 410 without the saved segments above it. It now gets no proof.
