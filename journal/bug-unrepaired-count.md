# The unrepaired count was 0 with one copy, and positive with two

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A backup lost its disk, no third server ran, and the owner restarted. The status showed no unrepaired segment, and `BitlarkWindowUnrepaired` stayed silent.
In an etcd outage, the alert fired although an interim copy existed.

**Cause.** The count was the window of a holder whose partner had failed. A restarted holder has no role, and nothing told a holder of its interim copy.

**Fix.** Each answer to an offer counts the entries that its sender stores. A server counts the entries that it must offer, less the highest such count of the last 3 s.

**Tests.** `TestOnlyCopyOfARestartedHolderIsUnrepaired` and `TestWindowWithAnInterimCopyIsRepaired`. Both reported cases pass on processes.

**Cost.** Holders that both restart without etcd count their windows for about 17 s, until the first offer is answered. The alert waits for 2 minutes.
