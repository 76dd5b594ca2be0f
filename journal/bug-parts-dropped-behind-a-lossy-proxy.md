# Parts were dropped now and then behind a lossy proxy

**Found by** two failures of `TestPartsKeepUpBehindAProxyThatKeepsChoosingAPausedNode`, in which half of the requests hang. With the race detector, `03ac1ae5` fails it in 3 of 48 runs.
The seed fixes the sequence of hangs, but the publisher's jitter and the scheduler decide which part gets which.

**Causes.** The first guess was one long series of hangs, which explained 3 of 13 failures. In the others the window had fallen behind:

- All three attempts of a waiting part hang one time in eight. With saves of 300 ms, a part then took 400 ms in the mean, which is its duration, so the backlog was a random walk.
- A part's wait for its predecessor counted as a late answer, which ended the treatment of the route as lossy.
- In a long series, the replaced attempts backed off and their timeout doubled.

| Change, cumulative | Failed runs |
|---|---|
| None | 13 of 320 |
| The wait for a predecessor is no late answer | 6 of 320 |
| Four attempts for a waiting part; no backoff or doubling for a part until a node refuses it | 2 of 640 |

**Cost.** The failed runs had about 1,020 requests for 300 parts instead of 900, of the 1,200 that the test allows. The test is unchanged.

**Still open.** It fails in about 0.3% of the runs. A fifth attempt would approach its limit of requests.
