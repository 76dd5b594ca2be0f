# How nodes use etcd

## Problem

A takeover needs one etcd write, and has about 2 s for it after detection. It is most needed when
a region is cut off, which also cuts off the etcd member in that region. Separately, 1,200 servers
and 60,000 streams make any "everyone watches everything" design quadratic. The choices below come
from etcd's client behavior and from arithmetic; only the failover is tested directly.

## Member selection

etcd's client spreads requests round-robin over all endpoints and notices a silent member only by
gRPC keepalive, at 10 s or more. With one of five members cut off, a fifth of all takeovers would
hang for that long.

Chosen: one client for each member, nearest first. A request goes to the member that last answered,
and to one more after each 600 ms. A rate limit on these extra requests keeps a slow etcd from
receiving five times its load. Watches follow the same preference and resume from their revision.

A repeated compare-and-swap can conflict with its own first attempt. It reports success if the
stored bytes are its own, and otherwise an unknown outcome, never a definite failure. Key rotation
compares revisions for the same reason: a delayed duplicate of an unconditional put could restore
a revoked key.

## Who watches what

| Data | Option | Events at full-scale start | Result |
|---|---|---|---|
| Stream records | Every server watches | 1,200 x 60,000 = 72 million | Rejected |
| | Directory nodes watch; servers ask them | 42 x 60,000 = 2.5 million | Chosen |
| Stream keys | Every server watches all keys | 72 million | Rejected |
| | One watch for each owned stream | 120,000 watches | Rejected: state in etcd grows with streams |
| | Read on first use, and watch one key that only replacements write | 0 | Chosen |
| Members | Every node watches | 1,242 x 2,484 = 3 million, batched | Chosen; the roster is rebuilt at most every 0.6 s at that size |

A member's address is kept without a lease, beside a leased liveness key. If the address vanished
with the lease, nodes could not reconnect to a server after a partition until it had re-registered.

## Retired records

A record outlives its window, because it holds the number ceiling. It moves to another prefix so
that directory nodes list only live and in-window streams. One nested transaction compares both
keys, so a stream cannot be created afresh while its retired record exists.

## When the leader is cut off

Ingest's takeovers wait for etcd, and a freshness proof lasts 4.5 s. In the lab (scale 0.005, three regions with one member each,
every region in turn deaf for 14 s, on a machine at a load of about 100), a cut of a follower's region let takeovers finish in 1 to
2 s. A cut of the leader's region took far longer. These are single runs:

| Build | First and last takeover after the cut |
|---|---|
| Election timeout 2,500 ms | 7 to 9 s |
| 1,000 ms | 6 to 10 s |
| 1,000 ms, and waiting requests try failed members again and follow the newly preferred one | 3 to 4 s, and 5 to 8 s in a second cut |

The shorter timeout gained nothing by itself. Requests had tried every member once, got "no leader" from two, and then waited for
the deaf one until their 3 s timeout. A leader that sends but cannot hear costs two timeouts, one to step down and one for the
election, so viewers in other regions can still be refused as stale for a few seconds.

## Shortening the election

The scale runs still had stale refusals outside a cut region. A lab workload cuts each of three regions in turn for 8 s, twelve times: in
both directions, inbound, outbound and inbound again (12 servers of 2.5 Gbit/s, 200 streams, data on tmpfs). Cuts that miss the leader end their
takeovers within 1.8 s, apart from a few at 2.5 s. For the others, the time from the cut to the last takeover was:

| Build | Seed 1 | Seed 2 |
|---|---|---|
| Before | 2.4 to 4.5 s | 2.7 to 5.9 s |
| After | 1.8 to 3.1 s | 1.5 to 3.5 s |

Three changes were measured together: an election timeout of 500 ms, a hedge after 400 instead of 600 to 800 ms, and requests that no longer
demand a leader. Such a request failed at once during an election, and was repeated only by the next hedge or after a backoff of 250 to
500 ms. Now the member holds it, and it is repeated once, when the leader changes.

