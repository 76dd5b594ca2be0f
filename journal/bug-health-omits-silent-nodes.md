# A stream's health omitted silent nodes without saying so

**Found by** an independent, model-run test with a record of requests.

**Symptom.** Across a failed link to the owner's region, `/health` and `bitlark streams` showed no bitrate, no save and no drops for a stream that saved each second and had three drops.

**Cause.** The figures are in the memory of the nodes. The poll ignored each node that did not answer, and `/health` also discarded the unreachable regions.

**Fix.** Each stream's figures have `incomplete` if a region or a live node has not answered, and `bitlark streams` warns of it. The same real case shows both.
A 503 was rejected: one failed region would hide the health of every stream, when operators need it most.

A second independent, model-run test found the same for an owner that saves without its lease, because such nodes are not polled. Its stream is now `incomplete` too.
Polling them was rejected at first, because a dead host delays every list. So the rejections that only another node without a lease had counted were still omitted without the mark.
A third test found that a later page of the list lost the mark when the lease returned, although it had the first page's figures. The mark now follows the leases at the time of the poll. `bitlark status` did not print it either.

**Cost.** One field, which 074a7c2 ignores. A directory node of that version does not report the silent nodes of its region.

**Tests.** `TestHealthStatesThatANodeHasNotAnswered`, `TestHealthStatesThatTheOwnerHasNoLease`, `TestLaterPageStatesThatTheOwnerHadNoLeaseAtTheFirstPage`, `TestStatusWarnsOfIncompleteFigures`.

## Nodes without a lease

They are now polled too. If one does not answer, the figures are `incomplete`, unless its host refuses the connection: a stopped process has no figures. Measured with real processes, and one rejection at a server that is no holder:

| That server | Before | After |
|---|---|---|
| Is cut off from etcd | 0 rejections, no mark | 1 rejection, also in `bitlark status` |
| Is cut off from all nodes | No mark, 0.01 s | `incomplete`, 0.7 s |
| Is killed | No mark, 0.01 s | The same |
| Is killed, and a whole region is cut off | `incomplete`, 0.01 s | `incomplete`, 1.5 s |

**Cost.** Those delays, which the list and `bitlark status` have too, and the mark last until the node returns or is removed.

**Tests.** `TestHealthDoesNotHideTheRejectionsOfANodeWithoutALease`, `TestHealthIsIncompleteUnlessASilentNodeWithoutALeaseHasStopped`.
