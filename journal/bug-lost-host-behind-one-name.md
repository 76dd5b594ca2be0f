# A lost host behind one name delayed every new client

**Found by** an independent, model-run test. A name had three addresses, and the first one's host dropped packets. `bitlark key` failed after 10 s, a join took 14 s and a first upload 10 s.

**Cause.** Addresses rotated only after a first connection to the name. Until then each dial began at the first address, where `net.Dialer` waits for seconds.

**Fix.** Every dial resolves the name, and starts one more address after each failure and each 250 ms. The other address family comes last, so one that is unusable costs only the first dial.

**Cost.** A second SYN on a path whose round trip exceeds 250 ms.

**Test.** `TestFirstDialPassesAddressesThatDropPackets`.