What remains is split votes, in about 30% of elections. A simulation of etcd's raft library with the lab's round trips, 1,000 elections for
each cell, gives the median time to the first commit, and the share above 3 s:

| Election timeout | 3 members | 3, leader still sends | 5 members | 5, leader still sends |
|---|---|---|---|---|
| 1,000 ms | 1.6 s, 8% | 3.1 s, 58% | 1.5 s, 2.3% | 2.9 s, 44% |
| **500 ms** | 1.0 s, 2.1% | 1.8 s, 6.5% | 1.0 s, 0.2% | 1.7 s, 1.7% |
| 300 ms | 0.8 s, 1.4% | 1.3 s, 2.0% | 0.7 s, 0% | 1.2 s, 0.4% |

Below 500 ms one lost packet could start an election. So stale refusals outside a cut region are rarer but remain possible: the second run above
had some in 3 of its 12 cuts, and so did one cut of nine separate hosts, whose takeovers took 4.5 s.

The shorter timeout costs an election whenever the leader stalls for 0.5 to 1 s, on a slow `fsync` for example. That delays new
broadcasts and takeovers by about a second, and nothing else. PreVote and CheckQuorum were already on.

Rejected without being built:

| Option | Why |
|---|---|
| Proofs without etcd, from a witness in a third region | The survivor must know that its partner cannot take over, so every takeover would need the witness too: a second consensus protocol for each stream. Proofs already continue between seal and swap, by reads of the record |
| A different election timeout for each member, against split votes | A member refuses votes until its own timeout has passed, so the longest one decides |
| Reading the record before the partner's timeout | It gains about 100 ms, and turns every late ping into a read just when the fleet is overloaded |

## Thousands of takeovers at once

The loss of a region at full scale starts 7,000 takeovers on about 140 servers. Each was a read and a swap of its own, and the
new owner read the stream key too. A client now collects requests for 5 ms and sends up to 32 in one transaction. Each swap is a
nested transaction, so one conflict does not fail the others.

Measured with five members, 140 clients of 50 streams and 14 watchers in one process on 6 cores, on tmpfs, alternating:

| | Time for 7,000 reads and swaps | CPU time | Log entries |
|---|---|---|---|
| One request each | 3.52, 3.45, 3.65 s | 20.3, 20.0, 21.1 s | 7,000 |
| Batched | 0.70, 0.73, 0.61 s | 4.0, 4.2, 3.5 s | 449, 443, 409 |

## Leases under overload

At scale 0.5, 505 lease renewals failed within 10 s. No lease starts a failover, but a node without one is no longer chosen as a backup,
a directory node or a target for spill, so an overloaded etcd removed the healthy fleet from every roster.

| Option | Result |
|---|---|
| A lease of 30 s | Dead servers stay candidates, and a jump waits, three times as long |
| Ignore expiries above a share of the fleet | The loss of one region of three is a large share too |
| **Ignore expiries while the node's own renewals are late** | Chosen. It needs no threshold on the fleet, and a node that was cut off keeps its own region's members |

It is tested against a real etcd, but has not been measured in an overload at scale.

## A region's loss and a fleet's start, measured

`BenchmarkRegionLoss` and `BenchmarkFleetStart` run the real clients and ingest services in one process, against one etcd member in another. Both share 8 cores,
without network delay, so the times show CPU work and not a fleet's latency. Each pair of rows was run alternately.

| 15,600 takeovers | Until all directory nodes know, s | etcd's CPU, s | Key reads, thousands |
|---|---|---|---|
| A swap compares and writes both keys of a record | 4.7, 4.2, 5.2 | 8.8, 7.8, 10.0 | 130, 125, 139 |
| **Only the key that has the record** | 4.5, 3.6, 3.5 | 8.4, 6.2, 6.2 | 111, 103, 105 |

I had suspected the read that each waiting stream repeats after 500 ms. In one run, a 1.5 s pause of etcd raised the key reads only from 125,000 to 148,000, because
a stream has one read in flight. Those reads are the viewers' proofs, so they stay.

