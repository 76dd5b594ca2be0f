# An overloaded server refused running broadcasts as starts

**Found by** an independent, model-run test of the fix of [the collapse of saves](bug-saves-collapse.md). On overloaded cores, running broadcasts got 503 `no-capacity` with a hint of up to 30 s after a restart or a kill.

**Cause.** A server took each request without a known route for a start. A restarted server knows no routes, the lookup at a directory node can fail or exceed its 700 ms, and an open request made none.

**Fix.** Before a refusal, the server reads the stream's record, and passes the request on if that has holders. If the read fails it asks a directory node, and without holders answers 503 `unavailable`, which has no long hint.

**Test.** `TestOverloadedServerDoesNotTakeARunningBroadcastForAStart`. Without the fix, all four cases get `no-capacity`.

**Cost.** One batched read for each start that a server refuses. Directory nodes repeat a refusal without one.
In one run of [twice the capacity](save-overload.md#twice-the-capacity), with 7,000 offered broadcasts, the servers made about 160 reads a second, and nothing collapsed.
From 20 to 30 s about 3,300 broadcasts saved, 89% in time, and in the next 10 s about 3,900, 80% in time. Earlier runs had over 90%. No run without the fix was made beside it.
