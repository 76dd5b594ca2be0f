# A stream's health omitted silent nodes without saying so

**Found by** an independent, model-run test with a record of requests.

**Symptom.** Across a failed link to the owner's region, `/health` and `bitlark streams` showed no bitrate, no save and no drops for a stream that saved each second and had three drops.

**Cause.** The figures are in the memory of the nodes. The poll ignored each node that did not answer, and `/health` also discarded the unreachable regions.

**Fix.** Each stream's figures have `incomplete` if a region or a live node has not answered, and `bitlark streams` warns of it. The same real case shows both.
A 503 was rejected: one failed region would hide the health of every stream, when operators need it most.

A second independent, model-run test found the same for an owner that saves without its lease, because such nodes are not polled. Its stream is now `incomplete` too.
Polling them was rejected: each dead host would delay every list by 700 ms. So the rejections that only another node without a lease has counted are still omitted without the mark.
A third test found that a later page of the list lost the mark when the lease returned, although it had the first page's figures. The mark now follows the leases at the time of the poll. `bitlark status` did not print it either.

**Cost.** One field, which 074a7c2 ignores. A directory node of that version does not report the silent nodes of its region.

**Tests.** `TestHealthStatesThatANodeHasNotAnswered`, `TestHealthStatesThatTheOwnerHasNoLease`, `TestLaterPageStatesThatTheOwnerHadNoLeaseAtTheFirstPage`, `TestStatusWarnsOfIncompleteFigures`. `TestHealthDoesNotHideTheRejectionsOfANodeWithoutALease` is an expected failure.
