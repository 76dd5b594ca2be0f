# Faults that were seen and never traced

**Found by** the project's own lab runs, before 074a7c2. **Open; no fix has been tried.**

| Seen | Where it is recorded | State |
|---|---|---|
| A small raid loses a replica while it grows | [`hosting-rule.md`](hosting-rule.md) | Reproduced in the simulator: `raid-regional` at scales 0.005 and 0.01 had one reversal in 3 of 8 runs (seeds 1 to 4). `TestSmallRaidRemovesNoReplicaWhileItGrows` is an expected failure |
| An HLS viewer got 404 after a CPU shortage | [`cpu-queue.md`](cpu-queue.md) | Not run again |
| Drops in dense and random fault runs; failovers of 5 to 7 s | [`fault-runs.md`](fault-runs.md) | Not run again |
| `stale-replica` outside a cut region that had etcd's leader | [`etcd-access.md`](etcd-access.md) | Not run again |
| Takeovers without a failure, at 1,000 streams | [`ingest-throughput.md`](ingest-throughput.md) | Not run again |
| Joins refused beside free capacity, after a cut or a server's return | [`region-evacuation.md`](region-evacuation.md), [`late-reports.md`](late-reports.md) | Not run again |
