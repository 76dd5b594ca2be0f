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

## Second review: the limits that were added later

Another independent, model-run review, of each change to the fault model since the first. Its figures are from virtual time, one run each.

| Limit | Verdict |
|---|---|
| A late ffmpeg file | Holds for over 2 s after its successor, with promises 3 and 6 as premises. **The code itself exceeds promise 6,** which is now a known issue |
| One voter | **Proved only if the voter is on the duplicates' side.** The other case became a known issue, and [is fixed](duplicates-and-a-single-voter.md) |
| Unchecked sections | **Not proved for wrong keys.** Now a known issue |
| A late file of another variant | Holds: every rule errs for one of the two senders. That a skip of up to four files is accepted is a choice |
| Two processes with one run name | Holds. A request also has a source address, but two processes can share that |
| Separate audio | Holds |
| A rise in bitrate | Holds for the sum of the links. Its test has one server, so it covers refusals and no redirect. Promise 5 does not name this exception |
| Abandoned as its holders fail | Holds, and its test runs both executions |
| An external etcd that starts within 2 s of an election; a write in flight across a rollback | Stated as assumptions, **without a proof or a test.** Both follow from the chosen detector |

**A late file.** The proof omits a design that leaves a number free for file n. A viewer has then passed that number when it becomes owed, which `order/skipped` forbids, so the conclusion stands.
The bound of 2 s is that of promise 6, but the successor of a lost file took 2.8 s at another server than the earlier file. At the same server it met the bound. By reading, it can wait 13 s for a blocked file.
If the promise excused those waits instead, the limit would hold only for some delay, and 2 s would be a choice.
[The entry on very late named files](bug-ffmpeg-late-named-file.md) describes deleted heuristics, and supports no current limit.

**One voter.** With the voter beside etcd and the duplicates, both sides must continue, so that case is a limit. But the code never asks a single voter.
With three servers that all lose etcd, two duplicates took the stream over while the pair and its voter ran, and a holder issued a false freshness proof.
A design avoids that: two new machines wait for the voter or its removal, as they do in a larger cluster. With that one condition changed in `mayHoldersBeDuplicates`, the run had no violation.
That change was not kept. By reading it blocks every reboot of both holders, because one voter cannot form the quorum of two; a fix must count that single vote, and pass the schedules.
The proof also assumes that the voter has a failure domain of its own. If all other servers share a holder's domain, a single voter is a choice.

**Unchecked sections.** The proof assumes that only etcd can check a key. Bitlark issues every key, so it could sign them, or copy all digests to each server as it does the key table.
Then only valid keys would take that memory, and their new broadcasts need etcd anyway.

**Changed test.** `TestSectionIsRefusedOnlyOnceUnverifiedSectionsFillTheirMemory` became the expected failure `TestSectionsWithWrongKeysDoNotDisplaceAValidSection`, with the same two cases.
