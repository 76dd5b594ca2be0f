# Where the time goes

## Problem

The [last run at full scale](scale-after-the-redesign.md#full-scale) was overloaded before any fault, and its report could not say by what. It had each process's CPU time and each host's packets,
but not their purposes, nor when each host had finished a phase. Such a run takes 355 hosts and can be made about once, and all of its results must fit in 64 MiB, or 189 kB for each host.

## Method

`bitlark-lab run --profile-stride 5` records, and `merge --table FILE --limits FILE` prints the tables. [Package `timetable`](../internal/lab/runner/timetable/doc.go) defines the phases and the sources.
[`bitlark-lab limit`](../internal/lab/limit/limit.go) is the trivial program.

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| CPU time by purpose | A profile for each phase, of every Nth process. Its shares divide the role's exact CPU time. Each host classifies its stacks by function name | Collecting all profiles, which would not fit. Timers in the product, which would slow it |
| Packets by purpose | The emulator counts its socket writes, by peer protocol or port. The kernel counts all TCP packets | `TCP_INFO` of every socket in every second |
| First copy and queue | The time to the headers, less the modelled round trip, less the servers' mean wait in the egress queue | A timing header, which would change the API |
| Why a host was last | Its last request is compared with the median request, and its two hosts with the median host at that time | |

A last request of "usual duration" took at most 1.5 times the median: it began late, by the schedule or after a timeout. Otherwise the cause is the first that applies of 10 points more stolen time,
a fault, 15 points more busy time, and 1 point more lost packets. What remains is "waiting for others".

Error sources:

- The purposes follow from patterns of names. One connection carries the holders' pings, acknowledgements and assignments, so its writes are not divided. The fleet's start has no profile.
- The emulator makes the socket writes of all purposes later, so their time is divided by their count. Peer connections have no TLS, and segments are small.
- The queue is a mean for the phase, also in the row of the slowest joins. That row takes whole buckets of 5%, so it can hold far more than 1%.
- The limit of a fault's phase is its fastest request, and excludes the timeout that detects the fault.
- The trivial program never sleeps, parses nothing and has warm caches. No server that wakes for each request can reach it.

## Cost of measuring

Measured on two cores at scale 0.002, for 14 s with a raid, three times each in turn. The runs differ by up to a quarter, which hides any cost.

| | Servers, ms of CPU time a second | Workers | Raid join p99, ms |
|---|---|---|---|
| Before | 328; 311; 314 | 165; 157; 159 | 217; 220; 226 |
| With the counters | 293; 348; 324 | 146; 169; 162 | 216; 234; 216 |
| And every process profiled | 282; 329; 355 | 141; 166; 176 | 215; 233; 240 |

The profiles give all telemetry, the earlier one included, 2 to 3% of the servers' time in most phases below. The records add about 21 kB to a host's result.

## Rehearsal

**Measured at scale 0.001, once, at 54bf7e76. This is not the table at full size.** `full-scale-host-lost` ran with 20 lookups a second instead of 20,000, because a workload's rate is not scaled.
It had 3 servers, 60 streams and 2,600 viewers, with `--segment-bytes 300 --coalesce-responses --interleave-regions --warm-up 24s`, and was valid and without a violation.
Its three hosts were network namespaces on the same two cores of a busy machine. So the hosts cannot differ, the machines' shares include other programs, and the run queue is that of the whole machine.
These are excerpts. The output also has every role and phase, the bytes, the servers' return after a fault, and the costliest functions.

### Phases

Seconds from the phase's start until the hosts had finished their served requests. The limit is the workload's schedule plus the fastest request.

| Phase | Requests | Hosts | Limit | Half | 90% | Last | Why the last tenth were last | Unserved |
|---|---|---|---|---|---|---|---|---|
| fleet start | start | 3 | 6.94 | 7.07 | 7.32 | 7.32 | 1 x usual duration | 0 of 3 |
| broadcast starts | first save | 3 | 2.85 | 5.39 | 5.82 | 5.82 | 1 x usual duration | 0 of 60 |
| viewer ramp | join | 3 | 11.78 | 11.79 | 11.79 | 11.79 | 1 x usual duration | 0 of 2600 |
| 10 s raid+lookups | raid join | 3 | 60.21 | 59.87 | 59.95 | 59.95 | 1 x usual duration | 0 of 398 |
| 80 s pause | resume | 3 | 0.76 | 3.79 | 3.80 | 3.80 | 1 x usual duration | 0 of 766 |
| 80 s pause | retried upload | 3 | 0.49 | 3.41 | 3.44 | 3.44 | 1 x usual duration | 0 of 32 |
| 80 s pause | repair | 2 | 5.30 | 6.14 | 6.17 | 6.17 | 1 x usual duration | 0 of 2 |
| 125 s raid | raid join | 3 | 5.21 | 5.20 | 5.21 | 5.21 | 1 x usual duration | 0 of 398 |
| 155 s partition | resume | 3 | 0.82 | 5.27 | 5.27 | 5.27 | 1 x usual duration | 0 of 946 |
| 155 s partition | retried upload | 3 | 0.68 | 3.59 | 3.61 | 3.61 | 1 x usual duration | 0 of 57 |
| 155 s partition | repair | 3 | 2.42 | 17.13 | 27.14 | 27.14 | 1 x fault | 0 of 3 |
| 195 s pause | resume | 3 | 0.17 | 5.30 | 5.94 | 5.94 | 1 x usual duration | 0 of 1872 |
| 195 s pause | retried upload | 3 | 1.40 | 3.62 | 3.63 | 3.63 | 1 x usual duration | 0 of 60 |
| 195 s pause | repair | 2 | 2.42 | 3.14 | 9.14 | 9.14 | 1 x waiting for others | 0 of 2 |

### Requests

Median; p99 in milliseconds (count). An upload includes the time of its body.

| Phase | raid join | join | resume | upload | retried upload | first save |
|---|---|---|---|---|---|---|
| broadcast starts |  |  |  | 300; 547 (188) |  | 1658; 2779 (60) |
| viewer ramp |  | 233; 264 (2600) |  | 281; 314 (502) |  |  |
| 0 s steady |  | 213; 219 (54) |  | 282; 318 (300) |  |  |
| 10 s raid+lookups | 212; 219 (398) | 212; 234 (332) |  | 280; 311 (2097) |  | 1294; 1294 (1) |
| 80 s pause |  | 216; 1502 (38) | 1022; 1269 (766) | 251; 574 (271) | 1766; 2136 (32) | 1499; 1499 (1) |
| 90 s recovery |  | 212; 1119 (45) |  | 244; 393 (300) |  |  |
| 100 s leave |  | 211; 217 (107) |  | 241; 388 (754) |  |  |
| 125 s raid | 212; 228 (398) | 219; 331 (163) |  | 271; 492 (893) |  | 942; 942 (1) |
| 155 s partition |  | 216; 1805 (121) | 1110; 1407 (946) | 391; 745 (696) | 1842; 2824 (57) | 1218; 1218 (1) |
| 180 s recovery |  | 211; 863 (67) |  | 388; 461 (446) |  |  |
| 195 s pause |  | 218; 4630 (76) | 1369; 2251 (1872) | 414; 825 (394) | 2237; 3090 (60) |  |

### Joins

Mean milliseconds of served joins. Wait is failed attempts and late starts. Queue is the servers' mean for a first body. First copy is the rest of the server's time before the headers, which includes its freshness query and any wait for a core.

| Phase | Joins | Count | Wait | Connection | Handshake | Lookup | Round trip | First copy | Queue | Body | Total |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 s raid+lookups | raid join | 398 | 0.88 | 20.8 | 23.3 | 0 | 20.5 | 1.3 | 0 | 145 | 212 |
|  | slowest 1% | 7 | 1.8 | 20.7 | 30.3 | 0 | 20.5 | 1.8 | 0 | 146 | 221 |
| 125 s raid | raid join | 398 | 0.83 | 21.0 | 23.6 | 0 | 20.5 | 1.6 | 0 | 145 | 213 |
|  | slowest 1% | 22 | 1.2 | 24.7 | 28.9 | 0 | 20.5 | 4.1 | 0 | 145 | 225 |
| 155 s partition | join | 121 | 0.96 | 76.4 | 77.1 | 12.2 | 55.2 | 0 | 3.3 | 278 | 504 |
|  | slowest 1% | 4 | 1.1 | 440 | 425 | 139 | 153 | 0 | 5.2 | 655 | 1819 |

### Machines

Percent of all cores' time, until 90% of the hosts had finished. Sending is the part of the kernel's time that profiles show in writes to sockets, plus interrupts. The last columns overlap the others: the share of time in which a host had a thread waiting for a core, and the milliseconds of a disk commit.

| Phase | Seconds | Computing | Sending | Other kernel | Disk | Stolen | Idle | Run queue | Commit |
|---|---|---|---|---|---|---|---|---|---|
| fleet start | 7.3 | 43.3 | 1.2 | 20.5 | 0.36 | 2.0 | 32.6 | 37.6 | 0 |
| broadcast starts | 5.8 | 37.5 | 3.4 | 16.3 | 1.5 | 0.67 | 40.6 | 54.7 | 0.83 |
| viewer ramp | 11.8 | 45.6 | 7.0 | 14.3 | 0.5 | 0.29 | 32.4 | 44.3 | 1.3 |
| 0 s steady | 10.0 | 34.8 | 4.9 | 10.5 | 1.4 | 7.2 | 41.2 | 39.7 | 1.7 |
| 10 s raid+lookups | 60.0 | 35.2 | 5.0 | 10.9 | 0.97 | 2.2 | 45.6 | 32.3 | 1.1 |
| 80 s pause | 3.8 | 53.6 | 9.0 | 14.6 | 1.7 | 1.1 | 19.9 | 44.6 | 7.3 |
| 100 s leave | 25.0 | 23.2 | 5.1 | 7.8 | 0.72 | 0.32 | 62.9 | 28.1 | 0.82 |
| 125 s raid | 5.2 | 36.1 | 6.2 | 12.0 | 1.0 | 0.92 | 43.7 | 30.8 | 4.4 |
| 155 s partition | 5.3 | 50.8 | 9.8 | 16.2 | 0.81 | 5.3 | 17.1 | 47.1 | 1.6 |
| 195 s pause | 5.9 | 52.8 | 8.7 | 13.4 | 0.98 | 0.67 | 23.4 | 41.7 | 2.0 |

### Product, load generator and test bed

Busy cores, and in parentheses threads that waited for a core. The test bed is the emulator and the measurement inside the processes, and all else on the hosts, such as tunnels. Packets beyond the writes are mostly acknowledgements.

| Phase | Servers | Directory nodes | etcd | Load generator | Test bed inside | Product writes/s | Load writes/s | All TCP packets/s |
|---|---|---|---|---|---|---|---|---|
| 0 s steady | 0.31 (0.36) | 0.11 (0.65) | 0.19 (0.43) | 0.23 (0.41) | 0.052 | 2002 | 1398 | 5704 |
| 10 s raid+lookups | 0.3 (0.3) | 0.089 (0.45) | 0.18 (0.35) | 0.23 (0.35) | 0.055 | 2157 | 1554 | 6219 |
| 125 s raid | 0.42 (1.2) | 0.11 (2.0) | 0.19 (0.96) | 0.31 (1.2) | 0.069 | 2344 | 1707 | 6977 |
| 155 s partition | 0.48 (0.94) | 0.16 (1.7) | 0.15 (0.5) | 0.28 (0.84) | 0.066 | 2797 | 1933 | 8828 |
| 180 s recovery | 0.36 (0.38) | 0.11 (0.66) | 0.19 (0.43) | 0.24 (0.35) | 0.046 | 2506 | 1749 | 8336 |

### CPU time by purpose

Milliseconds a second, of all processes.

| Role | Purpose | 0 s steady | 125 s raid | 155 s partition |
|---|---|---|---|---|
| server | delivery | 102 | 137 | 148 |
| server | save | 70.2 | 89.6 | 109 |
| server | socket writes | 32.0 | 45.8 | 58.6 |
| server | scheduler | 43.1 | 51.3 | 43.5 |
| server | handshakes | 8.6 | 25.7 | 37.8 |
| server | link emulator | 19.7 | 23.3 | 28.4 |
| server | transport | 12.3 | 14.6 | 19.4 |
| server | replica | 16.0 | 19.3 | 16.1 |
| server | garbage collection | 2.5 | 10.3 | 18.0 |
| server | etcd | 9.9 | 9.1 | 18.4 |
| server | reports | 8.6 | 11.8 | 11.8 |
| server | measurement | 9.9 | 8.3 | 6.6 |
| server | other | 2.5 | 5.9 | 1.4 |
| server | proofs | 1.2 | 2.0 | 1.4 |
| server | heartbeats | 1.2 | 1.2 | 0.95 |

### Writes by purpose

Socket writes a second, of all processes.

| Role | Purpose | 0 s steady | 125 s raid | 155 s partition |
|---|---|---|---|---|
| server | delivery | 1325 | 1636 | 1865 |
| server | save | 97.2 | 99.8 | 337 |
| server | pings, acks, assignments | 83.5 | 73.6 | 56.2 |
| server | link emulator | 9.0 | 30.3 | 54.1 |
| server | handshakes | 8.8 | 30.4 | 51.1 |
| server | reports | 39.7 | 43.0 | 51.6 |
| server | replica | 24.5 | 23.2 | 0.68 |
| server | etcd | 12.8 | 13.3 | 24.6 |
| server | proofs | 12.1 | 11.5 | 3.0 |
| server | heartbeats | 2.8 | 8.2 | 4.8 |

### Cost of one operation

The servers' microseconds for its purposes (with their part of garbage collection, scheduler and transport); writes; bytes. A save includes the heartbeats. Copy and replica divide the same cost, with proofs: by the copied segments, and by the seconds of all replicas, origins included. The last column divides everything by the deliveries.

| Phase | Deliveries/s | Saves/s | Copies/s | Delivery | Save | Copy | Replica | Handshake | Product µs; load µs; packets |
|---|---|---|---|---|---|---|---|---|---|
| 0 s steady | 1300 | 30.0 | 12.5 | 98.9 (123); 1.0; 1225 | 2503 (3107); 6.1; 1212 | 1438 (1785); 2.9; 605 | 124 (154); 0.25; 52.1 | 1000 (1241); 1.0; 1780 | 469; 177; 4.4 |
| 10 s raid+lookups | 1440 | 30.0 | 12.5 | 97.3 (120); 1.0; 1222 | 2140 (2642); 6.1; 1222 | 1042 (1287); 2.9; 606 | 89.0 (110); 0.25; 51.7 | 976 (1205); 1.0; 1768 | 394; 163; 4.3 |
| 125 s raid | 1557 | 29.9 | 13.0 | 113 (140); 1.1; 1236 | 3183 (3949); 6.1; 1293 | 1707 (2118); 2.7; 607 | 146 (181); 0.23; 51.9 | 870 (1080); 1.0; 1765 | 466; 197; 4.5 |
| 155 s partition | 1557 | 30.0 | 0.44 | 125 (150); 1.2; 1326 | 3990 (4805); 13.2; 4205 | 39951 (48110); 8.5; 3747 | 94.6 (114); 0.02; 8.9 | 804 (968); 1.1; 1799 | 510; 182; 5.7 |
| 180 s recovery | 1574 | 29.9 | 10.9 | 88.8 (115); 1.0; 1213 | 2196 (2852); 6.1; 1668 | 1549 (2012); 2.8; 595 | 115 (149); 0.21; 44.2 | 1117 (1451); 1; 1739 | 424; 150; 5.3 |

### The limit

One operation of a trivial program, and of the servers in the measured period, with their overhead. The last row has the cores for all of these operations, and those of the whole product.

| Operation | Least µs | System calls | Writes | Packets of both ends | Bytes | Measured µs | Measured writes | Ratio of µs |
|---|---|---|---|---|---|---|---|---|
| delivery | 6.6 | 2.0 | 1.0 | 2.0 | 822 | 132 | 1.1 | 20.0 |
| save | 164 | 10.0 | 3.0 | 5.5 | 750 | 3188 | 7.5 | 19.4 |
| copy | 5.1 | 2.0 | 1.0 | 1.5 | 364 | 2010 | 2.9 | 392 |
| handshake | 344 | 5.0 | 1.0 | 7.4 | 1811 | 894 | 1.0 | 2.6 |
| cores | 0.028 |  |  |  |  | 0.64 |  | 23.0 |

Three runs of the trivial program took 6.0 to 6.6 µs for a delivery, 164 to 180 for a save, 4.9 to 5.7 for a copy and 301 to 344 for a handshake.
With three servers, most replicas are origins, whose upkeep the few copies must bear. So the copy's ratio says little at this scale.

## What went wrong

- The workers seemed to send 190 requests a second for 904 deliveries. Most requests bypass the emulator's queue, and that path did not count its writes.
- A host with one unserved request had "never" finished. At full scale that would hide every time, so the unserved requests have their own column.
- An event during a raid ended the raid's phase, which then seemed to finish early. A raid's joins now stay in its phase.
- On two hosts, no stream was saved during the partition. I suspected etcd's election, and then the earlier pause, but neither repeated it on one host.
  The two remaining servers shared a host, and so a failure domain. With three hosts the saves continued.
