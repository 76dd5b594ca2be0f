# A lost or isolated host behind one name stopped clients

**Found by** an independent, model-run test. A name had three addresses, and the first one's host dropped packets. `bitlark key` failed after 10 s, a join took 14 s and a first upload 10 s.

**Cause.** Addresses rotated only after a first connection to the name. Until then each dial began at the first address, where `net.Dialer` waits for seconds.

**Fix.** Every dial resolves the name, and starts one more address after each failure and each 250 ms. The other address family comes last, so one that is unusable costs only the first dial.

**A node that answers 503.** The same test cut the first address's directory node off from the cluster. `bitlark publish` saved nothing in 60 s, because each retry reused the
pooled connection. A 5xx from a name with several addresses now closes the idle connections, unless every node would give it.

**Cost.** A second SYN on a path whose round trip exceeds 250 ms, and a handshake after each such 5xx.

**Tests.** `TestFirstDialPassesAddressesThatDropPackets`, `TestClientsLeaveTheAddressThatAnswers503`.
