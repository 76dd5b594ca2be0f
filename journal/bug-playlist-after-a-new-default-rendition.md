# A playlist fails when its rendition becomes the default one after a restart

**Found by** a repetition of an [independent, model-run test](independent-check-of-0.8.0.md#the-second-checker), seed 9111, with a5c38dce. One of 8,330 checked playlists lacked the last segment of its predecessor.

**Steps,** on real processes:

1. A broadcast has the default rendition `high`, and `low`. Only `low` has its last number.
2. Both holders restart, and the broadcast ends.
3. The next broadcast makes `low` the default one, and has a segment only in `high`.

A playlist of `low` then ended one segment earlier, or got 503 `stale-replica`, in all 6 runs of a script. The refusals lasted as long as `low` had no new segment, which was over 18 s in one run.
It stayed whole for the 2 s that were observed without the restart, without the change of the default, and with the change from `low` to `high`.

Another independent, model-run test found a second trigger: the next broadcast lacks `low`, and has saved only a part. The playlist's last number fell from 6 to 4 in a script,
and from 100107 to 100090 in random load. The release 03ac1ae5 does the same. It stays whole if the default rendition does not lag.

**Cause,** by reading, of the missing segment: the session moves to the default replica. That has the segments of `high`, without a gap for the number that the restart has abandoned, and only the numbers that it has are read in `low`.
The cause of the refusals is not traced. No fix was tried. One needs the default replica to know the newest number of every earlier rendition, which its proofs lack.

**Test.** `TestPlaylistOutlastsANewDefaultRendition` is an expected failure, with a case for each trigger.
