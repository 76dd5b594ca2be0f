# The documents contradicted the product

**Found by** an independent, model-run comparison of the documents with each other and with the product, at 074a7c2.

| The documents said | The product did | Fix |
|---|---|---|
| Headers above 16 KiB get 431 | It accepted 20,000 bytes, because `net/http` adds 4 KiB to its limit and may have buffered 4 KiB more | The server measures the parsed request: `TestHeaderLimitIsExact` |
| Headers must arrive within 10 s | It accepted 18 s. `net/http` started its own 10 s when it took over a connection | The first request keeps the deadline of its connection: `TestLateFirstByteDoesNotExtendTheHeaderTimeout` |
| The Go client depends on no other module | It imports `golang.org/x/sys` for a socket call | The document was corrected |
| At `hops=3` a server does not redirect | A planned move did | [The request is served](bug-switch-gives-up-slot.md) |
| The second copy is in another region; an upload continues while its bytes move; a fetch gets 410 after 5 minutes | It uses the same region if no other has a server, ends an upload after 30 s, and keeps a segment for at least 315 s. Other pages said so | The documents were corrected |
| A number has one content across restores; two copies exist within 60 s | A retry around a restore got a second number, and a repair could take longer | [Retries](bug-retry-around-a-restore.md) and [repairs](bug-late-repair-on-full-fleet.md) were fixed. The README lists what remains |
| An etcd outage stops no running broadcast | It stopped after about an hour, or if dead servers spoiled its majority | [Fixed](bug-broadcast-stops-without-etcd.md) for outages of up to a day. Longer ones are a known issue |
| A drain stops no player | It stopped ffmpeg and VLC after 20 s | [It waits until `drain-timeout`](bug-stock-client-limits.md). Their stop at that time is a known issue |
| A rolling restart loses no upload | ffmpeg alone loses the files that it sends to a stopped directory node, and no server can make it repeat them | The manual now names the proxy that this needs |
| An admitted viewer is never refused | It is if a new broadcast declares a bitrate that does not fit | No contradiction: an admission ends with its broadcast |
| Joins harm no admitted viewer | They did on saturated cores | [Partly fixed](bug-cpu-shortage.md); the rest is a known issue |
| A new key revokes the old one | A node without etcd accepted it, and a restore revived it | [Both](bug-revoked-key-saves.md) were [fixed](bug-restore-revives-keys.md) |
| Playlists only move forward; the target duration does not fall; ordering uses no clock | None of these held | [Playlists](bug-hls-playlist-continuity.md), the [target duration](bug-target-duration-falls.md) and [clock steps](bug-clock-step-skips.md) were fixed. The README lists what remains |
| The Go viewer has two attempts in flight | It has three | The changelog says three, and two for the publisher |

Keeping a connection in the state "new" until its headers are complete would have needed no timer. It was rejected, because a stopping node closes such
connections, and so would lose an upload that has just arrived. The cost is one timer for each connection that starts with an upload or a long request.

## At 03ac1ae5

A second independent, model-run comparison found 14 pairs of statements that disagreed. Most had left out a condition that another page stated.

| Subject | What holds |
|---|---|
| A takedown's 204 | Servers stop within 6 s of it. The changelog said that they had stopped |
| Clocks | Numbers derive from the wall clock at a restore and at a cold start of etcd |
| Admitted viewers | None is dropped for a new viewer. A late repair can displace them, because saved data outranks viewers |
| Retries | An upload keeps its number within its window. A later retry gets 409, and an ID that 256 later broadcasts have displaced is a new broadcast |
| What needs etcd | Also a broadcast's end and a drain |
| Waiting for etcd | No save or join of a running broadcast does. A key's first check and the join of an offline stream do |
| The open segment | A restart of both holders abandons it, like their loss |
| Votes | A removal or a restart can replace them, but two reboots do not |
| Renditions | No save waits for another rendition. The ingress and the start of an ffmpeg run do |
| The target duration | It falls only in the case that the fault model names |
| Idle slots | The slot expires after 10 s, and its capacity can stay reserved until its token expires |
| Alerts | The three of the ingress had no advice. `TestMonitoringPageNamesEveryAlert` |
| The simulator's floor | 51 and 156 ms. The 166 ms belonged to an initial window of 32 |
| A key's length | 32 letters. The example had 26 |
