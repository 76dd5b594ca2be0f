# The Go viewer can resume late (partly open)

**Found by** reading the retry policy and by fault runs. The promise is another server's answer within 4 s of the last byte. Resume times are from virtual time.

| The server fails | Before | Change | Now |
|---|---|---|---|
| After a 102 | 5.8 s | The server repeats its 102 every 2.1 s, and the viewer keeps its ordinary timeout | In time |
| After two late responses | 5.8 s, up to 11.6 s | Late responses no longer double the timeout | In time |
| With all three standbys | 55 s | The last standby's timeout starts no backoff, so one entry is asked at once | In time |
| And the first entry | | None kept; see below | Late by the backoff of 10 to 40 s for each further attempt |
| And two distant standbys redirect | 4.13 s | None kept | 4.13 s |

Three earlier attempts had only removed a wait, and were dropped because tests of that wait failed. None had been measured. The waits were brakes for a [shortage of packets](packet-shortage.md), so these
were: `scripts/packet-shortage.sh` with a deep queue, 60% of the packets for 6 s and 110% afterwards, at scale 0.002 on three cores.

| Viewer | Deliveries recover after | Timeouts of viewers |
|---|---|---|
| Unchanged, two runs | 36, 38 s | 63,000, 63,000 |
| No doubling, one run | 36 s | 73,000 |
| **And the first entry at once**, two runs | 40, 41 s | 82,000, 80,000 |
| And one pass over all entries, 2 to 4 s apart, while no connection has broken, two runs | Not in 64 s | 142,000, 142,000 |

**Cost.** About 3 s more for that recovery, and twice as many 102s. Toward a server of 074a7c2 that lacks CPU time, the viewer dials after 2.9 s. The effect on a CPU shortage was not measured.

## Open

- **More silent nodes.** The last row is the attempt. The viewer cannot tell silent nodes from a congested path, on which those dials keep the cluster down. It has no 503 to give.
- **Redirects.** 2.9 s of silence, three handshakes and 0.6 s for a replica exceed 4 s. The first standby cannot know that its target will be full. A viewer that sends `hops=3` after the first redirect of a resume was built. In virtual time it
  had a refusal after 3.41 s, which meets the bound, but its segment after 5.52 s instead of 4.13 s, and a server with room existed. It was not kept.

## An attempt for paused nodes

A paused node's kernel completes the TCP handshake at once, and a deep queue does not. So the viewer asked each candidate once without a backoff, while its poll was open, had had no 102, and each
TCP handshake took under 0.36 s. The case "with a silent entry too" then passed. At scale 0.002 on three cores:

| | Unchanged | Attempt |
|---|---|---|
| Recovery from the packet shortage above, one run | 39 s | 41 s |
| Timeouts of viewers in it | 81,692 | 82,098 |
| New connections for each viewer in the CPU shortage of `raid-after-shortage`, two runs | 2.5, 2.4 | 4.1, 3.5 |
| Deliveries during it | 15, 24% | 21, 11% |
| Recovery of deliveries after it | At once | At once |

It is not adopted yet: it was not run with paused processes, where the pass could replace the handshakes that busy standbys are about to complete. It does not help if the nodes are unreachable.

## A refusal on a link that collapses: open

The body's deadline leaves 1 s, and a new connection takes up to 1.5 s at 40 kbit/s, so a Go viewer whose link had been fast gets its refusal after 6.7 s in the test. Commit c8b80cd gave such viewers the
early reset too, which met the bound if the link collapsed before the body. It was undone: an independent, model-run test dipped a link of 60 Mbit/s to 1 Mbit/s for 2.3 s, and the viewer got 9 of 15 segments, two resets and two refusals.
Until it ends, a dip is the same as a collapse, and refusing both drops a viewer whose body would be in time (`TestMeasuringViewerKeepsItsBodyThroughADipOfItsLink`). After a collapse late in a body, no refusal can arrive in time at all.

**Tests.** `TestViewerResumesInTimeAfterAnyFailureOfItsServer` and `TestMeasuringViewerWhoseLinkCollapsesIsRefusedInTime`, with expected failures for the open cases, and `TestSaturatedServerRepeatsIts102WithinTheViewersTimeout`.

## The original 6 s across a server's failure: open

Since 074a7c2 the 6 s need a link of twice the bitrate. In `TestViewerOnAnAdequateLinkStaysFreshAcrossAPauseOfItsServer`, an expected failure, a body of 1.8 s stops before its last byte, and the segment arrives after 6.43 s.
The viewer would have to ask elsewhere before its timeout. Earlier releases did, and [opened 71,000 connections for 7,600 viewers](corrected-promises.md) in one CPU shortage. No new attempt was made.

## A slow link's segment after 6.3 s: open

[One lab run](delivery-rules.md) had a body that began at an age of 2.3 s and took 4 s. In virtual time, an idle server reset all eight such polls and resumes at 5 s. Four joins completed at 6.32 s, which a first body may.
A busy server extends the deadline for a link that it last measured as adequate: `TestBusyServerCompletesNoLateBodyOnALinkThatHasSlowed` is an expected failure on that choice. Whether the lab's case was either of these is unknown. No fix was tried.
