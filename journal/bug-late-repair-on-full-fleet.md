# On a full fleet, two disk losses 65 s apart lost acknowledged segments

**Found by** the lab, as repairs of over 60 s. An independent, model-run check of the history then showed the loss: three servers of 10 Mbit/s were full
before a broadcast began, its backup lost its disk, and its owner did 65 s later. At least 5 of 56 segments were gone.

**Cause.** Repair got only what admitted viewers left, and no viewer ever lost its slot. The reservation helps only if it precedes the viewers, and was limited
to one partner and to 70% of the link. A repair whose new backup failed also started its 48 s again.

**Fix.** The holder that has the window dates the loss of the copy, keeps that date across changes of partner, and tells it in its pongs. The fetching holder
computes the rate that ends 55 s after it. A source whose link has given the repair less than that for 4 s evicts viewers until it fits.

| Option | Why not |
|---|---|
| Let a late repair precede live bodies | Every viewer of the server becomes late, instead of some being redirected or refused |
| Evict when the reservations exceed the link | Declared bitrates are often far above real ones, so most such repairs are in time |
| Treat every repair as urgent | A rebalance or a drain would evict viewers, although the former holder has a copy |

**Cost.** On a full fleet, admitted viewers of any stream can be refused during a repair. Two fields in pongs and one in fetches; 074a7c2 ignores them, so a
pair with such a server evicts nobody. A window that the source's whole link cannot send in 55 s is still late.

**Tests.** `TestOnlyALateRepairTakesSlotsFromViewers` in `internal/delivery`, and `copyloss_test.go` in `internal/ingest/ownership`.

## A drain of the only copy

**Found by** an independent, model-run test of the fix above. It added a SIGTERM for the owner 3 s after the first disk loss. In 3 of 3 runs, both new holders
still lacked segments after 65 s, and the second loss took at least 4 of 56.

**Cause.** After the handover neither holder had the window. The date of the loss left with the draining server, whose copy also counted as a spare.
That server pings nobody, so each tick deleted its state of both requesters, and with it their required rates. A requester also charged its rate only to the source of its next fetch.

**Fix.** A holder keeps the date until it has the whole window, and tells it to its new partner. A former partner is a spare only for a complete holder. The state of a
peer lasts as long as a repair with it, and every source of a pending fetch gets the rate. A first attempt without the change to the peer state still failed the test: the source's rate kept falling to 0.

**Cost.** If a drain replaces both holders before either new one is complete, both repairs have a deadline and can evict viewers. Two sources can each evict for one repair.

**Test.** `TestRepairKeepsItsDeadlineWhenTheOnlyCopyDrains` failed before the fix. With the fix, the reproduction lost nothing in 3 of 3 completed runs; a fourth failed in its set-up on a busy machine.
One of the three still had 52 unrepaired segments on one server at 65 s, of an undetermined stream. One run without the fix also lost nothing, with 84 unrepaired, so the reproduction alone is weak evidence.
A drain of a healthy pair on the full fleet evicted nobody, with and without the fix. In both runs, one server's repair made almost no progress for 60 s, and the drain had not ended.

## A drain's repair made almost no progress

**Cause.** The new holder asked only its partner, and stayed with it when it was busy. That link was full, and a repair without a deadline evicts nobody. The draining server had
the window and about 2 Mbit/s free, and sent 0 bytes.

**Fix.** Without a deadline, a fetch that finds its source busy goes to the next running source, and new fetches follow the source that delivers.

Measured on three full servers of 10 Mbit/s, with a window of 110 s, sampled every 5 s:

| Case | Before | After |
|---|---|---|
| Drain of a healthy pair | 43 segments missing after 81 s | Complete after 53 and 67 s, without an eviction. The free bandwidth is the limit |
| Drain of the only copy | The drained server's other stream was incomplete after 80 s, in 3 of 3 runs; 12 to 16 evictions | All complete after 54, 54 and 59 s; 18 to 21 evictions |

The first version evicted 29 to 33 viewers in the second case: a few fetches waited at the partner, which then evicted for the whole required rate. The sources now
divide that rate by their pending fetches. The reproduction with two disk losses lost nothing in 3 of 3 runs.

**Test.** `TestRepairOfADrainUsesTheSourceThatIsNotBusy`. In `TestHandoverRequiresNoRepairWhileTheDrainingHolderRuns` both sources are now busy, because the repair would otherwise end.

## A short pause evicted viewers

**Found by** an independent, model-run test of the first fix. A backup paused for 2.5 s and was replaced. Its owner evicted 9 viewers of another stream, although both still had the window.

**Cause.** A former partner counted as a spare only after a drain or a rebalance.

**Fix.** The holder pings its former partner until the repair ends. It is a spare while the same process answers, and reports no failed disk or entry. That replaces both special cases.
The deadline counts from its last answer.

**Cost.** One more ping for each such repair. A pause of over about 5 s still evicts until it ends, because it looks like a crash.

**Test.** `TestRepairHasNoDeadlineWhileAReplacedHolderHasTheWindow`. The reproduction then evicted nobody, in one run.

## A pause of the new backup began the repair again

**Found by** the same test, without any viewer. The owner's link carried the window in 47 s. The new backup paused after 29 s and was replaced, and the owner lost its disk after 65 s.
Of 59 segments, 10 or 11 were lost.

**Cause.** Each new backup fetched the newest first. The owner's link sent again what the replaced backup still had, while the segments with one copy waited.

**Fix.** A holder reports its missing numbers in its pongs. Its partner keeps those that every successive holder has lacked, and a new one fetches them before any other.

| Attempt | Result of the reproduction |
|---|---|
| Resume at the first number that the replaced holder lacked | Lost segments in 2 of 2 runs. One fetch that a busy source had passed over kept that number near the start |
| Report the whole set, and only order the queue by it | Lost segments in 2 of 2 runs. The last urgent fetches shared the link with up to 15 others |
| Also start no other fetch while an urgent one is pending | Nothing lost in 2 of 2 runs |

**Cost.** Two fields in the pongs of a repair. A holder has only one fetch in flight until its partner's first pong, for at most 1 s.

**Test.** `TestReplacementsOfTheNewBackupDoNotRestartTheRepair`.

## A small repair evicted a viewer

**Found by** the lab's test of a full cluster, which failed in about 1 of 15 runs. A server evicted one viewer 8 s after a kill, for a repair that ended after 13.5 s.

**Cause.** That repair required less than one segment in 4 s, so one interval without a segment made it late.

**Fix.** An interval also lasts until the repair has required 0.1 s of the whole link. That changes nothing from 2.5% of the link. An excuse in the checker was the alternative, and would have hidden a real drop.

**Cost.** A small repair without any progress is found late after more than 4 s: 0.6% of the link takes about 13 s.

**Test.** `TestSmallRepairIsLateOnlyOnceItsAverageRateMissesTheDeadline`.
