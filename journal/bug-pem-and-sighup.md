# A damaged chain replaced a working one, and SIGHUP killed nodes

**Cause.** `encoding/pem` skips a block that it cannot read. A truncated intermediate, or two blocks without a newline between them, left a valid leaf
without its chain. `--check` passed, and clients failed verification. Authority files had the same fault.

| Option | Result |
|---|---|
| Compare the counts of `BEGIN` lines and of decoded blocks | It finds the damage, but rejects files that are whole: indented ones, and those joined without a newline or with byte order marks |
| Verify the chain against the system's roots | Wrong for a private authority, which only the clients know |
| **Match blocks wherever they stand, and reject any remainder of one** | Chosen. 6 harmless forms load whole, and 14 damaged ones name their cause (`TestRenewedChainLoadsWholeOrLeavesThePreviousOne`) |

A file that ends exactly after the leaf is well formed. It replaces no usable chain that has an intermediate, since the usual cause is `cert.pem` instead of `fullchain.pem`.
At a start nothing shows that the leaf needs one.

**SIGHUP** had its default action. Nodes now reread their certificates. Secrets stay as they are, because their rotation needs an order across the cluster.
Other commands stop as at SIGTERM, so a closed terminal ends its broadcast; under `nohup` they continue.
