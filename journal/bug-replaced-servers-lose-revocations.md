# A restore revived revoked keys after all servers were replaced

**Found by** reading, at d28f9c4: a drain does not hand over `replaced-keys.json`.

**How it showed.** Ten keys were replaced after the backup. Each of three servers in turn got SIGTERM and started with an empty disk. After a loss of etcd and a restore, 5 of 5 revoked keys got 201, and 5 of 5 current keys 401.

**Cause.** A server retained only the replacements that happened while it ran.

**Fix.** A server with a new `data-dir` copies its share of the keys whose order etcd has stored more than once. In the same run, all ten answers were then correct.

**Cost.** Each new server lists all key orders once, in the background. After a restore, it also reads and stores its share of the first keys from before it. With 15,000 of them, the first save after the next restore took 2.7 s instead of 2.5 s, in one run each.

**Test.** `TestNewestKeyOutlastsALoss`, "only a later server has the key".

**Two gaps of that fix.** An independent, model-run test found both. They are the cases "a server is replaced after a restore" and "a new server restarts before its copy".

| How it showed | Cause | Fix | On real processes |
|---|---|---|---|
| After a restore, the replacement of all servers and a second restore of the same backup, a revoked key got 201 and the current one 401 | A restore stores each order once, so replacements looked like first keys | The copy includes the keys from before the last restore | 401 and 201, in two runs |
| A new server that restarted at once had 0 of 15,000 keys | Only a process without a position copied | `key_copy_pending` in `retained-history.json` lasts until the copy ends | 15,000 keys on both such servers |

**Open.** A server with an existing `data-dir` copies nothing. So the removal of all servers that have a replacement still loses it, unless a new server has started since.
By reading, a crash within 0.5 s of the start or end of the copy can still lose it, because the flag, the position and the keys are in three files. A copy at every start was not tried: a restart of the fleet would list all keys once for each server.
`TestReplacementOutlastsTheServersThatRanDuringIt` is the expected failure.
