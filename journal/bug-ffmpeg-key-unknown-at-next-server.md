# Without etcd, an ffmpeg run stopped when its forwarding server failed

**Found by** an independent, model-run test of operations, with real ffmpeg.

**How it showed.** The owner was in another region than the encoder, etcd was down, and the server that forwarded the files crashed. It was no holder. No segment was saved in 30 s. After a pause of 5 s, two files were lost.

**Cause.** The next server had not cached the key, and asked only etcd. The HTTP API leaves such a key to the owner, but ffmpeg's files need state at the server before that, which an unverified key must not create.

| Option, by reasoning | Result |
|---|---|
| The directory node prefers the distant owner | Does not help behind a proxy, and loses the local server that detects a failed owner |
| Cache the owner's answer | No revocation would reach that cache while etcd is unreachable from this server |
| **Ask the owner for each check** | Chosen. It is a field of `DescribeStream`, and only a confirmation counts |

The owner is asked once etcd has failed or taken 250 ms, and at once after its first confirmation. A write of the run's record still needs etcd's own answer.

**Result.** The same crash: 15 segments in 30 s, none lost. The pause lost none either. One run each.

**Cost.** In that state, two round trips to the owner for each file and playlist. A key that etcd cannot check in 250 ms, also a wrong one, causes a lookup and up to two calls for each check.

**Tests.** `TestRunContinuesWithoutEtcdAtAServerThatLacksItsKey`, `TestOwnerConfirmsOnlyTheCurrentKey`.
