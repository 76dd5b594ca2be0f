# Review of the limits and the replaced tests

An independent, model-run review of the changes since 61c0118, by a model that wrote none of them. Rows are numbered as in the README of 61c0118.
It read each proof, the diff of each modified test, and the names of all deleted tests. Of the deleted files it read only selected tests.

## Limits

All named tests exist.

| Limit | Verdict |
|---|---|
| Duplicates in two failure domains | **Proved only for a cloned site.** With seven servers, duplicates of both holders cause a jump while the original voters support the pair. Their votes would prevent it. Now a known issue |
| Repair and its link | **Proved for the bytes and 2.5 round trips,** but stated for four. At a round trip of 2 s the bound is 59.1 s, and 33 segments were missing at 60 s. Now a known issue |
| Silent damage | **Proved for a log that takes 60 s to read.** The scrub is late from 6 s, and the deleted expected failure had 10 s. It is restored |
| Undetected rollback | Holds for keys and windows, if a power failure must heal by itself. **Not for numbers with an external etcd:** nodes could raise the floor. Now a known issue |
| A side that no message reaches | Holds for a side that lacks one server. That five servers of 1,200 suffice follows from the choice of lease groups; the page now says so |
| Every copy of a restriction is lost | Holds. That one server's disk confirms a change is a choice. The page omitted replaced keys |
| 256 broadcast IDs; calls without a version | Hold for today's API, which the page now names as a premise |
| Keys without an order | Holds |
| Target duration | Holds if no save waits for etcd and any duration is accepted. Its test builds the state after the loss, without the loss |
| `EXT-X-ENDLIST` | Holds for new media. That no empty entry serves all players rests on the measured variants |

## The 30 rows that lost data or answered wrongly

"Mutation" means that this review saw the test fail with the fix removed. "Converted" means that the former expected failure passes with its workload.

