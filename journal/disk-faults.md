# A faulty disk is named

**Problem.** With two of three disks full nothing was saved, every server was `serving`, and errors blamed etcd or the pair. The cause of a failed write was only logged.

| Option | Verdict |
|---|---|
| Report the backoff after a failed write | It ends by time, so the state flaps, and a server without streams never has one |
| `statfs` | Shows neither I/O errors nor stalls |
| A flag in the server's etcd entry | Needs etcd, and a write that all nodes watch |
| **A test write, and the fault in each pong and answer to a prepare** | Chosen, and the only one built |

A working disk gets 4 KiB every 10 s. A faulty one gets a segment's size every second, because a small write can fit where no segment does.
The probe takes no role from a server. It only ends the backoff of a disk that was full or read-only, which could last 60 s after space had returned. A disk with I/O errors keeps its backoff, since one success says little.

**Cost.** One sync in 10 s. `/healthz` fails while the server still serves viewers, which stops a rolling restart there.

**Tests.** `TestDiskFaultIsNamedUntilTheDiskWorksAgain` has four faults, new and running broadcasts, and each entry server. `TestServerReportsItsDiskFaultAndRecovers` uses real processes.
