# The event feed is an outbox in etcd, sequenced into compressed pages

## Problem

A site learned of a start only by polling 60 pages, each of whose first page polls every node. The feed must lose no event, keep each stream's order, and keep a day.
60,000 to 150,000 streams give about 20 events a second, and 3,000 a second when a fleet starts or a region fails. etcd [has collapsed](etcd-access.md#a-slow-etcd-fed-itself) under such bursts.

## Options

Only the last was built. The others were compared by reasoning.

| Option | Why it lost |
|---|---|
| Each directory node derives events from its watch of the records | No write, but etcd keeps 10 minutes of history. A longer outage of the directory nodes, or `bitlark etcd compact`, would lose a whole broadcast. Nodes would also disagree on IDs after a new list |
| The owner sends each event to the directory nodes | It can crash between its swap and its message |
| The record carries its last events | It needs an acknowledgement in the record, which competes with failovers, and every directory node receives each record |
| One leased key for each event | 1.7 million keys in etcd's index in memory, and a read by revision scans all of them |
| A counter in each swap | All swaps of the cluster would conflict |
| A stream of Bitlark's own log | Its window is 5 minutes, and it shares no transaction with the record |
| **An outbox key in the transaction of the change; a sequencer moves up to 1,024 of them to pages of 128** | Chosen |

The record has one new field, the announced broadcast. `SwapStream` compares it with the new state, so `ownership` only adds the reason of a failover, and every path that ends a broadcast has its event.
The field also gives `started_at`. A live record of an earlier release lacks it, and gets its start at its first swap.

Every sequencer deletes a prefix of one order, by revision and key. So two conditions make any number of them safe: the head is unchanged, and the sequencer's oldest entry still exists.
No election is needed. Three directory nodes watch the outbox, and a standby acts once the oldest entry has stayed for 1 or 2 s. A poll of the outbox would have been simpler, but etcd's index keeps deleted keys until a compaction, so each range would visit 10 minutes of them.

A restore deletes the feed, and a cursor has a hash of its generation. Keeping the old pages would hide that events between the copy and the loss are gone.

## Cost

`BenchmarkEventCost`, measured on 6 cores with one member on tmpfs, 240 clients that swap and 9 that watch, for 10 s. The rows at 3,000 a second ran alternately, three times.

| Starts a second | Events | Raft entries | Key writes | etcd's CPU, s | Sent, MB | p99 of a swap, ms | Feed complete after the last swap, s |
|---|---|---|---|---|---|---|---|
| 3,000 | No | 916, 917, 908 | 90,000 | 12.8, 14.0, 14.9 | 225 | 32, 32, 45 | |
| 3,000 | Yes | 916, 913, 917 | 150,400 | 14.7, 13.9, 14.1 | 261 | 38, 33, 40 | 0.20, 0.09, 0.07 |
| 20 | No | 200 | 600 | 2.4 | 1.8 | 22 | |
| 20 | Yes | 224 | 1,185 | 2.4 | 2.2 | 21 | 0.22 |

An event costs one put and one deletion. In a burst the member's group commit hides the sequencer's transactions, and the difference in CPU time is within the noise. A slow etcd does not feed itself here: a sequencer has one transaction in flight, and at most 20 a second.
The benchmark has no Raft peers, no disk and no round trips. A batch needs three round trips, so a sequencer 150 ms from etcd would move about 2,000 events a second (calculated), and the rest waits in the outbox.

`BenchmarkDayOfEvents` passes 1,728,000 events of 150,000 streams through the outbox, with random names and broadcast IDs. After a defragmentation etcd's file has 85 MB, or 49 bytes for each. Ten minutes of history come on top.
On shared cores, a read of 1,000 events took 13 ms, and the check for old pages 23 ms once a minute.

A first attempt used `BenchmarkBroadcastStarts` at 3,000 a second, with etcd on a busy disk. Without any event it had not ended after 100 s on shared cores, and used 14 GB; on 12 quiet cores it ran for 4 minutes. The cause was not traced.
That benchmark and `BenchmarkRegionLoss` now run the feed, but have no figure with it.

## Ends without a request

Each end is a swap, so it has an event, but it can come late. In one run with 8 servers, an abandoned broadcast ended 90 s after its upload, through a failover.
Another lost both holders 15 s after its upload: its `jump` followed 34 s later, and its end at the same 90 s. A jump clears the broadcast but leaves the stream live, so the feed reports a failover and agrees with the list.
Without etcd, or without proof that the holders have stopped, there is no end, and the list says live too.

## Webhooks

One key has the sender and the cursor, and is written once for each page. A cursor for each event or stream would have doubled the writes. The price is that a failover repeats up to a page, and that one refused event holds back the next page.
Skipping it after some attempts would lose it silently, so an alert fires instead.

A webhook without a valid cursor gets `feed.reset` and starts at the end. Starting at the oldest event would send a new receiver 1.7 million outdated events first, and would expire again at once for a receiver that is a day behind.

## Tests

`TestEventFeedMatchesTheHistoryThroughKills` compares the feed and the webhook with the acknowledged calls of 6 publishers, through kills of the sequencer, etcd's leader, all directory nodes and an owner.
`TestConcurrentSequencersKeepEachEventOnceAndInOrder` and `TestLateCopiesOfAllWritesChangeNothing` cover the transactions.
