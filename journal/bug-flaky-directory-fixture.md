# `TestEntryServerRedirectsOneViewerAndHostsARaid` failed now and then

**Found by** a CI run on a busy machine. With three test processes on each core it failed in 1 of about 300 runs, also at 074a7c2.

**Cause.** The fake of etcd delivered records only in `WaitForStreamWatch`, to the watches that existed then. If a directory node's barrier ran before its watch
had registered, the node never learned of the stream, and told the entry server to host it. The real barrier waits for the watch.

**Wrong guesses.** That the first lookup had come before a server's report, and that the test's minute ended on a report's tick. Logging the replicas ruled out both.

**Fix.** A late watch of the fake gets the records of the last barrier. The product and the test's assertions are unchanged.
