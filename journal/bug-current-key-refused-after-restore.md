# The current key got 401 while a restore awaited servers

**Found by** an independent, model-run test of a restore with 12 servers.

**How it showed.** A key was replaced after the backup. A server without it started first, and answered 401 until another had started. A broadcaster does not retry that.

**Cause.** `VerifyKey` took etcd's key as final although an awaited server had a later one.

**Fix.** A mismatch with a key from before the restore gets 503, unless that key was read after the end of the wait.

**Cost.** Wrong keys also get 503 instead of 401 during that wait, which is 315 s at most.

**Test.** `TestKeyIsNotInvalidWhileAnAwaitedServerMayHaveIt`.
