# A first upload that got 401 left an empty live broadcast

**Found by** an independent, model-run check of the history, once in seed 43111 at d28f9c4. Joins then got the last segment of the broadcast that had ended before.

**Reproduced** with real processes and a round trip of 160 ms: 60 streams each raced a first upload against a replacement of the key. Of the 23 that got 401, 5 were live 3 s later.

**Cause.** A first upload starts its broadcast with a swap, and is saved afterwards. If the owner learned of the new key in between, it refused the upload and kept the broadcast until its timeout.

**Fix.** The owner then cancels the start: it takes the stream offline, unless that broadcast has a segment. The ID is not recorded as ended, so the publisher can repeat the upload with the new key.
A swap that compares the key was considered and not built, because the key can also change between the swap and the save.

**Cost.** One more swap in that race. The stream is live between the two swaps, and until the timeout if the owner or etcd fails just then, like any broadcast whose first save fails. The key was valid when the upload arrived.

**Tests.** `TestFirstUploadThatGets401LeavesNoLiveBroadcast`, `TestStartOfABroadcastWithASegmentIsNotCanceled`.

## A 401 during the swap

**Found by** an independent, model-run test of that fix: 2 of 11 streams stayed live. If the key changed while the swap was in flight, the 401 preceded the record that showed the start.

**Fix.** The refusal waits for the swap. None of 28 streams then stayed live. The test has two cases with a slow swap. A cancellation without that wait passed two real runs, but failed the test, because it could precede the swap too.

## A 401 in a later attempt

Three repetitions of that test, before its fix, left 15 of 105 streams with a 401 live. Also, only the attempt that had started the broadcast canceled it, and not one after a redirect or an error.

**Fix.** A holder that refuses an upload's key cancels if its record names that upload's broadcast. With both fixes, none of 98 streams stayed live in three runs. The test has two cases with a failed first attempt.

**Regression.** At first each such refusal queued a cancellation. In an independent, model-run test, 70 wrong keys a second at a server without etcd filled the stream's queue, and a valid upload got 503.
A cancellation now enters only an empty queue. `TestCancellationsDoNotFillTheRequestQueue` shows that.

**Cost.** A wrong key reaches a holder only if the receiving node cannot check it. If such a request names the current broadcast's ID before its first segment is saved, it cancels that start, and the next upload repeats it.
