# The numbered violations of 61c0118

Other entries cite these numbers. [Known issues](../docs/known-issues.md) has the bugs that are still open.

| # | Promise | What happens | Cause |
|---|---|---|---|
| 3 | Overload | During a complete partition, a node on one side can admit a new viewer while displaced viewers of the same region are refused on the other | The admission hold that stops new viewers cannot cross it |
| 4 | Freshness | A client that ignores `Bitlark-Body-Timeout` can get a segment late behind a proxy that accepts the whole body | The server sees only the proxy's acknowledgements |
| 5 | Freshness | Observed: a stock client on an inadequate link gets its refusal late by its own timeouts, or after about 10 s of them another body, if it asks stopped nodes after a reset | No running node can prevent it |
| 6 | Freshness | After a reset, a stock client gets another body instead of a refusal from a server that cannot hear the resetting one, or if it has no token and its address is loopback or has changed. Without a token, another viewer with its address and `User-Agent` can get that refusal | Only the announcement identifies its request |
| 9 | Freshness | The Go viewer resumes late if its server, all three standbys and its first entry are silent | It then waits for up to 40 s between two attempts. That is the sign of a shortage of packets, which further connections would prolong |
| 10 | Freshness | A server that is paused between its last check of a deadline and the write, sends that response after the pause, unless the client's timeout has closed the connection | No system call makes the two atomic |
| 11 | Freshness, overload | On a link within 10% of the bitrate, the newest segment of a backlog can be slightly late or be refused, if no further save follows it | After the owed segments it needs the whole 6 s, and no measurement is exact |
| 13 | Order, freshness, overload, isolation, saved | Observed with all nodes on shared cores that were 60 to 90% busy: the loss of a region makes some viewers late. After a restart of the whole cluster, most return later than the excused 10 s and skip segments, a few are dropped, and some saves are slow. On saturated cores the return takes up to a minute, and a full cluster can then become overloaded again. A queued handshake can delay headers beyond 2.5 s. While the network lacks capacity for packets, viewers are late or dropped, uploads are lost and fetches are unanswered; behind a deep queue that lasts about 40 s longer | All clients need TLS handshakes at once, even for a refusal, and those get only spare CPU time. In a packet shortage, each viewer dials three nodes before it has a sign of congestion |
| 15 | Isolation, overload | Observed in one run, 3 to 4 s after a server with 3,200 viewers was killed: 2 uploads of untouched streams took 2.3 s, and 9 viewers of running servers timed out | Probably the simultaneous handshakes of the resumes saturated the 12 cores that nodes and viewers shared. One run on 28 had none |
| 16 | Freshness | Observed under overlapping faults: a resume takes a little over 4 s. Once, a slow link got a segment after 6.3 s | After the timeout of 2.9 s a resume follows up to three redirects, and waits up to 0.6 s for a replica. The late segment is not traced; a busy server's extended deadline permits one |
| 17 | Freshness | Observed when a whole region is paused at peak load: one of 37,500 viewers resumed late after a redirect. More are late if the neighbors' hosts are saturated | A distant standby redirected it, as in violation 16 |
| 19 | Order, freshness, overload, isolation | Observed in invalid lab runs: if an overload also saturates the cores that nodes and viewers share, admitted viewers are late or dropped, and uploads take over 2 s. A cut that made all streams stale did the same on three cores, and not on six | Not separated from the load generator's own stalls. With spare cores the same workload has no violation |
| 21 | Freshness | At 40 kbit/s, the Go viewer's refusal can miss the 6 s if its lost body was not reset early: the link was faster before, or in about 2% of the observed cases | The body's deadline leaves 1 s, and a new connection takes up to 1.5 s on that link |
| 23 | Order, freshness, overload, isolation | Observed with 3 million viewers: when a region was cut off, 0.16% of the viewers timed out at running servers, 496 skipped a segment, and 377 saves were slow. With 1.5 million, 96 viewers timed out without a fault | The evacuation saturated the slowest hosts. The 96 are not traced |
| 24 | Freshness | Observed once: a stock viewer that is redirected just before its whole region pauses has no response for 8 s | It waits for its own timeout at each paused node |
| 26 | One content | Streams reuse numbers if etcd returns from an old copy without a restore, while every node that has seen its later state is paused, cut off or wiped | The others see the same after a power failure |
| 27 | Isolation | A running broadcast saves nothing in an etcd outage that begins between the seal and the swap of a takeover, or that outlasts its reserved numbers | Only etcd can start an epoch or reserve numbers |
| 28 | Freshness | A server whose machine resumes with unchanged clocks can give an outdated answer to a poll, or to a resume whose token is from before the pause | Nothing shows it the pause |
| 32 | Order, isolation | With ffmpeg alone and no run name or a reused one, a file can be lost, or be saved in another run or with its `init.mp4`. With any name, a first file that is over 210 s late can be saved as the newest segment | Only timing and counters tell such runs apart |
| 33 | Freshness | A stock viewer on an inadequate link can get a late reset if its server restarts just after its first body | No measurement of its link survives |
| 34 | Overload | A viewer on an adequate link gets `slow-link` for a large segment that is 2.6 s old, if it has had only small segments, and has lost packets during the last two | A slow link gives the same measurements |
| 35 | Isolation | A publisher with one URL, such as ffmpeg, loses every segment while that node and the servers of its region are cut off from both holders. Each upload gets 503 after 6 s | A server forwards an upload only to the owner |
| 36 | Saved, one content | Holders that are cut off with a quorum of their voters keep saving after a restore on the other side. After 315 s that side answers 410 for their new segments, and can give a retry a second number | It takes them for stopped, and no message tells them of the restore. Any fix breaks another promise |
| 37 | Saved | A repair exceeds 60 s if its window needs much of the link, and the path is long or new segments share the link. Measured: 60.0 s for a window of 44 s at a round trip of 600 ms, and for one of 54 s, 63 s at 300 ms and 59 to 60.4 s at 170 ms. Without delay, a window of 53 to 55 s was late in 2 of 4 runs beside copies for 14% of the link | The takeover, new connections and TCP's slow start precede the full rate. Copies of new segments precede the repair |
| 38 | Saved | A fetch near the end of the window can get 503 until its segment expires, while a repair and the copies need nearly the whole link. Measured with 24 live streams: 12 to 24 of about 236 fetches if the windows need 47 s of the link, and none at 43 s | The second copy outranks fetches, and the source overestimates the repair of many streams |
| 39 | Isolation | ffmpeg's first files can get 503 without a fault, from a round trip of about 400 ms to etcd's leader | The start of a run needs several calls to etcd within the 15 s of a file |
| 40 | Saved, one content, freshness | A stream has two owners if a replacement takes the `id` of a running, cut-off holder, together with its `peer-address` or a copy of its disk | That looks like a restart, which proves the end of the old process |
| 41 | Saved | A damaged copy that nobody reads is replaced after more than 60 s if the server's log takes over 6 s to read | The scrub takes at most a tenth of the time |
| 42 | Saved | A delivered segment that is not yet acknowledged gets 503 if its owner crashes just then, and both the backup's disk and etcd's data are lost | The owner cannot tell that no lost epoch has given the number other bytes |
| 43 | Isolation | While etcd is fenced, a broadcast whose holder restarts saves nothing until the restore | That holder needs a new epoch |
| 44 | Overload | On a full cluster, new viewers can take the slots of admitted ones that no running server has served for over 10 s. After a restart, they can also take those of viewers that reach no server in its first 6 s, or whose server has lost its disk | The reserve covers only current slots, is on disk, and ends without resumes |
| 45 | Saved | A segment that a takeover has just acknowledged can get 503, and its retry a second number, if the new backup crashes before its next write completes, and both the owner's disk and etcd's data are lost | The acknowledgement waits until the backup has entered the epoch, but not for the sync of its receipt |
| 46 | Isolation | A restore ends a running owner's broadcast if its backup has lost its disk during the fence | The owner cannot tell whether that backup has delivered its pending segment |
