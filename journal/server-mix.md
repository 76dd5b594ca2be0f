# One server with real bytes

## Problem

The benchmarks of one node had viewers but no saves or outgoing copies, and their clients acknowledged a segment 20 times where a real path does so 130 to 500 times.
The targets for a realistic mix are 0.85 of the CPU time of `61c0118` and 0.65 of its memory.

## The benchmark

`bitlark-lab bench mix` gives one server 50 owned streams, 50 backups, 200 replicas, 250 outgoing copies and 2,500 TLS viewers. It checks the roles afterwards.

| What went wrong | Change |
|---|---|
| The measured server had 250 backups, because its loopback address was a new failure domain. The older scenarios had the same address | Added nodes use the cluster's address |
| Offloaded packets of 8 still gave 37 acknowledgements, since a receiver acknowledges as it reads | `quickack` on the clients' route: 127 |
| With `--congestion-control bbr` on a fresh Zen 3 virtual machine, all six runs ended with a 307 or a stale replica, for both commits | **Not traced.** The other servers write 375 MB/s to memory that the machine has never touched, which is a suspect |

## Profile of 61c0118

Shares of four cores that were 92% busy, on a loaded Zen 5 virtual machine, with 37 acknowledgements.

| Part | % | Can the product reduce it? |
|---|---|---|
| AES-GCM | 21 | Only with [its own cryptography](tls-write-path.md#the-fastest-option-lost) |
| Sending to viewers in the kernel | 27 | No |
| Interrupts, mostly for acknowledgements | 19 | No |
| Copies in the process | 6 | `crypto/tls` copies each record into a private buffer. Sealing into the batch needs an own record layer |
| Log writes | 7 | Direct I/O would save the page cache's share; not tried |
| Receiving copies; sending them | 6; 6 | Batches of records |
| SHA-256 | 4 | Three quarters, at replicas |
| Zeroing frames | 0.4 | Not worth reference counts on shared segments |

So about 6% was within reach, and 15% was not.

## Changes

| Change | Own gain |
|---|---|
| Replicas verify the owner's CRC-32C of the body and its digest, instead of hashing | 3% of the profile before it. It detects damage on the same path, but not forgery, which authentication excludes |
| Records between nodes go out in batches, as those to viewers do | Sending copies fell from 5.8% to 4.6% of a profile, in two runs that also differed in acknowledgements |
| `GOGC` falls to 20 as the heap's share without pointers grows | All of the memory's gain. A fixed 50 had [cost segments](delivery-cost.md) on a small heap, so 256 MiB of garbage are always allowed |

## Result

Three alternating runs with CUBIC and 5 cores, on that machine while it was busy. The new commit is `935952ba` and a few later ones, with all other changes since the release.

| | `61c0118` | New |
|---|---|---|
| Busy cores | 3.45, 3.48, 3.59 | 3.87, 3.51, 3.61 |
| Peak MiB | 3,267, 3,420, 3,268 | 2,063, 2,048, 2,023 |

Memory is at 0.63. **CPU time shows no gain**, at 1.04, although I had calculated 0.95. Five times as many collections may use it up; the next step is a run with `GOGC=100`, and a profile of both.