| 600 nodes start within 5 s | Until all rosters are complete, s | etcd's CPU, s | Messages, thousands |
|---|---|---|---|
| A continuous watch | 11.8, 12.7, 12.4 | 20, 22, 21 | 187, 188, 188 |
| **The watch closes for 0.5 ms for each member after a message** | 9.1, 8.0, 6.5 | 18, 15, 12 | 86, 78, 52 |

1,200 nodes took 28 and 31 s with the pause, and had not finished after 60 s without it. The gain is smaller than I had calculated, and the work is still quadratic:
etcd sends 41, 175 and 860 MB for 300, 600 and 1,200 nodes, because every node lists every other. Only a relay through the directory nodes would make it linear. That
was not built, because a server would then need a directory node to start, or a second path without one.

Decoding a value in one pass instead of two took the 600-node start from 11.7 to 7.4 s in a single pair of runs, but later runs with it took 12 s (the first row above), so
that gain is not established.

The benchmark also found a bug of commit 1924d69. etcd drops a progress request while any watch of the same gRPC stream starts at a future revision. After the watches
had moved to another member of a quiet etcd, directory nodes therefore could not confirm that a stream was offline, and answered 503. The stream watch now has its own gRPC stream.

## What the profiles of both benchmarks showed

I had expected key reads to be etcd's largest cost. In a fleet's start, request handlers took 14% of its CPU time, and the HTTP/2 server about half. For a region's loss I profiled etcd only in the setup phase, with a similar result. If HTTP and gRPC
share a TLS listener, etcd passes gRPC through `net/http`. A second, unused HTTP listener on loopback makes it use gRPC's own transport. In that mode etcd's stop waits
for open watches and handshakes, so the member closes its client connections first, and a handshake has 5 s.

The nodes spent 29% of a fleet's start in `NewRoster`, which grew and sorted slices of whole members, and only 9% in decoding JSON.

Measured as above, with data on tmpfs. The rows of each benchmark were run alternately.

| Benchmark | Build | Time, s | etcd's CPU, s | Sent, MB |
|---|---|---|---|---|
| 600 nodes start within 5 s | Before | 6.3, 6.1, 6.6 | 11.7, 10.1, 11.5 | 175, 168, 176 |
| | gRPC's transport | 6.3, 6.3, 6.1 | 8.7, 8.4, 8.7 | 171, 174, 170 |
| | **And a roster that sorts pointers** | 5.6, 5.7, 5.7 | 7.9, 8.4, 8.4 | 164, 166, 164 |
| 1,200 nodes | Before | 17.5, 19.7, 17.9 | 35.7, 37.7, 38.2 | 812, 816, 826 |
| | **Both** | 11.9, 12.6, 12.5 | 23.7, 24.9, 23.3 | 768, 767, 770 |
| 15,600 takeovers | Before | 3.3, 4.0, 3.5 | 5.0, 6.3, 6.1 | 129, 131, 132 |
| | **Both** | 3.9, 2.7, 3.2 | 4.6, 3.8, 4.7 | 130, 130, 132 |

The takeovers cost etcd a quarter less, but their times overlap, and only one run met the target of 3 s. The time includes detection, with its timeout of 1 s. A start is still quadratic.

The profile also showed `RankMembers`, which hashed both members in every comparison. Each owned stream calls it for four regions after a roster change, under the ingest lock.
With one hash for each member, a ranking of 156 takes 14, 15 and 17 µs instead of 80, 79 and 95 (alternating, on shared cores). The table does not include this change.

Rejected without being built:

| Option | Why |
|---|---|
| One record for each pair of holders, so that a takeover is one swap for each pair | A swap stores the stream's sealed tail and ranges, so the bytes stay proportional to the streams. Nodes of 1924d69 compare only the stream's own key, and would not see such a takeover |
| Reading the retired key only if the active one is absent | The comparison is a read too, and a second request would delay every new broadcast |
| A binary member value, or one key for each member | Nodes of 1924d69 need both JSON keys, and the work stays quadratic |
| Compressed responses | etcd would compress once for each receiver, and its CPU is the limit |
| Watching only the node's own region | Backups, observers and spill need the other regions |
| Watching only the raids of hosted streams | It needs a watch for each replica instead of one for each server |

