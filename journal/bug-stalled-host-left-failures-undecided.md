# One stalled host made a run with faults invalid

**Found by** an independent, model-run test of the lab: the full-size run had 492 undecided failures.

**Cause.** Before a fault, exactly one host asked for each stream's placement. A host that stalled in those seconds lost its share, and an answer from
after the fault's start is no evidence. Of 355 hosts, hosts 217 and 21 had 322 of the 352 older streams that the partition's snapshot lacked; each share had 169.
Host 217 had the largest schedule lag, and host 21 the most stolen time. At least 486 of the failures belonged to the shares of eight hosts.

**Fix.** Two hosts, half the list apart, ask for each stream, and the merge prefers the answer with more sources. None of those eight hosts is the partner of another.
The excuses are unchanged, and a stream that both hosts miss stays undecided.

An earlier request from the same host was rejected: the stalls lasted up to 17 s, and a replica that an old answer lacks would be excused.

**Tests.** `TestSnapshotIsCompleteWithoutAnyOneHost`, `TestMergedSnapshotKeepsThePlacementWithSources`. The full-size run was not repeated.

**Cost.** On several hosts, twice the admin requests before each fault: about 12,000 a second for 10 s at full size. Their effect was not measured.
