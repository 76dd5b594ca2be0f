# A forward clock step skips segments or drops a viewer (open)

**Found by** fault runs with steps of the wall clock.

**Cause.** A server cannot tell a step from a suspension of its machine, so it ages every segment and proof ([suspended-machines.md](suspended-machines.md)).
A viewer that lacks two segments then skips the first, with a marker. One whose server gets no new proof within 0.9 s is refused.

**Not fixed.** Treating the jump as a step would serve outdated segments as fresh after a real suspension. A peer's monotonic clock could settle which it was, but only
after a round trip, and the ownership protocol reads the same detector. That was not built. Keeping the ages of the earlier segments whenever the next save
follows them without a gap would end the skip, but would send an outdated segment after a real suspension during a broadcaster's stall.

A machine that resumes with all clocks unchanged gives its process no sign at all. It serves an outdated segment until its next message from a source. Only a
[proof from after each request](bug-join-gets-previous-segment.md) would prevent that.

**Tests.** `TestClockStepSkipsNoSegment` and `TestClockStepDropsNoViewerWhoseProofIsLate`, both expected failures.
