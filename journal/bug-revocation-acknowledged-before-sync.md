# A takedown or a new key was acknowledged before any server had it on disk

**Found by** an independent, model-run test of power failures after admin calls.

**How it showed.** Each sync of three servers was delayed by 700 ms. All nodes were killed right after the responses, etcd lost its data, and an older backup was restored.
All 12 calls were lost: taken-down segments got 200, revoked keys saved, and new keys got 401.

**Cause.** Servers write `takedowns.json` and `replaced-keys.json` on a tick of 500 ms. The call slept for 500 ms, and nothing waited for the write.

**Fix.** After the commit, the directory node sends the revocation to the internal route `POST /revocation/save`. The server applies it in memory, and answers once both files have it.
One answer suffices. The node asks the servers in the stream's rendezvous order, one more every 100 ms, while it also waits for the holders. The route leaves the write to the tick, so it adds no
concurrent writes, and no request blocks on a stalled disk beyond its timeout. The sleep remains, because it lets the watch reach the caches of the other nodes.

**Rejected without a trial.**

| Option | Why not |
|---|---|
| Delay the holders' receipts until their sync | The owner's stalled disk would block the takedown of its stream, and an unused stream has no holder |
| Wait for all eight retaining servers, or for two | One stalled disk would block every call, in the second case in a cluster with two running servers |

**Cost.** A replacement or a takedown applies but gets 503 while servers are registered and none is reachable with a writable disk. With syncs of 700 ms, the calls took 1.5 to 1.9 s instead of 0.6 s.
Without a delay, on loopback and a busy machine, the medians of three alternating runs were:

| Call | Before | After |
|---|---|---|
| First key, 200 calls a run | 33.7 to 34.1 ms | 33.6 to 35.4 ms |
| Replacement, 15 calls a run | 535 to 537 ms | 536 to 538 ms |

**Limits.** A call guarantees one copy outside etcd; the other servers write theirs on their next tick. A server of 074a7c2 lacks the route, and its 404 counts as an answer, so the guarantee starts
when all servers are upgraded. A first key, also the first after a takedown, waits for no disk.

**Test.** `TestRevocationIsAcknowledgedOnceOneServerHasItOnDisk` and `TestSaveOfARevocationPassesAStalledServer`. The original scenario lost 0 of 12 calls, and 0 of 12 with one server's disk emptied as well.