## A relay for each region

Every node must learn of every other, so the total stays quadratic, but etcd need not send it. Only the last option was built.

| Option | Why it lost |
|---|---|
| Directory nodes relay | Servers that start before them, or beside those of 1924d69, all fall back to etcd |
| A cache in the metadata node | That host still sends everything, and an external etcd has none |
| A leased relay key | A paused relay keeps it for 10 s, and a node needs its lease before its roster |
| **An unleased key for each region. A node that finds it absent, or its holder silent, replaces it by compare-and-swap** | Chosen. It needs no start order, and a wrong replacement costs only reconnections |

The relay keeps the newest event of each key, and a subscriber names its revision. So a node moves between relays and etcd without a new list, and never goes back in time.
Below 100 members nodes watch etcd as before: it costs little there, and a paused relay delays rosters by 5 s.

| Nodes | Sent, MB: d88aed5, one run; with the relay, three | etcd's CPU, s | Time, s |
|---|---|---|---|
| 300 | 41; 5.0 | 6.0; 4.6 to 4.9 | 5.3; 5.1 to 5.3 |
| 600 | 169; 5.7 to 5.8 | 9.6; 5.8 to 7.5 | 5.6; 5.7 to 5.8 |
| 1,200 | 784; 7.2 to 7.5 | 26.3; 8.8 to 10.5 | 13.8; 8.4 to 9.0 |

The benchmark has one region. Each further relay adds one copy of the membership. One lab run with 111 processes killed a region, paused another and then restarted every node,
without an unexcused violation.

## The region-loss benchmark measured its own network

The collector's trace showed gigabytes of allocation during the takeovers. The in-memory network allocated 128 KiB of buffers for each dial to a stopped server before it refused it.
Alternating, on 8 cores:

| 15,600 takeovers | Time, s | etcd's CPU, s |
|---|---|---|
| d88aed5 | 3.7, 3.0, 3.8 | 5.2, 4.0, 4.4 |
| A refused dial allocates no buffers; also the relay and aligned timers | 2.3, 2.5, 3.0 | 3.3, 3.7, 4.8 |
| And ac5e1e4: one list of backup candidates for each owner, and watches that decode only the location | 2.8, 2.5, 2.5 | 4.5, 3.9, 3.8 |

So the gain is probably the benchmark's, and none is established for the product, although the last row's two items had 6% and 18% of the nodes' profile. Later runs took 4.2, 2.0 and 2.0 s.
The 321 nodes need about 16 s of CPU time together, or 50 ms each. etcd's 3 to 6 s are what a real fleet would wait for, divided by the member's cores.

## A slow etcd fed itself

At scale 0.5, 1,500 starts a second fell to about 100 after 15,000 to 22,000 broadcasts, before the first viewer ([scale-runs.md](scale-runs.md)). A start costs etcd
two writes, three or four reads and one event for each directory node, and none of that grows with the streams. What grew was the work that slowness caused:

| Loop | Evidence | Change |
|---|---|---|
| A request that is 400 ms late goes to up to four more members. The limit of 5 a second is per node, so it never binds in a large fleet | 105,000 to 139,000 log entries for at most 60,000 needed writes, in the benchmark below | The delay is twice the recent latency, and the limit is 1 a second |
| A hedge that wins moves the node's watches. A quiet one resumes up to a minute back, and etcd decodes every write since then under its store lock | `syncWatchers` took 7 s of 68 on two members, which had up to 1,000 slow watchers and applied nothing for 2 s at a time | One read shows that the prefix is unchanged, and the watch resumes at the current revision |
| A hedged or retried key request finds its own first key and replaces it. That revocation goes to every node, and keeps all key reads in flight out of the cache | From the code; a million sent messages in the benchmark | A request recognizes its own digest. A directory node writes one revocation for 32 keys, at a rate that falls with the fleet's size. It voids only the reads of those streams |
| A start that takes 500 ms asks for the owner every 100 ms. Each question waits for etcd, so it is hedged to five directory nodes, and then reads etcd itself. A viewer of a stream that is not live does the same | 11% of the servers' CPU time in a saturated lab run | Ingest asks only for what the directory node has in memory. A viewer's confirmation is a second call, with a hedge after 500 ms and no read of etcd |
| Nothing bounds the requests in flight | | Queues with a limit in flight, which take the newest request first and drop those of callers that have left |
| Lab only: over a Unix socket etcd opens a connection for each lease renewal that it forwards to its leader, which costs an emulated round trip | `connect` had 9% of etcd's profile | The lab's proxy reuses connections, as etcd does over TCP |

