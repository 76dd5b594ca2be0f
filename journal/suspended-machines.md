# Suspended machines

## Problem

Proofs and confirmations expire on the monotonic clock, which stops while a machine is suspended. After a
suspension of 20 s, 20 of 20 joins got a segment that was 10 behind. A second error lasted longer: a source's
anchor predicted a reading 20 s ahead of the subscriber's clock, so every later proof was clamped to "now".

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| `CLOCK_BOOTTIME` | Go's `time` does not use it, and it misses a virtual machine whose wall clock alone is corrected |
| Exit on a clock jump | One NTP step would restart the fleet |
| Detect the jump in a ticker | Queued joins run before the first tick |
| A new clock ID after a jump | Segments in flight carry the old ID and would be dropped |
| **Compare both clocks on each use, and add the jump to ages and to the readings sent to peers** | A suspension then equals `SIGSTOP`, which the protocol already handles |

The cost is one more `time.Now` for each use of a proof. A forward step of the wall clock is a false
positive: one of several seconds makes a server give up viewers until its next proof.

`time.Now` reads the two clocks one after the other, so a descheduled thread sees a backward jump and then a forward
one. The detector therefore confirms each change with the maximum of three readings. The ownership state machine still
reads no wall clock: its service passes it the suspended total.

## Test

Time namespaces fix their offsets before a process starts, so they cannot simulate this. The test stops a real
server and moves `time.startNano` in its memory. On 1924d69 a join then got segment 3, 6.2 s after segment 4 was saved.

A machine that resumes with all clocks unchanged remains undetectable without a round trip for each join.
