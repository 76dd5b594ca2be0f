# A recorder stored no later broadcast once its newest recording was moved or deleted

**Found by** an independent, model-run test of the recorder. **Fixed.** 03ac1ae5 did not have it.

**How it showed.** A finished recording was moved to another directory. The running recorder logged one error, stayed alive, and stored 0 of 5 segments of the next broadcast.

**Cause.** An idle recorder [reads its archive again](bug-recorder-omits-segments.md) every 15 s, and that read failed for good if the newest playlist was absent. A restart failed for the same reason.

**Fix.** A recording whose playlist the store reports as absent is closed, and the next one begins after its last known entry. The index has that entry in a `#BITLARK-END:` comment before each recording,
and is written again when a broadcast has ended or the recorder stops. A running recorder also remembers its latest commit. Any other failed read still fails, and a malformed playlist still advises a deletion. A removed clip is recorded again.

| Option | Why not |
|---|---|
| Take the archive for new | It stores a deleted recording again while the window has it, and exits with 0 although a later broadcast may have expired |
| Keep the last entry only in memory | The same after a restart |
| Keep it only for the newest recording | Tried. Once a later recording existed, the removed segments counted as a gap after an earlier one, and were stored again |
| Write the index with each commit | A third write for each segment |

**Result.** On real processes, 5 of 5 segments in a new recording without a gap, in one run with and one without a restart.

**The first fix was incomplete.** It wrote the index only for an offline stream. A second independent, model-run test stopped a recorder during a broadcast, moved its recording of 1-167, and restarted it.
The new recording had 10-171 and `#BITLARK-GAP:2-9`, and the exit status was 1. The last poll now writes the index too: 168-171, no gap and exit status 0, in one run each.
`TestRemovalAfterAStopDuringABroadcastCausesNoDuplicateOrGap` shows both.

**Costs.** One write of the index for each broadcast and each stop. If the recorder crashes during a broadcast, or its last poll fails, and the recording is removed before its restart, the index has an older entry.
The segments after that are then stored again, or marked as a gap. An index of 03ac1ae5 has no such entry, so an archive whose only recording is absent at the first start counts as new.

**Tests.** `TestRecorderContinuesAfterTheRemovalOfItsNewestRecording`, `TestRemovalDuringABroadcastOmitsNoLaterSegment`, `TestGapAfterARemovedRecordingIsReported`, `TestRemovedClipIsRecordedAgain`.
`TestOnlyAMalformedPlaylistAdvisesADeletion` replaces a test that expected the failure for an absent playlist.
