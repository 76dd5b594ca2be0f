# Split votes prolong etcd's election (open)

**Found by** the project's own fault runs. In 1 of 12 cuts of a region, the two remaining etcd members split their votes five times. The election took 5.3 s, and streams with a holder in that region were stale meanwhile.
The promises excuse that. The expected failure is `TestMembersThatDrawEqualTimeoutsElectALeaderInTime`: raft itself, with the product's timeouts and forced equal draws, has no leader after 6 s and 9 terms.

**Cause.** In raft 3.7.0, `reset` draws each timeout from `crypto/rand`, anew for every term: 10 to 19 ticks of 50 ms here. So members share no seed. But a pre-vote binds nobody, so two members whose timeouts end within about the delay
between them both pass it, and both vote for themselves. The range of 450 ms is only two of the longest round trips.

## Attempt: a different timeout for each member

[`etcd-access.md`](etcd-access.md#shortening-the-election) had rejected this without a run, because a follower ignores votes until its own base timeout has passed (`inLease`).

Each cluster had three `bitlark metadata` processes of cf75721 in network namespaces, a delay line and no clients. A temporary patch set `ElectionMs`, moved the leadership to each member in turn, and logged the term every 20 ms.
Each trial dropped all of the leader's packets. Its time ends when the new leader has applied an entry. An election that needed more than one term counts as split.

The clusters of a batch ran at the same time on four cores, and each row has the batch's first trials, equally many for each leader. In 110 further trials the leader changed before the cut, which was then omitted.
**Batch 1 shared its cores with another test**, and they were 90% busy. In batch 2 they were 20% busy. Each was sampled once.

| Batch | Round trip, ms | Timeouts, ms | Cuts | Split | Most terms | Median, s | p90, s | Longest, s | Over 3 s |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 80 | **500 each** | 270 | 47 | 4 | 0.88 | 1.59 | 3.19 | 1 |
| 1 | 80 | 500, 750, 1,000 | 270 | 25 | 2 | 1.40 | 1.95 | 3.28 | 2 |
| 1 | 80 | 500, 1,000, 2,000 | 270 | 11 | 2 | 2.48 | 3.20 | 4.90 | 50 |
| 1 | 220 | **500 each** | 198 | 77 | 6 | 1.51 | 3.49 | 6.22 | 30 |
| 1 | 220 | 500, 750, 1,000 | 198 | 34 | 4 | 1.74 | 2.79 | 4.65 | 14 |
| 1 | 220 | 500, 1,000, 2,000 | 198 | 31 | 2 | 2.88 | 4.04 | 7.11 | 87 |
| 2 | 220 | **500 each** | 258 | 113 | 7 | 1.57 | 3.72 | 7.51 | 42 |
| 2 | 220 | 500, 600, 700 | 258 | 69 | 4 | 1.53 | 2.76 | 5.97 | 19 |
| 2 | 220 | 500, 750, 1,000 | 258 | 52 | 4 | 1.77 | 3.12 | 4.70 | 31 |
| 3 | 80 | **500 each** | 276 | 36 | 4 | 0.86 | 1.60 | 3.12 | 1 |
| 3 | 80 | 500, 600, 700 | 276 | 48 | 3 | 1.07 | 1.81 | 3.29 | 1 |

No setting ends split votes, and none is faster at both distances. Large steps lose, as predicted. Steps of 100 ms halve the elections of over 3 s at a round trip of 220 ms, but one still took 6 s. At 80 ms they add 0.2 s and gain nothing.

**That change is not merged.** It sets `options.ElectionMs` in `internal/metadata/etcdserver/server.go` to 500 plus 100 times the member's index among the sorted names of `initial-cluster`.
It suits only members that are far apart. Five members, unequal round trips, one-way cuts and the time of takeovers were not measured, nor equal timeouts of 600 ms, which might gain as much.
