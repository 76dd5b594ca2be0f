# Two restarts are no proof

**Problem.** New processes of both holders closed their epoch at once. If both were duplicates, the original pair still saved with its voters' support, and the stream had two owners.

| Option, by reasoning | Result |
|---|---|
| Always ask the voters | Each restart of a cluster takes 10 s longer |
| An incarnation number on disk | It is copied with the disk |
| **Ask the voters, unless a new process holds its predecessor's lock** | Chosen |

The segment log has a lock that the kernel grants to one process. `boots.json` lists the processes that have held it, under the kernel's boot ID and the locked inode. A copy or another machine has another lock, so its list is void.

**Simulated.** With seven servers, duplicates of both holders give no second owner. A restart of both processes has its next epoch within 6 s, as before, and a reboot within 14 s.

**Cost.** After a reboot or the loss of both disks, a stream waits 10 s and for half of its voters. If more of them never return, the operator must remove them; the 503 says so. On macOS, which has no such boot ID, each restart waits.

**Remainders.** A pair with fewer than two voters needs no votes, so nothing excludes it ([since changed for one voter](duplicates-and-a-single-voter.md)). A virtual machine that is cloned with its memory has the same lock.
The confirmation of a revocation still tolerates duplicates in only one failure domain.
