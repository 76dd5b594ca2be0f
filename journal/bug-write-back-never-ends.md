# After a restore, a server far from etcd's leader never started its ingest

**Found by** an independent, model-run test of the restore with a round trip of 250 ms between regions. It was a regression since 074a7c2.

**How it showed.** Four of six servers logged a timeout of their write-back every 3.5 s, answered no peer and reported healthy. All six broadcasts stopped.

**Cause.** One timeout of 3 s covered about seven requests to etcd, each of two or three round trips. A repetition started from the beginning, and the server's ingest waited for the end.

**Fix.** Only each request has a timeout. The server answers its peers once its records are written, and reads records once the rest is. That rest takes fewer requests in sequence, and keeps its progress.

It also sent a conditional write for every other server, which grew with the square of the fleet. It now reads which servers etcd knows, and writes the others. Ninety clients with a list of 1,200 servers, against one
member in the same process on three cores, two runs each:

| Retained ends of broadcasts for each server | Before, s | After, s |
|---|---|---|
| None | 4.5 to 7.0 in the four runs of both rows | 0.24, 0.26 |
| 1,024, the limit | The same range | 3.0, 2.8 |

So 1,200 servers would have needed over a minute there, with 38,000 transactions in flight and a timeout of 3 s, and now need 3 to 40 s. That is calculated; no run had 1,200 clients. No request comes near etcd's limits of size.

**Other timeouts over several requests.** I read each one that was added since 074a7c2, and timed the admin calls in four regions at 250 ms, one of them without a member. All succeeded within their 5 s: raids in up to 3.0 s, a key in 3.8 s,
a takedown in 4.0 s, a drain in 4.1 s and a removal in 1.7 s. Through a distant follower, [some did not](bug-timeouts-far-from-etcd.md). The drain now reads the other servers in one request. A starting etcd member had 2 s for up to nine round trips with another, and now has 5 s more once that has answered.

**Cost.** At 250 ms the broadcasts resume 8 to 14 s after the restore, against 8 to 11 s at 074a7c2, in one run each. In four regions at 150 ms they took 5 to 11 s.

**Tests.** `TestServerFarFromEtcdFinishesItsWriteBackAndRunsMeanwhile`, `TestWriteBackRepeatsNoServerThatTheRestoreKnows`.
