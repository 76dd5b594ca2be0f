# A server with a stalled disk did not exit

**Found by** an independent, model-run test of drains, once.

**How it showed.** On a FUSE disk that answered nothing, the drain finished in 20 ms. The process still ran 30 s after SIGTERM, and 10 s after a further SIGINT.

**Cause.** The shutdown waits for the writes in flight, writes the state files and closes the log. No context ends those system calls.

**Fix.** The server exits at most 8 s after the end of its drain or after SIGINT, with a warning. Its exit status is that of the drain. Nothing relies on a clean shutdown, because a crash must be safe too.
The reproduction then exited with 0 after 8.1 s.

**Limit.** If the kernel's wait is uninterruptible, no signal ends the process. In that variant of the reproduction, SIGKILL had no effect either.

**Test.** `TestServerExitsWhileAWriteIsStalled`.
