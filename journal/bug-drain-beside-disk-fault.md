# A drain beside a full disk stopped every broadcast

**Found by** an independent, model-run test of the operator's tools. One of three servers had the state `disk-fault`. The drain of another was accepted, and no upload was saved afterwards.

**Causes.** A member's record had no disk state, so the drain counted that server. And the server accepted epochs whenever its write backoff had ended, although its test writes kept failing.

**Fix.** A server publishes its disk fault. `Member.CanHoldStreams` decides which servers a drain counts, and SIGTERM does not wait for one with the fault. A server whose latest test write has failed accepts no epoch,
so a drain that has begun keeps its streams. Placement uses that refusal and not the record, which can be outdated.

**Cost.** The record keeps the fault for 5 s after its end, so that an unsteady disk does not keep changing the roster. A drain can be refused for that long.

**Tests.** `TestDrainDoesNotCountAServerWithADiskFault`, `TestDrainHandsNoStreamToAServerWhoseProbeFails`.
