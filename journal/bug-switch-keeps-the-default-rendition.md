# A channel switch at a broadcast's start kept the default rendition

**Found by** an independent, model-run test of delivery. **Fixed.**

**How it showed.** A switch with `rendition=low` reached the viewer's server under 0.4 s before the target's first upload with renditions. The viewer got the default rendition on an idle server,
and its `Link` named that one from then on, in 3 of 3 trials. With other timings, the release 03ac1ae5 did so in 6 of 90 trials, and the later code in 18 of 90.

**Cause.** The slot of a pending switch is in no audience, so it cannot change its rendition. That failure was taken for a rise that does not fit.

**Fix.** Such a request gets 204, as it already did after a wait of over 0.4 s. That completes the switch, and the next request moves the slot. All 3 viewers of the script then got `low`.
Moving the pending slot itself was not tried, because it needs a second account of the switch's reservation.

**Cost.** One more round trip for such a switch. Others do no more work.

**Test.** `TestPendingSwitchGetsItsRenditionInANewBroadcast`.
