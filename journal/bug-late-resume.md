# The Go viewer can resume late (open)

**Found by** reading the retry policy and by fault runs. The promise is another server's answer within 4 s of the last byte. These times are from virtual time.

| The server fails | Resume | Change tried | Result |
|---|---|---|---|
| After a 102 | 5.8 s | The ordinary timeout after a 102 | In time, but the viewer opens connections whenever its server lacks CPU time. Two tests of that fail |
| After two late responses | 5.8 s | No doubling of the timeout | In time, but it removes the brake of [packet-shortage.md](packet-shortage.md), whose test fails |
| With all three standbys | 55 s | A budget of four attempts | In time, but at least four tests of the load in an outage fail. It adds a handshake for each viewer at the few directory nodes |
| And two distant standbys redirect | 4.13 s | None | 2.9 s of silence, three handshakes and 0.6 s for a replica add up to more than 4 s |

In the first three, the viewer cannot tell a failure from a shortage of CPU time or packets, in which further connections keep the cluster overloaded
([mass-resume.md](mass-resume.md)). None of the changes was kept, or measured on real processes.

At 40 kbit/s a refusal can also be late: the body's deadline leaves 1 s, and a new connection takes up to 1.5 s. That has no test.

**Test.** `TestViewerResumesInTimeAfterAnyFailureOfItsServer`, an expected failure for each row.
