# A recorder exited with 0 although segments had expired unrecorded

**Found by** an independent, model-run test of the recorder. **Fixed.**

**How it showed.** A recorder was killed after segment 4 of 10, and restarted once the window had expired. It exited with 0. So did one that had seen only an empty window, and was then paused across the start of a broadcast.

**Cause.** A process that had never listed a segment took that for proof that none was missing. It also ignored the gap markers of earlier processes.

**Fix.** Status 0 needs evidence for the whole time since the archive's last entry, or since the start of the process in a new archive. Evidence is a listing that continues the last entry, or polls that were never a window apart.
The markers in the recordings that the index names count too.

| Option | Why not |
|---|---|
| Promise only the time since the process's first window | The status would not say whether the archive is whole |
| Store that the last entry ended its broadcast | A whole later broadcast can expire while no recorder runs |
| Store the time of the latest empty poll | A 404 has no time of the cluster, and the clocks of two recorders can differ |

**Cost.** A recorder that restarts on a stream without a window exits with an error, even if nothing was broadcast, because nothing shows that. A marker fails each later run until its recording leaves the index.
That includes the marker of numbers without content in the rendition, once they have left the window.

**Tests.** `TestRecorderFailsIfSegmentsMayHaveExpiredBeforeItsRestart` and `TestRecorderOfANewArchiveFailsOnlyIfSegmentsMayHaveExpired`.

## An archive without entries

A later independent, model-run test killed a recorder that waited for its first broadcast, and restarted it after the window. It exited with 0 with 0 of 5 segments, because it had written no file, and so took the archive for new.

A waiting recorder now writes an index without recordings, with the time of its latest proof that nothing is missing, every 30 s. At first that was a minute, and a further test found false gaps after restarts of 230 s. Without that time, each restart before a first broadcast would fail.
A clock that differs between two recorders moves the limit of 285 s by that difference. Test: `TestRestartedRecorderOfAnArchiveWithoutEntriesFailsOnlyIfSegmentsMayHaveExpired`.

## A first segment without a predecessor

A further independent, model-run test let a broadcast expire unrecorded, restored etcd without a backup or took the stream down, and ran another broadcast. A clip of both, and a restarted recorder without entries, stored only the second and exited with 0.

That broadcast's first segment has `previous_number` 0, which an archive without entries took for proof that nothing precedes it. Now it proves nothing: the number must be 1, the clip's start recent, or the polls never a window apart.
That change alone would fail a clip that waits over 285 s for such a broadcast, so a clip now also counts the time for which it has seen an empty window.

**Cost.** A clip that is requested over 285 s after its start, and begins before such a segment, exits with 1 even if nothing was broadcast.
**What remains.** A clip that is requested sooner cannot see a broadcast that a takedown has removed before its expiry. No fix was tried.
On real processes, a clip of two broadcasts with a takedown between them stored three of six segments and exited with 0. Without the takedown it stored all six.
`TestClipThatLacksATakenDownBroadcastFails` is the expected failure.

Tests: `TestFirstSegmentWithoutAPredecessorProvesNoCompleteness` and `TestClipThatWaitsForItsFirstBroadcastIsComplete`.

## A takedown between a listing and its copy

Another independent, model-run test made a recorder's disk read-only for 10 s, while a broadcast saved four segments and was taken down. The recorder had listed them, but joined the next broadcast without a marker and exited with 0. 03ac1ae5 wrote the marker.

Only a listing whose copy had succeeded ended the evidence of an idle stream. Every listing's numbers now count. Ending that evidence at any failed copy would instead mark a gap before each first segment whose fetch is repeated.
On real processes the recorder now marks `5-100001` and exits with 1.

**What remains.** A broadcast that starts and is taken down between two polls, or while no recorder runs, is never listed. That is the clip's limit above, and the same test showed it for a restarted stream recorder.

Test: `TestRecorderReportsListedSegmentsThatWereTakenDownBeforeTheirCopy`.

That fix was incomplete. The next independent, model-run test got status 0 on the same schedule for a running clip, with or without a later broadcast, and for `--rendition` if the next broadcast lacked the rendition. Each path inferred completeness from its own evidence.
Streams and clips now share one rule: the process keeps the number of each listed segment that it needs until its entry is committed, and fails if any remains at its end. The exception is a new archive's oldest segment that has expired at its first fetch.
On real processes, those four cases now exit with 1 and name the segments 5-8, and with 0 without the takedown.
The rule adds no marker, and its set is only in memory, because the store may be unwritable. So the limit above applies to each process: a restarted one can exit with 0 without segments that only its predecessor listed.

Tests: `TestRecorderFailsIfAndOnlyIfAListedSegmentIsNotCopied` and `TestNewArchiveNeedsNoSegmentThatExpiresInItsFirstPoll`.
