# A removed etcd member panicked before its exit

**Found by** one run of `TestEtcdMemberIsReplaced` on a loaded machine: "failed to find local ID in cluster members".

**Cause.** etcd 3.7.4 looks its own member up for each status request, and panics if that was just removed.

**Fix.** An interceptor turns that panic into an error. A check before the call would leave the race. `TestOnlyTheStatusOfARemovedMemberSurvivesAPanic` plants the panic; the race itself was not reproduced again.
