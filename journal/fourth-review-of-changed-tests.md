# Fourth review of changed tests and checkers

An independent, model-run review of seven changes that nobody but their authors had checked. Each was read beside today's code. No lab run was repeated.

| Change | Verdict | Evidence |
|---|---|---|
| 9356fa65: the lab reads only the buffered bytes of a chunked body | Sound | It changes no limit, and a read still waits for a byte, so a silent server is still noticed. Without it, `TestChunkIsReadBeforeTheDataOfTheNext` fails. That it removes the drops of `pause-30s` and `dense` is still not shown |
| 0c60e9e3: a gap of over 10,000 numbers counts as one skipped segment | Sound, by reading | Only totals use the count, and the clauses use the gap itself. The totals omit segments that are really skipped in the same gap as a jump |
| d69c370b: a direct test replaces the flaky one of the false 429 | Sound | Its expected failure has been a plain assertion since a3510254. The deleted test passes 400 of 400 runs on today's code |
| 0eaaf021: a last part is timed from when the previous segment was whole | Looser, and justified | A whole upload cannot start earlier, and the previous segment has its own limit. The rule applies to every segment, not only at a start. `TestPromisesOfParts` has a case on each side of the limit, and fails without the rule |
| 84a3f864: usage may exceed the received bytes | Looser, and justified, by reading | The lower bound is exact, and so is the upper one without a retry. Each retry allows one body, also after a refusal, which has none |
| 09bf4ab7: `TestWipedFormerHolderDoesNotCloseARangeAfterAnotherRestart` waits 10 s longer | As strict | With the comparison of `holderEpoch` removed from the answer to a tail query, all three cases fail |
| 60beadca: the history decides [each 404](bug-lab-misjudged-offline-answers.md) | Stricter for 404, **looser for 410** | Without `validateOfflineAnswers`, six cases fail. See below |

**A gap in the checker.** Before 60beadca, the load generator counted a 410 during a scheduled broadcast as an error, although not as a violation. It now counts a retry.
The history checks a 410 only for an admitted viewer, and no longer for an HLS entry. A scripted 410 for a join, and one for an entry, between two saves of one broadcast gave no violation.
No such answer of the product is known. A check must tell a join from a viewer whose position is in an earlier broadcast, and [was written later](bug-lab-misjudged-offline-answers.md#a-false-410-for-a-join-or-an-hls-entry).

## Two more changes

Another independent, model-run review read these.

| Change | Verdict | Evidence |
|---|---|---|
| b56b0f59: `runRepair` waits 10 simulated minutes instead of 3 | As strict | It only ends a repair that hangs. Each caller compares the duration with its own limit, of 36 to 150 s, so every repair of over 3 minutes still fails. The expected failure needs 199 s |
| bc1c521f: two expected failures of busy cores pass after their model changed | Sound, by reading | No limit or load changed. The model of refused joins is unchanged. That of evacuated viewers calls `RecordResume` after each handshake, as a server does at a connection's first request. It assumes that all of them are resumes, and shows nothing about real cores |

## Deleted tests without a successor

[An earlier review](review-of-limits-and-replaced-tests.md#deleted-tests-of-behavior-that-remains) listed four.

| Subject | Successor |
|---|---|
| A server's write-back far from etcd; the listing of a window while a restore waits | `TestServerFarFromAFencedEtcdReportsAndAnswersMeanwhile` already has both, with the same delays |
| The released Go client under faults | `TestReleasedClientSurvivesFaultsAndShortage` is restored with its faults, and builds the client of 03ac1ae5. A checkout without that commit skips it |
| ffmpeg's random schedules with faults inside the cluster | `TestFFmpegRunsSurviveRandomFaultsInsideTheCluster` is new. `TestFFmpegFilesAreSavedOnceInOrderWithTheirSections` checked only the order |

The new schedules require each undisturbed file, and exactly the true discontinuities. They run on real holders, whose owner crashes in half of them, and also require a file that its successor should await.
They fail if that wait is 0.1 s, or if every file has a discontinuity; the test of the order passes with the latter. Unlike the deleted test, they have 20 seeds instead of 150, only fMP4, and no playlists but the final ones, and do not compare broadcast IDs.

Longer runs found two losses, both in virtual time and both **open**. `TestFileAtAnotherServerIsSavedInTime` is their expected failure.

- **Seed 206.** A file that reaches another server is lost from 1.2 s after its successor, and not from 2 s. That server first waits 0.8 s for a playlist, which has gone to the earlier one. The schedules now require such a file only up to 1 s.
- **Seeds 1357, 2116 and 2585,** the only failures of 3,000 since. A run lacks its section, and its files wait. The next run's section is then answered late, and its files at another server get 400. Seed 2116 has no crash.
  Eight simpler scripts lost nothing. It was [traced later](bug-ffmpeg-waits-for-refused-files.md), and only seed 2585 still fails.
