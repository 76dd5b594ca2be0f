# A starting node refused a leave

**Found by** an independent, model-run [check of the promises](independent-check-of-ingress-and-access.md#each-violation), with seed 7021. The API has only 204.

**Cause.** A node answers 503 until it is ready. 1762f135 exempted only a live viewer whose token names that server, but the viewer of that record had never been there. HLS players were not exempt either.

**Fix.** A starting node holds any other leave for up to 2.1 s, and passes it on if it becomes ready. Otherwise it answers 204, and the slot expires after 10 s. A ready server's notice to the slot's server is unconfirmed too, so 204 has never promised more.

**Test.** `TestStartingNodeConfirmsEveryLeave`. It replaces one that expected 503 for another server's slot.
