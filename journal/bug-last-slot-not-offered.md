# After one redirect, a directory node stopped offering a server's last slot

**Found by** an independent, model-run test of starts at full servers. **Fixed.**

**How it showed.** With two free slots and a client that follows no redirect, 2 of 50 joins got a redirect, and the other 48 got 503.

**Cause.** `settlePending` rounded the settled part of `pendingBps` down, so 1 bit/s stayed pending for ever. A server whose free capacity was exactly one bitrate then had no room.
That cost at most one slot for each server, and only with round capacities and bitrates.

**Fix.** It rounds up.

**Result.** On real processes, 15 and 16 of 50 joins got a redirect in two runs. The others were refused while an unused redirect held the slot.

**Test.** `TestLastSlotIsOfferedAgainAfterAnUnusedRedirect`.
