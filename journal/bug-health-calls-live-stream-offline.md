# Health called a running broadcast offline

**Found by** independent, model-run checks of the history: `/health` just after a partition in seed 4313, and the stream's status during one in seed 4709.

**Reproduced** with real processes. A directory node was cut off from etcd, and a broadcast started. Both routes said `live: false` in all 68 answers during the cut, and in 8 after it.

**Cause.** Both waited for the node's watch to catch up, and ignored a failure of that wait.

**Fix.** They say that a stream is offline only if etcd has confirmed it, as a join does. Otherwise they answer 503. The same case had only 503 and `live: true`.

**Cost.** During an etcd outage, or where four round trips to etcd take over about 1.5 s, an offline stream has no health or status. `bitlark status` still lists its rejections.
The stream list, `bitlark status` and `live: true` remain the last known state.

**Tests.** `TestHealthCallsAStreamOfflineOnlyIfEtcdConfirmsIt`, `TestAdminCallsAStreamOfflineOnlyIfEtcdConfirmsIt`.
