# A restore revived revoked keys after all servers were replaced

**Found by** reading, at d28f9c4: a drain does not hand over `replaced-keys.json`.

**How it showed.** Ten keys were replaced after the backup. Each of three servers in turn got SIGTERM and started with an empty disk. After a loss of etcd and a restore, 5 of 5 revoked keys got 201, and 5 of 5 current keys 401.

**Cause.** A server retained only the replacements that happened while it ran.

**Fix.** A server with a new `data-dir` copies its share of the keys whose order etcd has stored more than once. In the same run, all ten answers were then correct.

**Cost.** Each new server lists all key orders once, in the background. That was not measured with many keys.

**Test.** `TestNewestKeyOutlastsALoss`, "only a later server has the key".

**Open.** A server with an existing `data-dir` copies nothing, also if a restart has interrupted its copy. So the removal of all servers that have a replacement still loses it, unless a new server has started since.
By reading, the copy also omits a key that a restore has stored in a single write. A copy at every start was not tried: a restart of the fleet would list all keys once for each server.
`TestReplacementOutlastsTheServersThatRanDuringIt` is the expected failure.
