# A test of parts behind a lossy proxy fails now and then

**Found by** a repeated run of the client's tests. `TestPartsKeepUpBehindAProxyThatKeepsChoosingAPausedNode` dropped one to four parts in 1 of 40 runs, and in 1 of 40 at `03ac1ae5`.

**Cause, by reading.** Half of the requests hang. The seed fixes their sequence, but the publisher's jitter and the scheduler decide which part gets which. So each run draws 12,000 new series of hangs,
and a long one outlasts the backlog once the eight attempts are in flight and their replacements back off.

**Not fixed.** More attempts would also load a slow cluster. A draw for each part and attempt would make the test repeatable, but would only hide the drop.
