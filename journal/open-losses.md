# Attempts at the losses that stay open

All figures are from virtual time, one run each.

## A repair on a very long path

At a round trip of 2 s, the backup has its role after 3.45 s, its first segment after 5.4 s and its last after 62.25 s. The bytes need 54.1 s of the link, or 55.2 s at the scheduler's 98%.

| Attempt | Last segment |
|---|---|
| No limit of one fetch before the partner's first answer | 61.1 s |
| That, and at least eight fetches for each stream | 64.35 s |

Neither meets 60 s, and the first gives up the order of urgent segments. A pull cannot: 5.4 s and 55.2 s are 60.6 s. The source would have to push before the takeover ends.

## A minority with most of a lease group

**Attempt.** A holder asked every server of the roster, and needed a majority of them. Five of 40 servers then lose their lease. Each holder sent 39 requests in a round instead of 7,
which at 1,200 servers is 1,199 connections for each, and 2.9 million requests a second in an etcd outage. A loss of etcd and half of the fleet would also stop every stream. It was dropped.
Gossip of signed heartbeats would lower the first cost, but not the second. This was listed as a limit, but the proof covers only small clusters, so it is a known issue again.

## The first segment of an opened broadcast

**Attempt.** The first segment waited 1 s for its record, like a change of the bitrate. That passes the expected failure and the five other tests of opening.
By reading, the record and the proofs then still say that the stream is offline. If only the holders lack etcd, a join after the acknowledgement gets a false 404, so it was dropped.
A fix needs a third state in a stream's location, for which directory nodes let the holders answer.

## A delivered, unacknowledged segment

Nothing was built. If the backup delivered only after the owner's receipt, each of its deliveries would wait a round trip between regions and a sync, which is more than a part lasts on a long path.
Serving the owner's entry if its record was current within 315 s needs no wait, but gives a number two contents if both later holders also lose their disks. The answer stays 503.

## An abandoned broadcast

[The proof](bug-idle-broadcast-stays-live.md#still-open-a-failure-that-finds-the-broadcast-running) holds if the failure finds the broadcast running, so its expected failure became a test of both executions.
It does not hold if both holders are lost after the broadcast is overdue, because they could have stored that in the record. That case has a new expected failure, and no attempt.

Seed 795 of `TestOverlappingIdleSchedules`, beyond the default 150, fails in the same way since the interim copy has shifted the random draws: two new holders restart before they have any entry,
so the jump restarts the 90 s, and the broadcast ends after 216 s instead of 142 s. The test is unchanged, so a run with 3,000 schedules stops there.

## An offline stream far from etcd

This one is fixed. The confirmation had 1.5 s, and four round trips of 400 ms need 1.6 s. It now has 1.8 s, which leaves 0.2 s of a server's lookup for its two calls to a directory node.
