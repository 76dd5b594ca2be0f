# Four leads on placement and delivery at 61c0118

**Found by** model-run tests, whose scripts were not kept. Each reproduction is therefore a new one with the same symptom. Figures are in virtual time, unless they say otherwise.

## Entry lists with one region: fixed

24 of 720 lists of a full fleet named one region. Other regions' servers come from summaries, which had only servers with free capacity. A list *for* a full region omitted even that region, if a node elsewhere built it.

A summary now ends with its full servers, with empty budgets and within its 256 entries. The receiver uses them only for entry lists, so spills and evacuations are unchanged.
A fallback to the roster was rejected, because it would also name silent and degraded servers. `TestFullServersStayInTheEntryList` had expected the list with one region, and now expects both.

## Four or five replicas for eight joins: intended

An entry server with move credits [serves first and moves afterwards](hosting-rule.md#serve-first-move-afterwards), and each server of an idle region has the credit for one replica.
Eight joins, 0.8 s apart at six servers in turn, make six replicas, and one with `MoveCopyShare` 0. Each extra replica spares a redirect, and one replica remains after two `ShrinkDelay`s.
`TestSurplusReplicasOfSparseJoinsComeFromMoveCreditsAndArePacked` asserts that. Nothing was changed.

## A slow reader got late segments: fixed

We first suspected the server's rule for links within 10% of the bitrate. That was wrong: with a true measurement it skips in time.
The Go viewer times a body from the end of its first read. On a fast link that read can take the whole body, so a transport that then delays the read reported no transfer time.

| Read size, for a body of 150,000 bytes at 95% of the bitrate | Highest age before | After |
|---|---|---|
| 4,096 | 4.55 s | 4.60 s |
| 65,536 | 4.55 s | 4.53 s |
| 112,500 | 5.51 s | 4.60 s |
| 150,000 | 6.69 s | 4.59 s |

Those are single runs of 130 s in real time, with a delay that ignores cancellation. With one that obeys it, no segment was late, but abandoned bodies left 45 deliveries instead of 62 at 70% of the bitrate.
The first read now takes at most half of the body. An application that is slow *between* calls of `ReceiveSegment` is unchanged: the promises do not charge that time.

That fix was incomplete. An independent, model-run test still got segments after 6.06 to 6.25 s at 95% of the bitrate. Its program was not kept, so the cause is that of our own reproduction.
A limiter can also wait *before* a read, for the bytes of the previous one. The first read returns the rest of the transport's 4 KiB buffer and the second all other bytes, so the viewer reported 58 ms for a body of 2.9 s.
In a `net.Conn`, the wait then precedes the next headers, which also shifts the body's timeout. Every read now takes at most an eighth of the body, or 4 KiB if that is more, but never over half.

| A `net.Conn` that waits before each read; real processes, one run of 116 s each | Highest age before | Over 6 s | After |
|---|---|---|---|
| 1.5 MB at 95% | 6.68 s | 7 of 56 | 4.85 s |
| 1.5 MB at 85% | 6.92 s | 11 of 50 | 4.81 s |
| 150 kB at 95% | 6.78 s | 7 of 57 | 4.53 s |

**Wrong guess:** that a limiter around the response's body would show it. The body's timeout kept that at 4.92 s. **Cost:** at least eight reads of a body instead of two.
**Test:** `TestGoViewerMeasuresATransportThatWaitsBeforeEachRead`.

## Late HLS segments for 50 s after a pause of the owner: open

A player asks for every segment of a backlog, and its reservation carries only the bitrate. It keeps its lag until it gets spare capacity, and the repair after a takeover has the first claim on that.

One server with a link of 100 bitrates; cells are the time from the stall's end to the last segment that is over 6 s old, without and with 48 s of repair traffic:

| Players | Stall of 6 s | 8 s | 14 s |
|---|---|---|---|
| 20 | None; none | None; none | None; none |
| 50 | None; none | None; 6 s | 13 s; 24 s |
| 70 | None; none | 8 s; 36 s | 29 s; 66 s |
| 88 | None; 50 s | 32 s; 80 s | Until the run's end, in both |

| Option, none of them built | Why not |
|---|---|
| Catch-up before repair | It delays the second copy, and the first figure of each cell remains |
| Redirect or refuse a late player | A full fleet has no target, and a refusal drops an admitted viewer |
| Omit the backlog from a late player's playlist, with a marker | The only one that reduces the bytes. A listed segment cannot be withdrawn, so it needs a decision for each session before the listing, and tests with each stock player |

`TestPlayersOfAFullServerCatchUpInTimeAfterAStall` has two expected failures and two controls.