The embedded member also commits the writes of all its clients in groups. etcd evaluates every comparison of a transaction before its first write, so a request that compares a key
that the group writes waits for the next group. A proxy in each region would do the same for an external etcd, but would be one more failure in each takeover.

My first reproduction was the lab with 103 processes on 8 cores. It saturated those cores at once, and showed only the fourth loop. `BenchmarkBroadcastStarts` runs 249 nodes in one process instead,
against one member on the same 8 cores, and offers 30,000 starts within 2 s. That is about six times what those cores complete. The first row alternated with the next four, which ran side by side.

| Build | Started within 60 s | Time, s | etcd's CPU, s | Log entries, thousands |
|---|---|---|---|---|
| 7d0e157 | 11,735; 17,266; 30,000 | 62, 60, 53 | 177, 178, 148 | 120, 139, 113 |
| **5fffafe** | All | 14.3, 11.4, 11.1 | 24.8, 21.0, 20.3 | 1.8, 1.6, 1.6 |
| Without the group commit | All | 14.5, 11.6, 11.1 | 28.1, 22.7, 21.3 | 16.9, 15.7, 16.1 |
| Without the skip of unchanged revisions | All | 12.3, 11.7, 12.0 | 23.2, 22.1, 22.6 | 1.5, 1.4, 1.4 |
| With the earlier hedges | All | 15.3, 12.7, 13.6 | 31.4, 25.9, 27.3 | 1.8, 1.5, 1.6 |

So none of those three prevents the collapse by itself here, although I had expected most from the watches. The benchmark has no Raft peers, no disk and a short history, which is where the first two should count.
They were not separated on real hosts. There, ad42081 started 60,000 broadcasts on 1,247 nodes at 1,500 a second without a retry, in one run.
Recovery from a million viewers of streams that are not live was not run again.

Left as they are:

| Cost | Why |
|---|---|
| A directory node finishes forwarding an upload whose client has left | Canceling closes the internal connection, and the retry needs the same start |
| Each announced raid and takedown goes to every server | At a few a second that is 10,000 messages a second, calculated |
| A watch of a prefix that has changed still resumes at its old revision | It must not miss a revocation, and after a partition all such watches share one scan |

## Takeovers on separate hosts

In that run a region of 96 servers was cut off. Its 9,395 takeovers ended 1.0 to 3.7 s after the cut, in bursts. Most went through the member in Frankfurt, and the leader was in San Jose.
16 groups of 128 KiB in each commit time allow about the 4,000 a second that the logs show. A swap carried its record twice, once for each of the two keys that it might be under.
It now carries it once, and 32 groups may be in flight (baeda64). At scale 0.5 with all viewers (3738967, one run), the 4,850 takeovers of that cut ended after 2.1 s.
At full scale (b25510f, one run), 8,456 ended after 2.4 s. Both runs had a second wave from 4 to 8 s, of 69 and 233, probably of servers whose hosts the evacuation saturated.

`BenchmarkRegionLoss` cannot show this. On 8 cores its 321 nodes need 19 s of CPU time and etcd 5 s, so it mostly measures the nodes, which have their own machines in a fleet.
Alternating, 7d0e157 took 2.8, 2.9 and 2.6 s and b25510f 3.6, 2.7 and 2.8, so it shows no gain in time. etcd needed 4.6, 4.7 and 4.1 s against 4.2, 3.6 and 3.3.
