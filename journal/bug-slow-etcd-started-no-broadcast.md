# No broadcast started if each call to etcd took over 3 s

**Found by** a model-run review of the fault model. **Cause:** an owner gave each read and swap of a record 3 s, and then began the same call again.

**Fix.** A swap gets 10 s. Both get five times the mean latency of the node's successful calls if that is longer, up to 30 s. Lease renewals keep that mean current.

A fixed 10 s for reads was not built. A failed read tells a recovery that its own server may be partitioned, and that must not come later in an outage.

**Measured** with real processes, an ffmpeg run of 28 fMP4 files, and a proxy that delays etcd, one run each:

| Round trip | Saved while etcd was slow, before | Now |
|---|---|---|
| 3.5 s | 0 | 28, and 28 of each of two variants |
| 4.5 s | Not run | 28 |

**Tests.** `TestRunKeepsItsFilesIfTheSwapsOfItsOwnerAreSlow` and `TestRunKeepsItsFilesIfEveryCallToEtcdIsSlow`.

**Cost.** A swap that no member answers is repeated after 10 s instead of 3 s. Within that time it goes to the other members as before.
