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

**Test.** `TestRepairKeepsItsDeadlineWhenTheOnlyCopyDrains`, an expected failure.
