# A repair starts at its rate; what no repair or scrub can do

## Fetches in flight

**Problem.** A stream began with one fetch and gained one with each answer, with two conditions for growth and two for halving. A long path stayed idle for many round trips.

**Rule.** By Little's law, the fetches in flight are the rate that copies the windows in 30 s, times the latency: the round trip, plus at most 2 s or 64 MiB of measured queueing.
The streams of one source divide them by what each lacks. `windowCopyTime` is the one value that pacing by the deadline would change.

**Simulated** in virtual time: two servers, 1 Mbit/s, and a backup that restarts empty. Seconds until the last segment, one run each. The first segment arrives after 6.7 s at a round trip of 2.5 s.

| Streams x segments | Link time, s | Round trip, s | Before | Divided by window size | Divided by what is missing |
|---|---|---|---|---|---|
| 50 x 150 | 45 | 2.5 | 72.8 | 62.2 | 55 |
| 50 x 150 | 45 | 0.6 | 49.2 | 49.8 | Not run |
| 55 x 30 | 54.1 | 2.5 | 62.8 | 63.2 | Under 65.2 |
| 55 x 30 | 54.1 | 0.3 | 56.5 | 56.5 | Not run |
| 64 x 158, of one byte | 0.1 | 0.3 | 4.8 | 24.9 | Not run |

Division by window size left a tail of 10 s, in which a few streams that had fallen behind ran alone. A first guess, too long a queue, was wrong: a limit of 1 s gave 62.6 s, and made small segments late beside large ones.

**Cost.** The last row: many small streams on a long path now take up to 30 s, although the link could do more. No real processes were timed.

## Limit: the bytes exceed the link

After a loss, each of W bytes exists on one server, whose link carries C bytes a second. Encoded video does not compress, and a second copy in any code needs W bytes to leave that server.
No byte leaves for the successor before the loss is known and a connection exists, which takes a time S of at least one round trip. So no design ends before S + W / C.
With two servers, each new save of that source crosses the same link, at rate R, and the bound is S + W / (C - R), unless segments expire first.

- The former test of any path had W / C = 54.1 s at a round trip of 2.5 s. TCP, TLS and the first answer take 2.5 round trips or more, so the bound is 60.3 s. A faster handshake only moves the path length at which it fails. We need about 63 s.
- The former test beside new saves had W / C = 54.1 s, and 8 rounds of 30 saves, which are 7.9 s. Refusing the saves would meet the deadline, but ffmpeg does not retry, so that loses live video for certain to avert a possible second fault. It also fails once W / C exceeds 60 s.
- Refusing broadcasts in advance cannot bound S, nor the real rate of a link. A third copy has the same bound after two losses.

The safe answer: every save is accepted, the missing copies are reported, and the operator is warned beforehand, from 40 s of link time.
`TestRepairNeedsOnlyItsLinkTimeAndFourRoundTrips` and `TestRepairThatExceedsTheLinkIsAnnouncedAndRefusesNoSave` keep the workloads of the two former tests.

## Limit: silent damage

A disk reports silent damage only when the byte is read. If a log has L bytes and the disk reads D a second, then in any 60 s some byte stays unread once L > 60 D, and the damage may be there.
A log is 315 s of writes, so a disk that carries its writes less than five times over is such a disk. No order of reads avoids that. The scrub's tenth of the disk time is a choice, which protects saves, and puts the threshold at L > 6 D. It [now applies only](interim-copies.md#the-scrub) while commits are slow.

What an order can do: when a partner fails or is replaced, its streams are read next, while a replaced partner may still supply them.
The safe answer is 503, never wrong bytes: `TestLossOfAPartnerVerifiesTheOnlyCopyAtOnce`. `bitlark_segmentlog_scrub_seconds` shows the exposure.

## Still open: one second on a path of 2 s

`TestRepairEndsInTimeIfItsLinkAndPathAllowIt` has 54.1 s of bodies. In virtual time, the backup has its role after 3.5 s and its first segments after 5.5 s. It then gets 29.8 of 1,650 segments a second, which is 55.4 s with their headers.
The last 38 take 3 s more, because the fetches in flight fall with what is missing.

**Attempt.** The coordinator dialed the four repair connections at its swap, so that their handshakes overlap the activation. 27 segments were missing at 60 s, against 33 in the review's run. It was not kept.
Even without the slow end, the repair would take over 60 s. To pass, the source would have to send before the first fetch.
