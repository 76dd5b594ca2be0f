# Tests of the ingress and the example site failed on busy cores

**Found by** repeated runs of 101 end-to-end tests with the race detector, with about 5 to 15 tests at once on 4 cores. Some runs added delays of up to 2.5 s
between a test's steps, or paused each node for up to 250 ms at a time. In all three cases the test was wrong, and the product is unchanged.

| Failure | Cause | Provoked by | Fix |
|---|---|---|---|
| "first segment has 7616 audio samples", in four tests of the ingress | An opening of about 1 s shortens the first segment to 1 s, by design | A delay of 1 s in `openBroadcast` | Audio for half of that segment, as before for 2 s |
| `TestExampleSiteListsStreamsAndShowsGoLiveNotices` showed a further notice | The start of an earlier stream reached the feed after the page had subscribed | A delay of 3 s in the sequencer | The site starts once the feed has those starts |
| `TestEncodersSupplyRenditions` ended at a 503 of `bitlark streams` | A stream that is not live gets 503 unless etcd confirms that state within 1.6 s | A timeout of that wait | The test repeats only that answer |

Each test failed with its provocation before the change, and passed after it.

**Wrong guesses.** These tests passed their provocations:

- The four tests of usage, with the end of a minute 0 to 9 s after the cluster's start: 48 runs.
- `TestUnusedFirstKeyOutlastsARestoreOfAnEarlierBackup`, with a late restore.
- `TestServerWithAnExpiredCertificateGetsNoJoins`, with a certificate that expires before the server's start.

**Still open.** No limit was changed for these.

- `TestRollingRestartInBatchesKeepsThePromises` requires each save within 2 s. Its second batch takes about 2 s of CPU time at once with the race detector.
  The longest save took 0.5 to 1.2 s with 4 cores (8 runs), 0.3 to 0.9 s with 2 (6 runs), and 0.7 to 2.8 s with 1.3 (9 runs, two above the limit).
- The ffmpeg variants of `TestEncodersSupplyRenditions` lost a file or the broadcast's end in two runs whose nodes waited for seconds. In one,
  a file with `-http_persistent 1` was rejected as "a second variant". [Two product bugs](bug-ffmpeg-persistent-connections-lose-files.md) have these symptoms. One needs a delay of only 0.8 s.
- `TestSpilledViewersReturnOnce` takes the first spill for a full region. Once, with pauses of 250 ms, the next viewer still found a slot there.
  That did not recur in 30 runs on busy cores and 25 with pauses of 150 ms.
