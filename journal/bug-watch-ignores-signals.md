# `bitlark watch -o -` ignored signals while its reader was paused

**Found by** an independent, model-run test of the commands.

**Cause.** A signal only ends the command's context, and a blocked write has none.

**Fix.** The write runs in a goroutine, and is abandoned 1 s after the signal. A running reader thus still gets a whole last segment, and the slot is freed.

**Test.** `TestSignalEndsAWriteOnlyIfItStaysBlocked`.