| Row | State | Test | Check |
|---|---|---|---|
| 1 | Fixed for embedded etcd; **open** for external; keys and windows are a limit | `TestUndetectedRollbackOfEtcdReusesNoNumber` | Read |
| 2 | Fixed | `TestRestoreWaitsForHoldersThatSaveWithoutEtcd` | Read |
| 3 | Fixed for one failure domain; **open** for two; a cloned site is a limit | `TestDuplicateOfAPartitionedHolderGivesNoSecondOwner` | Mutation |
| 5 | Fixed | `TestRestartedBackupWithASlowDiskServesTheSegmentOfATakeoverAlone` | Converted |
| 6 | Fixed | `TestRetainedTakedownRevokesItsKeyWithoutAComparableOrder` | A mutation for each case |
| 7 | Fixed | `TestNoTimeoutEndsARestoreWithoutTheReportOfAServer` | Read; see below |
| 9 | Fixed; the loss of every copy is a limit | `TestReplacementOutlastsTheServersThatRanDuringIt` | Mutation |
| 10 | Fixed | `TestRevokedKeyCannotSaveBehindARejectingFirewall` | Converted |
| 11 | Limit | `TestOnlyItsVersionKeepsACallBehindAProxyFromUndoingALaterOne` | Read |
| 12 | Fixed; the loss of every copy is a limit | `TestRunningServerServesNoMissedTakedownAfterALossOfEtcd` | Read |
| 13 | The false 204 is fixed; serving is a limit | `TestTakedownThatAMajorityMissesIsUnconfirmedAndNamesThem` | Read |
| 14 | The false 204 is fixed. A minority with most of a lease group still serves, **by choice** | `TestOnlyTheSideWithAMajorityOfTheLeaseGroupKeepsALease` | Mutation |
| 15 | Improved; partly a limit, partly **open** | `TestRepairNeedsOnlyItsLinkTimeAndFourRoundTrips` | Mutation |
| 16 | Limit | `TestRepairThatExceedsTheLinkIsAnnouncedAndRefusesNoSave` | Read |
| 17 | Improved; partly a limit, partly **open** | `TestLossOfAPartnerVerifiesTheOnlyCopyAtOnce` | Mutation |
| 18 | **Open** | `TestRestoreKeepsASegmentThatOnlyALostBackupHasDelivered` | Expected failure |
| 19 | Fixed | `TestRepairThatNeedsTheWholeLinkLetsNoFetchExpire` | [The author's figures](refused-fetch-pins.md) |
| 20 | Fixed | `TestRepairOfManyFullWindowsLetsNoFetchExpire` | The same |
| 21 | Limit | `TestForgottenBroadcastIDStartsANewBroadcastAndReusesNoNumber` | Read |
| 22 | Fixed; unnamed runs are refused | `TestFFmpegFileSequences` | Mutation |
| 23 | The same | The same | Read |
| 24 | The same | The same | Mutation |
| 26 | The same | The same | Read |
| 27 | The exchange of sections is fixed; the loss of files is **open** | `TestFFmpegFilesAreSavedOnceInOrderWithTheirSections` | Read; see below |
| 32 | Fixed | `TestSecondRestoreKeepsAKeyThatFollowedATakedownWithoutAnOrder` | Mutation |
| 36 | Fixed | `TestFFmpegFileSequences` | A mutation changed only the response |
| 63 | Fixed | `TestFinalEndOutlastsTheHolders` | Read |
| 64 | Fixed once etcd has the duration; otherwise a limit | `TestTargetDurationOutlastsTheLossOfItsSegmentWithBothHolders` | Read |
| 65 | Fixed | `TestTargetDurationOutlastsAnIncompleteListing` | Converted |
| 66 | Fixed | `TestListedSegmentsStayUntilTheNextSave` | Read |

The test of row 4, `TestDuplicateOfAPartitionedHolderGivesNoSecondOwnerAfterARestore`, passes without the proof that a pair has stopped, so it covers at most the fence.
A mutation of the fence only made that test and the one of row 7 time out, which shows nothing.
`TestDiskFaultIsNamedUntilTheDiskWorksAgain` fails with each of two mutations.

## Deleted tests of behavior that remains

Nine tests of ffmpeg's uploads are ported. They and a tenth show three regressions:

| Test that passed at 61c0118 | Now |
|---|---|
| `TestNamedFastRunsAtSeveralServersAreAllSaved` | **Files are lost without a fault** in 13 of 30 seeds with three servers, and in none with one. A known issue: the owner cannot know of a run that it has not seen |
| `TestNamedRunsWaitForTheFilesOfABlockedServer` | **A file that is blocked for 7 s is lost.** The expected failure for 12 s has that case too |
| `TestLostFilesAreLogged` | A run's lost last files were not reported. Fixed |

`TestWindowOfAProvisionalRecordStaysOnTwoServers` shows a fourth: no window is repaired while a restore waits. That is a known issue too.

No successor was found for the released Go client under faults, ffmpeg's random schedules with faults inside the cluster, a server's write-back far from etcd,
and the listing of a window while a restore waits.

## Changed tests and promises

| Change | Verdict |
|---|---|
| The promise of two copies in 60 s lost its condition "in 55 s", and so any figure | Restored, with a link to the limit |
| A takedown's 6 s | They hold only from its 204, which the promise now says |
| Without etcd, the loss of half of a lease group excuses any 503, where the witnesses excused only window fetches and HLS segments | Weaker; the cost of leases |
| A rising bitrate excuses the refusal of that stream's admitted viewers | A new excuse |
| A restore's 503 has no bound of 315 s | Weaker, by decision |
| `TestRetryWithoutAnyAssignmentGetsNo409AfterAJump` has five servers; two tests of takedowns expect 503 | They follow documented costs |
| `TestRestartedRunKeepsItsFilesAtAnyDistanceFromEtcd` has swaps of 10 s, and saves nothing | A weak expected failure. A passing case has 2.2 s |
| The black-box checker lets media sequence numbers differ from numbers above 1e15 | Justified, and it checks their stability. No planted violation covers that branch |

The adapted reproductions keep their verdicts. Two cover less: the one of a drain after a restore must remove its holders first, and the one of a failing write of the held streams
exhausts inodes, which an append does not need. None was run for this review.
