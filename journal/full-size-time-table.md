# The time table at full size

## Question

Where do the CPU time and the packets of 1,200 servers, 60,000 broadcasts and 3 million viewers go, and does the fleet now recover from the partition after which [run D](scale-after-the-redesign.md#full-scale) collapsed?
One machine cannot answer: a server's peers, replicas and connections grow until the fleet has 14 regions. A rehearsal on 7 hosts of the same density checks the commands and the size of the results first.
[The method](where-the-time-goes.md) defines the tables.

## Every attempt

Measured at f78689c3, once each with seed 1: `faults/full-scale-host-lost` with `--interleave-regions --coalesce-responses --segment-bytes 300` and `scripts/filter-lab-acks.sh`, without polling.
The hosts are virtual machines whose traffic passes through a user-space tunnel, and whose processors differ. The run at full size has the hosts of run D: 308 of 6 cores, 42 of 4 for the directory nodes and 5 of 6 for etcd.

| | Hosts | Core-hours | Busy; stolen cores | From outside: median; busiest | Violations | Raid join p99, ms |
|---|---|---|---|---|---|---|
| Rehearsal, scale 0.02 and 400 lookups a second | 7 | 6 | 2.8; 0.7 | | 1,136; invalid | 287 |
| **Scale 1** | 355 | 425 | 3.0; 0.7 | 75%; 89% in the first raid. 79%; 92% in the partition | **618,509**; invalid | **1,233** and **2,227** |
| Run D at bc558e8, for comparison | 355 | | 3.0; 0.8 | 76%; 100% | 4,565,623; invalid | 1,741 and 3,123 |

Both targets, 0 violations and 300 ms, are missed. The run is invalid because a load worker was up to 17 s late, and because 492 failures were undecided. No number had two contents, and there was no disorder or missing marker.
308 of 266,442 fetches got no answer without a fault's excuse, so the run does not show that every segment stayed fetchable. Publishers gave up 5,889 segments that had not been acknowledged.
88 viewers got 404 `stream-offline` for a broadcast that the lab counted as running. The lab counted from the scheduled start instead of the first save, and the results cannot decide those 88 one by one.

## Answers

**The fleet no longer collapses.** The partition raised the clients' retries from about 60,000 a second to 211,000, and they were back at 62,000 after 20 s, before it had healed. Deliveries fell from 1.53 to 1.27 million a second for 5 s.
In D, retries stayed at 200,000 and then rose to 770,000, and deliveries fell to 410,000. The two runs had different machines, so that is not a controlled comparison.

**The machines were not busy on average; the tail is stalled machines.** A third of all core time was idle, but a thread waited for a core 33 to 49% of the time. The hypervisor took 1.2 cores from a host while the broadcasts started,
when its load was low, and 0.7 at full load. So it mostly delays the wake-up of idle cores. Its share in the warm-up predicts the later one poorly (a correlation of 0.54), so the bad hosts cannot be left out beforehand.

| Cores stolen in the host's worst 5 s | Hosts | Violations at its servers: all; the median host's | At its clients: all; median |
|---|---|---|---|
| Under 1 | 49 | 56,185; 1,052 | 55,988; 882 |
| 1 to 2 | 109 | 127,751; 1,035 | 122,969; 815 |
| 2 to 3 | 113 | 190,357; 1,043 | 172,690; 967 |
| 3 to 6 | 37 | 207,942; 5,732 | 266,513; 4,103 |

**No neighbor was spared.** A stalled host has clients of every server, and the owners and gateways of streams everywhere, so the best hosts had about 1,000 violations each. The results do not say how many of those had a stalled client.
Without the viewers on the tenth of the hosts with the most stolen time, the raids' p99 was still 1,080 ms.

**The product takes 15 times its limit,** or 444 cores for 30. In the steady phase the servers' time is a third deliveries, a seventh each saves and Go's scheduler, and an eighth replicas with their proofs.
The tunnels and the hosts' other work take more than the servers, and the load generator 40% as much. Servers write to other nodes about 930,000 times a second, against 1.4 million times to viewers. Those writes are sparse on each connection, so most probably also cause an acknowledgement.
Heartbeats doubled during the run, probably as idle connections accumulated.

So each host needs less to do, and above all fewer packets and wake-ups: a server had 2,600 context switches a second. [Halving the costs](lower-costs.md) has what followed.

## The tables

A host's result had 205 to 540 kB, against the 189 kB that I had planned for.

### Phases

Seconds from the phase's start until the hosts had finished their served requests. The limit is the workload's schedule plus the fastest request.

| Phase | Requests | Hosts | Limit | Half | 90% | Last | Why the last tenth were last | Unserved |
|---|---|---|---|---|---|---|---|---|
| fleet start | start | 355 | 2.99 | 12.34 | 14.85 | 21.72 | 35 x usual duration | 0 of 355 |
| broadcast starts | first save | 308 | 40.54 | 43.01 | 43.78 | 46.09 | 13 x waiting for others, 12 x usual duration, 5 x slower machine | 0 of 60000 |
| viewer ramp | join | 308 | 40.23 | 44.03 | 47.75 | 66.53 | 23 x slower machine, 7 x waiting for others | 0 of 2600000 |
| 10 s raid+lookups | raid join | 308 | 60.21 | 60.31 | 60.91 | 64.64 | 18 x slower machine, 12 x waiting for others | 0 of 398000 |
| 80 s pause | resume | 308 | 0.00 | 10.34 | 13.61 | 23.72 | 22 x slower machine, 8 x waiting for others | 14 of 64441 |
| 80 s pause | retried upload | 308 | 0.40 | 10.19 | 13.05 | 18.11 | 19 x waiting for others, 11 x slower machine | 1 of 5866 |
| 80 s pause | repair | 66 | 0.94 | 10.02 | 16.45 | 26.47 | 3 x slower machine, 3 x waiting for others | 0 of 79 |
| 90 s recovery | return | 1 | 1.41 | 1.41 | 1.41 | 1.41 | 1 x usual duration | 0 of 1 |
| 90 s recovery | resume | 308 | 0.00 | 9.62 | 10.29 | 19.64 | 16 x slower machine, 9 x usual duration, 5 x waiting for others | 7 of 49729 |
| 90 s recovery | retried upload | 308 | 0.40 | 8.97 | 9.86 | 15.58 | 15 x usual duration, 10 x waiting for others, 5 x slower machine | 0 of 5469 |
| 90 s recovery | repair | 44 | 1.00 | 8.09 | 12.47 | 17.05 | 4 x waiting for others | 0 of 45 |
| 125 s raid | raid join | 308 | 5.21 | 6.27 | 8.57 | 80.57 | 18 x slower machine, 12 x waiting for others | 0 of 398000 |
| 155 s partition | resume | 308 | 0.00 | 16.05 | 19.06 | 67.45 | 27 x slower machine, 2 x more work, 1 x waiting for others | 530 of 394170 |
| 155 s partition | retried upload | 308 | 0.40 | 12.47 | 13.99 | 22.09 | 13 x slower machine, 13 x waiting for others, 4 x fault | 126 of 32969 |
| 155 s partition | repair | 302 | 0.99 | 31.01 | 43.19 | never | 13 x fault, 13 x waiting for others, 2 x usual duration | 1 of 558 |
| 180 s recovery | return | 96 | 1.00 | 1.37 | 9.27 | 9.42 | 6 x fault, 3 x slower machine | 0 of 96 |
| 180 s recovery | resume | 308 | 0.00 | 10.53 | 12.52 | 42.48 | 26 x slower machine, 3 x waiting for others, 1 x more work | 487 of 58075 |
| 180 s recovery | retried upload | 308 | 0.40 | 11.14 | 13.71 | 21.35 | 21 x waiting for others, 9 x slower machine | 113 of 10227 |
| 180 s recovery | repair | 75 | 0.91 | 17.21 | 31.03 | never | 4 x slower machine, 3 x waiting for others | 5 of 93 |
| 195 s pause | resume | 308 | 0.00 | 10.66 | 11.89 | 27.48 | 22 x slower machine, 8 x waiting for others | 1122 of 72085 |
| 195 s pause | retried upload | 308 | 0.40 | 11.14 | 16.90 | 26.75 | 19 x waiting for others, 11 x slower machine | 70 of 7077 |
| 195 s pause | repair | 128 | 0.99 | 11.46 | 21.30 | never | 9 x waiting for others, 3 x slower machine | 23 of 161 |

Resumes and retried uploads occur in every phase, because some host is always stalled. So the rows of the two pauses show those stalls more than the injected fault, and the limit of a resume, its fastest request, says nothing.
Its target is 4 s. The hosts with the very last resume, upload or raid join had 43 to 71% of their time stolen, except in the first raid.

### Requests

Median; p99 in milliseconds (count). An upload includes the time of its body. The floor of a join is 207.

| Phase | raid join | join | resume | upload | retried upload | first save | key | lookup |
|---|---|---|---|---|---|---|---|---|
| broadcast starts |  |  |  | 222; 517 (688837) | 862; 1382 (255) | 1370; 3402 (60000) | 1466; 3651 (60000) |  |
| viewer ramp |  | 274; 2478 (2600000) | 753; 6310 (65928) | 244; 995 (1265523) | 1130; 6282 (23558) |  | 1166; 1515 (15) |  |
| 0 s steady |  | 302; 2117 (46889) | 1039; 9555 (17881) | 230; 884 (299156) | 1122; 10573 (1852) | 1218; 3302 (96) | 1229; 2512 (102) |  |
| 10 s raid+lookups | 231; 1233 (398000) | 312; 2123 (329184) | 1226; 10272 (264167) | 236; 908 (2070456) | 1099; 8851 (29254) | 1190; 3114 (577) | 1134; 2442 (574) | 28; unserved (600000) |
| 80 s pause |  | 342; 3427 (46790) | 562; 10496 (64441) | 258; 1064 (292931) | 1224; 10771 (5866) | 1123; 4202 (96) | 1132; 4778 (90) |  |
| 90 s recovery |  | 323; 3133 (46812) | 488; 7712 (49729) | 246; 1337 (295356) | 1215; 8429 (5469) | 1085; 6403 (91) | 1061; 1696 (99) |  |
| 100 s leave |  | 305; 1535 (117040) | 1145; 18829 (27287) | 230; 802 (744776) | 1096; 7725 (5471) | 1085; 2512 (226) | 1068; 1789 (231) |  |
| 125 s raid | 260; 2227 (398000) | 330; 6339 (140697) | 872; 26982 (165314) | 250; 1038 (878313) | 1163; unserved (15807) | 1170; 2909 (275) | 1121; 8890 (271) |  |
| 155 s partition |  | 439; 22336 (117068) | 1067; 15014 (514172) | 297; 1864 (715182) | 1301; 11283 (37653) | 1402; unserved (185) | 1194; 17728 (187) |  |
| 180 s recovery |  | 408; 8480 (70449) | 706; 34432 (91884) | 302; 1484 (437756) | 1136; unserved (12480) | 1395; unserved (138) | 1305; 4275 (126) |  |
| 195 s pause |  | 345; 4243 (70262) | 407; unserved (98708) | 277; 1382 (441285) | 1236; 10637 (8248) | 1160; 5126 (109) | 1099; 1701 (98) |  |

### Joins

Mean milliseconds of served joins. Wait is failed attempts and late starts. Queue is the servers' mean for a first body. First copy is the rest of the server's time before the headers, which includes its freshness query and any wait for a core.

| Phase | Joins | Count | Wait | Connection | Handshake | Lookup | Round trip | First copy | Queue | Body | Total |
|---|---|---|---|---|---|---|---|---|---|---|---|
| viewer ramp | join | 2600000 | 19.1 | 74.6 | 62.2 | 53.3 | 20.6 | 34.7 | 0.0061 | 148 | 413 |
|  | slowest 1% | 26975 | 1190 | 2277 | 1057 | 855 | 21.3 | 582 | 0.0061 | 253 | 6235 |
| 0 s steady | join | 46889 | 17.3 | 75.1 | 68.5 | 27.9 | 20.6 | 33.8 | 0.027 | 149 | 392 |
|  | slowest 1% | 476 | 1118 | 1477 | 589 | 280 | 24.3 | 309 | 0.027 | 362 | 4160 |
| 10 s raid+lookups | raid join | 398000 | 9.9 | 50.9 | 49.0 | 4.2 | 20.5 | 22.2 | 0.088 | 147 | 304 |
|  | slowest 1% | 4322 | 317 | 680 | 397 | 167 | 24.1 | 230 | 0.088 | 173 | 1989 |
| 80 s pause | join | 46790 | 29.2 | 117 | 95.6 | 45.7 | 20.6 | 48.5 | 0.073 | 151 | 507 |
|  | slowest 1% | 473 | 1641 | 2497 | 1073 | 480 | 25.1 | 432 | 0.073 | 286 | 6435 |
| 90 s recovery | join | 46811 | 33.1 | 98.8 | 87.1 | 41.1 | 20.6 | 42.7 | 0.15 | 151 | 475 |
|  | slowest 1% | 485 | 1841 | 1502 | 711 | 329 | 24.2 | 311 | 0.15 | 351 | 5070 |
| 100 s leave | join | 117024 | 17.6 | 71.6 | 71.0 | 31.2 | 20.5 | 29.1 | 0.039 | 150 | 391 |
|  | slowest 1% | 1300 | 1041 | 1067 | 596 | 300 | 21.7 | 270 | 0.039 | 411 | 3707 |
| 125 s raid | raid join | 398000 | 92.6 | 92.6 | 72.9 | 8.5 | 20.6 | 37.6 | 0.047 | 149 | 474 |
|  | slowest 1% | 4113 | 7197 | 3329 | 1045 | 349 | 27.1 | 660 | 0.047 | 269 | 12877 |
| 155 s partition | join | 116742 | 1973 | 156 | 122 | 72.7 | 23.4 | 65.1 | 3.5 | 181 | 2596 |
|  | slowest 1% | 1214 | 22977 | 1693 | 853 | 606 | 30.5 | 534 | 3.5 | 962 | 27659 |
| 180 s recovery | join | 70350 | 377 | 135 | 111 | 55.9 | 20.7 | 65.4 | 0.59 | 159 | 924 |
|  | slowest 1% | 828 | 6613 | 2073 | 985 | 339 | 22.7 | 657 | 0.59 | 583 | 11273 |
| 195 s pause | join | 70029 | 27.2 | 104 | 90.8 | 39.6 | 20.6 | 54.6 | 0.24 | 157 | 493 |
|  | slowest 1% | 708 | 1439 | 2337 | 1037 | 332 | 25.8 | 896 | 0.24 | 735 | 6802 |

### Machines

Percent of all cores' time, until 90% of the hosts had finished. Sending is the part of the kernel's time that profiles show in writes to sockets, plus interrupts. The last columns overlap the others: the share of time in which a host had a thread waiting for a core, and the milliseconds of a disk commit.

| Phase | Seconds | Computing | Sending | Other kernel | Disk | Stolen | Idle | Run queue | Commit |
|---|---|---|---|---|---|---|---|---|---|
| fleet start | 14.8 | 6.3 | 0.52 | 10.2 | 0.24 | 10.8 | 71.9 | 5.0 | 0 |
| broadcast starts | 43.0 | 5.3 | 3.4 | 9.5 | 3.3 | 19.5 | 58.9 | 12.3 | 5.0 |
| viewer ramp | 43.0 | 19.7 | 6.2 | 19.4 | 2.6 | 17.7 | 34.3 | 37.2 | 5.6 |
| 0 s steady | 10.0 | 19.1 | 6.7 | 20.3 | 2.6 | 12.8 | 38.5 | 32.5 | 4.3 |
| 10 s raid+lookups | 60.9 | 21.3 | 6.9 | 21.4 | 2.4 | 12.5 | 35.4 | 36.8 | 4.6 |
| 80 s pause | 10.0 | 21.5 | 6.9 | 21.6 | 2.4 | 16.2 | 31.4 | 41.3 | 5.6 |
| 90 s recovery | 10.0 | 22.7 | 7.0 | 21.8 | 2.3 | 13.3 | 32.9 | 39.6 | 4.9 |
| 100 s leave | 25.0 | 22.2 | 6.9 | 21.7 | 2.3 | 10.5 | 36.4 | 36.4 | 4.2 |
| 125 s raid | 8.6 | 26.5 | 7.3 | 22.9 | 2.0 | 11.7 | 29.6 | 45.5 | 5.1 |
| 155 s partition | 19.1 | 29.1 | 7.6 | 24.5 | 2.0 | 9.6 | 27.2 | 48.5 | 5.4 |
| 180 s recovery | 13.7 | 28.0 | 7.5 | 23.6 | 2.1 | 12.9 | 25.9 | 48.9 | 6.0 |
| 195 s pause | 15.0 | 26.6 | 7.3 | 23.5 | 2.0 | 11.6 | 29.0 | 46.3 | 5.4 |

### Product, load generator and test bed

Busy cores of 2,046, and in parentheses threads that waited for a core. The test bed is the emulator and the measurement inside the processes, and all else on the hosts, such as tunnels.
The last two columns include the tunnels' own TCP packets, which were about 60% of those of the one host that I sampled.

| Phase | Servers | Directory nodes | etcd | Load generator | Test bed inside | Test bed outside | Product writes/s | Load writes/s | All TCP packets/s | Lost/s |
|---|---|---|---|---|---|---|---|---|---|---|
| fleet start | 26.7 (14.1) | 4.2 (2.3) | 3.0 (1.4) | 90.3 (18.6) | 0 | 31.0 | 38960 | 12.5 | 414889 | 112 |
| broadcast starts | 126 (127) | 18.8 (15.2) | 7.7 (4.1) | 50.1 (58.1) | 9.8 | 170 | 312326 | 52986 | 3071885 | 1812 |
| viewer ramp | 358 (1037) | 19.4 (16.5) | 3.2 (1.0) | 183 (484) | 27.0 | 342 | 1771346 | 1038632 | 15382867 | 48700 |
| 0 s steady | 358 (769) | 12.4 (5.1) | 3.5 (1.6) | 138 (290) | 27.4 | 406 | 2427935 | 1471160 | 18355816 | 26299 |
| 10 s raid+lookups | 387 (990) | 15.2 (9.3) | 3.8 (1.5) | 163 (426) | 28.9 | 422 | 2590958 | 1598684 | 19877976 | 33327 |
| 80 s pause | 402 (1271) | 15.1 (10.1) | 4.1 (1.3) | 170 (645) | 30.7 | 404 | 2713969 | 1684940 | 20427517 | 51179 |
| 90 s recovery | 425 (1177) | 14.7 (9.7) | 4.4 (0.97) | 155 (467) | 29.6 | 427 | 2731336 | 1671764 | 20828376 | 40326 |
| 100 s leave | 399 (974) | 13.3 (6.2) | 3.9 (0.98) | 162 (396) | 29.2 | 433 | 2583402 | 1576102 | 20270320 | 25960 |
| 125 s raid | 419 (1274) | 18.6 (12.8) | 4.3 (1.2) | 174 (552) | 30.3 | 437 | 2752345 | 1712478 | 21367326 | 56953 |
| 155 s partition | 508 (1850) | 22.8 (14.0) | 7.1 (2.8) | 186 (748) | 34.2 | 482 | 3161043 | 1764529 | 24974926 | 76918 |
| 180 s recovery | 494 (1884) | 26.0 (20.0) | 7.5 (2.3) | 179 (742) | 34.3 | 467 | 3145895 | 1729439 | 24119724 | 68488 |
| 195 s pause | 477 (1657) | 18.5 (12.0) | 4.7 (1.4) | 183 (755) | 33.8 | 460 | 3061063 | 1737579 | 23585354 | 51645 |

### CPU time by purpose

Milliseconds a second, of all processes. Purposes that never reached 2,000 are omitted.

| Role | Purpose | broadcast starts | viewer ramp | 0 s steady | 125 s raid | 155 s partition | 195 s pause |
|---|---|---|---|---|---|---|---|
| server | delivery | 1452 | 95948 | 116110 | 143320 | 173814 | 160812 |
| server | save | 41152 | 51902 | 48489 | 55717 | 70772 | 68767 |
| server | scheduler | 32111 | 43029 | 47962 | 49501 | 49662 | 51496 |
| server | replica | 4458 | 28116 | 35193 | 35444 | 42090 | 39815 |
| server | transport | 14220 | 28674 | 29386 | 31987 | 41533 | 37655 |
| server | socket writes | 9889 | 22087 | 25688 | 27263 | 29012 | 28730 |
| server | handshakes | 2837 | 46589 | 10937 | 22598 | 26344 | 21846 |
| server | garbage collection | 3631 | 15488 | 16500 | 23952 | 37937 | 34391 |
| server | link emulator | 4164 | 15548 | 19115 | 21081 | 24075 | 23440 |
| server | etcd | 10533 | 7404 | 7040 | 6735 | 9281 | 8173 |
| server | reports | 2107 | 7485 | 8311 | 8493 | 12434 | 9872 |
| server | proofs | 455 | 7067 | 8650 | 9259 | 10742 | 10377 |
| server | other | 2089 | 3142 | 2992 | 3440 | 3416 | 3783 |
| server | measurement | 2710 | 2923 | 3098 | 2866 | 2734 | 2999 |
| directory | reports | 1440 | 3794 | 3686 | 5943 | 6306 | 5587 |
| directory | scheduler | 4240 | 4265 | 2622 | 3899 | 3931 | 3879 |
| directory | transport | 2440 | 2174 | 2463 | 3366 | 3923 | 3461 |
| directory | lookups | 2206 | 4735 | 673 | 1264 | 1250 | 1064 |
| directory | handshakes | 2770 | 1173 | 975 | 1286 | 1524 | 1329 |
| directory | garbage collection | 1150 | 1061 | 900 | 1288 | 2145 | 1558 |
| directory | etcd | 3466 | 189 | 265 | 416 | 2639 | 612 |
| metadata | etcd | 6910 | 3033 | 3346 | 4066 | 6087 | 4259 |
| worker | clients | 12858 | 87631 | 90359 | 103437 | 112321 | 108215 |
| worker | handshakes | 8174 | 55010 | 11787 | 26987 | 31929 | 27858 |
| worker | scheduler | 23827 | 19251 | 15487 | 17266 | 16186 | 22088 |
| worker | socket writes | 2282 | 14141 | 17469 | 18926 | 18706 | 18184 |
| worker | link emulator | 1392 | 6914 | 4209 | 5074 | 6079 | 6148 |
| worker | garbage collection | 0 | 2936 | 325 | 4146 | 4685 | 3415 |
| worker | transport | 2921 | 3689 | 2476 | 2806 | 2650 | 3013 |

### Writes by purpose

Socket writes a second, of all processes. Purposes that never reached 10,000 are omitted.

| Role | Purpose | broadcast starts | viewer ramp | 0 s steady | 125 s raid | 155 s partition | 195 s pause |
|---|---|---|---|---|---|---|---|
| server | delivery | 274 | 852167 | 1416962 | 1677825 | 1795645 | 1798869 |
| server | proofs | 1941 | 234250 | 325267 | 331485 | 448155 | 411180 |
| server | replica | 3546 | 159842 | 247270 | 236239 | 263481 | 262149 |
| server | pings, acks, assignments | 124929 | 177882 | 181057 | 176136 | 168559 | 181873 |
| server | save | 60847 | 100587 | 107465 | 124752 | 203712 | 142890 |
| server | heartbeats | 25283 | 44637 | 67049 | 87485 | 113195 | 138085 |
| server | link emulator | 7523 | 75590 | 23708 | 44055 | 73484 | 46181 |
| server | reports | 17585 | 32610 | 25115 | 27366 | 41023 | 32382 |
| server | handshakes | 3017 | 62594 | 14465 | 31402 | 38425 | 30813 |
| server | etcd | 16791 | 7324 | 7563 | 9431 | 13874 | 10164 |
| directory | reports | 12459 | 20352 | 18233 | 25346 | 36698 | 25568 |
| directory | lookups | 11609 | 68417 | 5598 | 8029 | 9748 | 9232 |
| metadata | etcd | 25948 | 8511 | 9798 | 13698 | 24151 | 14753 |
| worker | clients | 39437 | 910670 | 1439941 | 1647108 | 1685230 | 1673649 |
| worker | handshakes | 13549 | 127961 | 31220 | 65370 | 79299 | 63931 |
| worker | link emulator | 6812 | 64288 | 15793 | 33224 | 41098 | 32656 |

### Cost of one operation

The servers' microseconds for its purposes (with their part of garbage collection, scheduler and transport); writes; bytes. A save includes the heartbeats. Copy and replica divide the same cost, with proofs: by the copied segments, and by the seconds of all replicas, origins included. The last column divides everything by the deliveries.

| Phase | Deliveries/s | Saves/s | Copies/s | Delivery | Save | Copy | Replica | Handshake | Product µs; load µs; packets |
|---|---|---|---|---|---|---|---|---|---|
| 0 s steady | 1326414 | 30165 | 129853 | 99.0 (136); 1.1; 1248 | 1762 (2416); 11.8; 1827 | 385 (528); 4.4; 685 | 134 (184); 1.5; 239 | 791 (1084); 1.0; 1770 | 282; 104; 13.8 |
| 125 s raid | 1502777 | 29744 | 125165 | 107 (144); 1.1; 1286 | 2033 (2747); 13.1; 1987 | 403 (545); 4.5; 696 | 136 (184); 1.5; 235 | 742 (1002); 1.0; 1734 | 294; 115; 14.2 |
| 155 s partition | 1477086 | 29965 | 142830 | 129 (175); 1.2; 1360 | 2551 (3451); 16.2; 2821 | 417 (564); 5.0; 792 | 142 (192); 1.7; 270 | 726 (982); 1.0; 1759 | 364; 126; 16.9 |
| 195 s pause | 1528706 | 30002 | 142115 | 116 (159); 1.2; 1303 | 2470 (3371); 15.4; 2251 | 398 (544); 4.7; 718 | 142 (194); 1.7; 257 | 737 (1006); 1.0; 1742 | 327; 120; 15.4 |

### The limit

One operation of a trivial program, and of the servers in the measured period, with their overhead. The last row has the cores for all of these operations, and those of the whole product.
The trivial program ran on three hosts of the rehearsal. They took 7.4 to 9.8 µs for a delivery, 189 to 411 for a save, 5.7 to 7.6 for a copy and 438 to 593 for a handshake; the table uses the third host.

| Operation | Least µs | System calls | Writes | Packets of both ends | Bytes | Measured µs | Measured writes | Ratio of µs |
|---|---|---|---|---|---|---|---|---|
| delivery | 7.4 | 2.0 | 1.0 | 2.0 | 822 | 150 | 1.1 | 20.2 |
| save | 189 | 10.0 | 3.0 | 6.6 | 750 | 2854 | 13.6 | 15.1 |
| copy | 5.7 | 2.0 | 1.0 | 1.5 | 364 | 537 | 4.6 | 94.4 |
| handshake | 469 | 5.0 | 1.0 | 7.5 | 1811 | 1018 | 1.0 | 2.2 |
| cores | 29.6 |  |  |  |  | 444 |  | 15.0 |

## After the lower costs and the avoidance of slow servers

**Question.** The run above showed that stalled hosts make the tail. Since then the servers have become [cheaper](lower-costs.md), the directory avoids slow ones, and a server refuses starts on full cores.
Do these reduce the violations and the raids' p99 at full size, or do the two new rules move work back and forth when some hosts always stall? On one machine, all servers share their stalls and there is one region's worth of them.
The commands and the hosts' sizes are the same, so no rehearsal precedes the run.

Measured at 3f1acc28, once with seed 1, on other machines of the same sizes, for 412 core-hours. A first launch had a wrong flag, and started no node.

| | f78689c3 | 3f1acc28 |
|---|---|---|
| Violations; target 0 | 618,509; invalid | **80,652**; invalid |
| Raid join p99, ms; target 300 | 1,233 and 2,227 | **515 and 1,184** |
| Fetches without an answer | 308 of 266,442 | 0 of 265,985 |
| Segments that publishers gave up | 5,889 | 17 |
| Undecided failures | 492 | 0 |
| The product's cores; over the limit | 444; 15.0 | 324; 11.6 |
| Busy; stolen cores of a host | 3.0; 0.7 | 2.5; 0.6 |
| From outside, median; busiest: first raid | 75%; 89% | 67%; 80% |
| The same in the partition | 79%; 92% | 70%; 85% |

Both targets are still missed. The run is invalid because a load worker was up to 5.2 s late. The violations are 54,174 drops, 15,460 skips, 7,346 late deliveries and 3,672 late saves, and faults excused 176,647 more.
No segment was lost, no number had two contents, and there was no disorder or missing marker. The machines differ, so this is no controlled comparison, and it does not separate the changes' gains.
The load generator, which changed little, also took 14% less time.

| Cores stolen in the host's worst 5 s | Hosts | Violations at its servers: all; the median host's | At its clients: all; median |
|---|---|---|---|
| Under 1 | 44 | 6,494; 94 | 5,541; 103 |
| 1 to 2 | 97 | 9,642; 93 | 12,908; 99 |
| 2 to 3 | 120 | 14,112; 88 | 26,203; 102 |
| 3 to 6 | 47 | 46,726; 101 | 35,994; 131 |

**The violations are now concentrated at few hosts.** About as many hosts stalled as before, but the median host had a tenth of the violations. The servers of 12 hosts had 60% of those that name a server.
The first stall of a server still drops its viewers, because nothing predicts it. Viewers moved 851,673 times, and the raid's replicas reversed once, so no oscillation shows.

**The cut-off region refused its new viewers for about 19 s.** In the partition, 12,314 joins were refused and their p99 was 16 s, although 13 regions had room. That region's admitted viewers got 96,394 refusals.
The last pause, of a whole host, had a resume p99 of 12.3 s and a failover p99 of 8.6 s. The former came from [a stalled host of the load generator](full-size-symptoms.md), and was 6.1 s without it.

The following tables have the definitions above, and the same limits.

| Phase | Requests | Hosts | Limit | Half | 90% | Last | Why the last tenth were last | Unserved |
|---|---|---|---|---|---|---|---|---|
| fleet start | start | 355 | 4.99 | 11.01 | 11.22 | 11.75 | 35 x usual duration | 0 of 355 |
| broadcast starts | first save | 308 | 40.50 | 42.32 | 42.86 | 43.40 | 18 x usual duration, 8 x waiting for others, 4 x slower machine | 0 of 60000 |
| viewer ramp | join | 308 | 40.21 | 40.54 | 41.26 | 43.42 | 28 x slower machine, 2 x waiting for others | 0 of 2600000 |
| 10 s raid+lookups | raid join | 308 | 60.21 | 60.20 | 60.33 | 61.03 | 25 x slower machine, 5 x waiting for others | 0 of 398000 |
| 80 s pause | resume | 307 | 0.21 | 2.93 | 3.67 | 5.75 | 29 x slower machine, 1 x usual duration | 0 of 2497 |
| 80 s pause | retried upload | 256 | 0.40 | 5.45 | 8.03 | 9.98 | 25 x usual duration | 0 of 570 |
| 80 s pause | repair | 19 | 1.07 | 6.05 | 8.26 | 8.29 | 1 x waiting for others | 0 of 20 |
| 90 s recovery | return | 1 | 1.28 | 1.28 | 1.28 | 1.28 | 1 x usual duration | 0 of 1 |
| 90 s recovery | resume | 308 | 0.21 | 8.10 | 9.79 | 12.54 | 14 x slower machine, 14 x usual duration, 2 x waiting for others | 0 of 17524 |
| 90 s recovery | retried upload | 280 | 0.40 | 6.87 | 9.54 | 11.63 | 18 x usual duration, 5 x slower machine, 5 x waiting for others | 0 of 1078 |
| 90 s recovery | repair | 58 | 1.00 | 10.40 | 14.38 | 16.44 | 5 x waiting for others | 0 of 76 |
| 125 s raid | raid join | 308 | 5.21 | 6.04 | 8.97 | 13.04 | 16 x slower machine, 14 x waiting for others | 0 of 398000 |
| 155 s partition | resume | 308 | 0.21 | 15.87 | 17.06 | 31.15 | 27 x slower machine, 2 x waiting for others, 1 x fault | 60 of 256026 |
| 155 s partition | retried upload | 308 | 0.40 | 10.17 | 12.35 | 14.16 | 14 x waiting for others, 9 x fault, 7 x slower machine | 0 of 14589 |
| 155 s partition | repair | 308 | 1.00 | 28.16 | 37.38 | 48.45 | 8 x fault, 8 x waiting for others, 7 x usual duration | 0 of 460 |
| 180 s recovery | return | 96 | 1.00 | 1.36 | 4.11 | never | 5 x fault, 4 x slower machine | 2 of 96 |
| 180 s recovery | resume | 308 | 0.21 | 7.83 | 9.43 | 12.62 | 17 x usual duration, 7 x slower machine, 6 x waiting for others | 6 of 18413 |
| 180 s recovery | retried upload | 308 | 0.40 | 9.34 | 10.58 | 11.95 | 27 x usual duration, 3 x slower machine | 0 of 3435 |
| 180 s recovery | repair | 91 | 0.99 | 12.48 | 20.40 | 26.40 | 6 x waiting for others, 3 x slower machine | 0 of 137 |
| 195 s pause | resume | 308 | 0.21 | 8.85 | 9.87 | 13.80 | 16 x waiting for others, 12 x slower machine, 1 x more work | 6 of 20082 |
| 195 s pause | retried upload | 300 | 0.40 | 9.02 | 10.39 | 12.48 | 20 x usual duration, 8 x waiting for others, 2 x slower machine | 0 of 1409 |
| 195 s pause | repair | 91 | 1.00 | 10.40 | never | never | 7 x waiting for others, 2 x slower machine | 13 of 119 |

| Phase | raid join | join | resume | upload | retried upload | first save | key | lookup |
|---|---|---|---|---|---|---|---|---|
| broadcast starts |  |  |  | 201; 420 (689784) | 520; 600 (9) | 1088; 1918 (60000) | 1154; 1781 (60000) |  |
| viewer ramp |  | 245; 635 (2600000) | 247; 4515 (1639) | 208; 525 (1286836) | 880; 2784 (3094) |  | 1090; 1379 (15) |  |
| 0 s steady |  | 285; 738 (46889) | 692; 8090 (16533) | 206; 478 (298574) | 2717; 9734 (987) | 1038; 2616 (96) | 1054; 3754 (102) |  |
| 10 s raid+lookups | 219; 513 (398000) | 288; 716 (329184) | 1798; 7827 (17947) | 207; 476 (2095332) | 788; 7072 (4991) | 1011; 1979 (577) | 1039; 1656 (574) | 26; 137 (600000) |
| 80 s pause |  | 288; 716 (46790) | 181; 1511 (2497) | 209; 517 (299402) | 766; 1642 (570) | 996; 1898 (97) | 1077; 1758 (90) |  |
| 90 s recovery |  | 289; 696 (46812) | 530; 5958 (17524) | 210; 478 (298622) | 1325; 6758 (1078) | 989; 1736 (90) | 1017; 1661 (99) |  |
| 100 s leave |  | 291; 874 (117040) | 696; 8960 (10848) | 212; 568 (746928) | 830; 6406 (2788) | 1004; 1981 (226) | 1050; 1666 (231) |  |
| 125 s raid | 226; 1182 (398000) | 291; 946 (140697) | 300; 2594 (22022) | 214; 585 (895099) | 1011; 3178 (4308) | 1065; 2362 (278) | 1064; 1766 (273) |  |
| 155 s partition |  | 311; 16115 (117068) | 2262; 10074 (271738) | 241; 732 (733150) | 1110; 4557 (17297) | 1174; unserved (185) | 1110; 16691 (188) |  |
| 180 s recovery |  | 299; 1121 (70449) | 1035; 7200 (20605) | 230; 692 (446356) | 1018; 7373 (3726) | 1113; 2925 (139) | 1075; 2650 (127) |  |
| 195 s pause |  | 292; 867 (70262) | 198; 8019 (21166) | 222; 548 (448341) | 883; 8173 (1814) | 1015; 1747 (109) | 1038; 1734 (98) |  |

| Phase | Joins | Count | Wait | Connection | Handshake | Lookup | Round trip | First copy | Queue | Body | Total |
|---|---|---|---|---|---|---|---|---|---|---|---|
| viewer ramp | join | 2600000 | 1.7 | 27.9 | 32.5 | 29.3 | 20.5 | 13.7 | 6.9e-05 | 146 | 271 |
|  | slowest 1% | 27561 | 47.6 | 246 | 173 | 132 | 20.7 | 115 | 6.9e-05 | 158 | 892 |
| 0 s steady | join | 46889 | 6.6 | 54.7 | 50.0 | 19.2 | 20.5 | 17.6 | 1e-05 | 146 | 315 |
|  | slowest 1% | 485 | 479 | 1693 | 536 | 234 | 22.9 | 244 | 1e-05 | 221 | 3429 |
| 10 s raid+lookups | raid join | 398000 | 1.8 | 27.6 | 31.8 | 0.9 | 20.5 | 8.9 | 0.00067 | 146 | 237 |
|  | slowest 1% | 4046 | 47.1 | 280 | 163 | 40.4 | 21.1 | 109 | 0.00067 | 159 | 820 |
| 80 s pause | join | 46790 | 1.7 | 42.9 | 49.5 | 20.5 | 20.5 | 15.9 | 0.0028 | 146 | 297 |
|  | slowest 1% | 538 | 20.6 | 281 | 190 | 123 | 20.5 | 107 | 0.0028 | 155 | 896 |
| 90 s recovery | join | 46812 | 3.3 | 45.1 | 49.4 | 20.5 | 20.5 | 16.8 | 0.0021 | 146 | 302 |
|  | slowest 1% | 493 | 179 | 643 | 242 | 127 | 21.4 | 169 | 0.0021 | 176 | 1557 |
| 100 s leave | join | 117040 | 3.2 | 48.0 | 53.4 | 22.9 | 20.5 | 18.2 | 0.0011 | 146 | 312 |
|  | slowest 1% | 1321 | 128 | 525 | 305 | 173 | 20.8 | 178 | 0.0011 | 185 | 1515 |
| 125 s raid | raid join | 398000 | 9.3 | 40.8 | 44.8 | 3.7 | 20.5 | 18.8 | 0.0056 | 146 | 284 |
|  | slowest 1% | 4335 | 260 | 503 | 407 | 120 | 21.2 | 296 | 0.0056 | 166 | 1774 |
| 155 s partition | join | 117057 | 763 | 67.2 | 72.1 | 45.5 | 24.5 | 27.0 | 2.7 | 163 | 1165 |
|  | slowest 1% | 1180 | 16874 | 146 | 150 | 280 | 54.3 | 26.7 | 2.7 | 269 | 17803 |
| 180 s recovery | join | 70449 | 6.9 | 58.2 | 60.9 | 27.1 | 21.3 | 24.8 | 0.056 | 150 | 349 |
|  | slowest 1% | 780 | 350 | 770 | 372 | 226 | 31.9 | 179 | 0.056 | 215 | 2144 |
| 195 s pause | join | 70262 | 5.2 | 48.0 | 53.0 | 22.0 | 20.5 | 19.6 | 0.022 | 147 | 315 |
|  | slowest 1% | 755 | 255 | 654 | 291 | 165 | 21.1 | 189 | 0.022 | 228 | 1803 |

| Phase | Seconds | Computing | Sending | Other kernel | Disk | Stolen | Idle | Run queue | Commit |
|---|---|---|---|---|---|---|---|---|---|
| fleet start | 11.2 | 6.9 | 0.42 | 11.9 | 0.17 | 4.5 | 76.1 | 3.5 | 0 |
| broadcast starts | 42.9 | 4.7 | 3.1 | 8.1 | 2.8 | 9.0 | 72.3 | 7.0 | 2.7 |
| viewer ramp | 41.3 | 15.8 | 5.8 | 17.7 | 2.6 | 11.7 | 46.4 | 24.5 | 3.3 |
| 0 s steady | 10.0 | 14.5 | 6.0 | 17.6 | 2.7 | 10.3 | 48.9 | 21.8 | 2.9 |
| 10 s raid+lookups | 60.3 | 16.1 | 6.2 | 18.7 | 2.6 | 10.2 | 46.2 | 24.9 | 3.0 |
| 80 s pause | 8.0 | 16.5 | 6.2 | 19.1 | 2.5 | 10.3 | 45.5 | 26.5 | 3.0 |
| 90 s recovery | 9.8 | 16.4 | 6.3 | 19.1 | 2.6 | 10.8 | 44.7 | 26.0 | 3.1 |
| 100 s leave | 25.0 | 17.0 | 6.3 | 19.1 | 2.6 | 11.8 | 43.2 | 27.6 | 3.4 |
| 125 s raid | 9.0 | 20.9 | 6.7 | 20.9 | 2.3 | 10.6 | 38.6 | 34.4 | 3.4 |
| 155 s partition | 17.1 | 22.2 | 7.0 | 22.4 | 2.7 | 10.9 | 34.9 | 37.9 | 4.0 |
| 180 s recovery | 10.6 | 21.0 | 7.0 | 22.0 | 2.7 | 11.4 | 35.9 | 36.3 | 3.8 |
| 195 s pause | 10.4 | 19.6 | 6.6 | 21.2 | 2.4 | 10.9 | 39.4 | 33.5 | 3.6 |

| Phase | Servers | Directory nodes | etcd | Load generator | Test bed inside | Test bed outside | Product writes/s | Load writes/s | All TCP packets/s | Lost/s |
|---|---|---|---|---|---|---|---|---|---|---|
| fleet start | 19.6 (6.4) | 3.3 (0.76) | 1.9 (0.24) | 72.2 (8.2) | 0 | 21.6 | 32247 | 12.1 | 349276 | 20.1 |
| broadcast starts | 99.2 (44.0) | 15.3 (6.8) | 6.5 (1.6) | 39.8 (19.4) | 8.8 | 162 | 275182 | 52142 | 2850336 | 1280 |
| viewer ramp | 264 (375) | 15.4 (7.3) | 2.2 (0.35) | 160 (198) | 23.9 | 340 | 1465765 | 1013436 | 13329274 | 30459 |
| 0 s steady | 260 (310) | 9.4 (4.2) | 2.8 (0.53) | 119 (128) | 23.2 | 369 | 1968409 | 1413453 | 15516443 | 13844 |
| 10 s raid+lookups | 277 (365) | 12.1 (5.3) | 2.8 (0.69) | 140 (179) | 24.3 | 388 | 2133492 | 1555172 | 16956359 | 11155 |
| 80 s pause | 286 (412) | 11.3 (5.0) | 2.7 (0.65) | 149 (259) | 25.0 | 386 | 2249786 | 1658449 | 17629206 | 8881 |
| 90 s recovery | 295 (410) | 11.4 (6.2) | 2.9 (0.57) | 130 (175) | 24.8 | 395 | 2230306 | 1621768 | 17455608 | 14406 |
| 100 s leave | 300 (477) | 11.4 (5.9) | 3.1 (0.84) | 146 (216) | 26.2 | 385 | 2153294 | 1536438 | 17225547 | 12956 |
| 125 s raid | 309 (537) | 16.4 (7.5) | 3.0 (0.53) | 149 (254) | 26.3 | 410 | 2304261 | 1672133 | 18534647 | 18558 |
| 155 s partition | 376 (937) | 17.4 (7.5) | 5.2 (1.3) | 166 (406) | 30.1 | 433 | 2602540 | 1735355 | 21060400 | 38480 |
| 180 s recovery | 362 (827) | 24.0 (14.1) | 4.9 (0.77) | 145 (323) | 29.5 | 449 | 2611772 | 1681401 | 20761573 | 26802 |
| 195 s pause | 334 (640) | 13.7 (5.7) | 3.3 (0.46) | 163 (364) | 28.3 | 422 | 2464632 | 1668546 | 19569626 | 18098 |

| Role | Purpose | broadcast starts | 0 s steady | 10 s raid+lookups | 125 s raid | 155 s partition | 180 s recovery |
|---|---|---|---|---|---|---|---|
| server | delivery | 1589 | 98009 | 107118 | 117193 | 132624 | 130846 |
| server | save | 32824 | 37884 | 38855 | 41681 | 53274 | 55539 |
| server | scheduler | 24348 | 37635 | 38257 | 41686 | 48733 | 47389 |
| server | socket writes | 7920 | 22168 | 23214 | 25016 | 27140 | 28350 |
| server | handshakes | 2293 | 8517 | 12492 | 17827 | 20577 | 14596 |
| server | replica | 2653 | 17210 | 16570 | 17599 | 22936 | 19199 |
| server | link emulator | 3762 | 15552 | 16198 | 17958 | 20281 | 20345 |
| server | peer transport | 7915 | 12983 | 13132 | 13888 | 18218 | 18250 |
| server | garbage collection | 2863 | 8512 | 9822 | 13309 | 21513 | 20769 |
| server | transport | 3372 | 4777 | 5600 | 7581 | 9858 | 8686 |
| server | reports | 2030 | 3882 | 3835 | 4222 | 6791 | 5337 |
| server | proofs | 449 | 4380 | 4231 | 4415 | 6568 | 5433 |
| server | measurement | 2390 | 2733 | 2596 | 2635 | 2835 | 2713 |
| directory | reports | 1401 | 2985 | 3976 | 5899 | 4595 | 9440 |
| directory | scheduler | 2813 | 1888 | 2327 | 3152 | 3022 | 3658 |
| directory | lookups | 2018 | 505 | 1310 | 1212 | 992 | 1614 |
| metadata | etcd | 5928 | 2621 | 2708 | 2891 | 4517 | 4089 |
| worker | clients | 12535 | 75867 | 84072 | 90451 | 96887 | 91072 |
| worker | handshakes | 6730 | 9844 | 14556 | 20734 | 25114 | 17820 |
| worker | scheduler | 15410 | 13441 | 17780 | 15630 | 15579 | 13737 |
| worker | socket writes | 2256 | 16704 | 17382 | 18302 | 18675 | 17697 |
| worker | link emulator | 1294 | 3908 | 4533 | 4637 | 5738 | 5302 |
| worker | garbage collection | 0 | 612 | 3782 | 1442 | 6561 | 2357 |
| worker | transport | 2898 | 2373 | 2701 | 2579 | 2818 | 2544 |

| Operation | Least µs | System calls | Writes | Packets of both ends | Bytes | Measured µs | Measured writes | Ratio of µs |
|---|---|---|---|---|---|---|---|---|
| delivery | 7.4 | 2.0 | 1.0 | 2.0 | 822 | 114 | 1.1 | 15.4 |
| save | 189 | 10.0 | 3.0 | 6.6 | 750 | 2334 | 11.1 | 12.3 |
| copy | 5.7 | 2.0 | 1.0 | 1.5 | 364 | 329 | 2.4 | 57.7 |
| handshake | 469 | 5.0 | 1.0 | 7.5 | 1811 | 808 | 1.0 | 1.7 |
| cores | 28.0 |  |  |  |  | 324 |  | 11.6 |

## The last run of 0.8.0

**Question.** Since 3f1acc28, a region that is cut off sends its new viewers elsewhere, the refusal of starts has changed twice, and a change that admitted more joins in a surge was undone. All of that was measured only on one machine.
Does the cut-off region still refuse joins for 19 s, do 60,000 starts still succeed, and does every acknowledged segment stay fetchable with one content? Only the full fleet has 14 regions and those rates.
The hosts' sizes and the commands are the same. There is one run, with seed 1, whatever its result.

Measured at e51e83c8, once, on other machines of the same sizes, for 429 core-hours.

| | 3f1acc28 | e51e83c8 |
|---|---|---|
| Violations; target 0 | 80,652; invalid | **54,677**; invalid |
| Raid join p99, ms; target 300 | 515 and 1,184 | **934 and 1,542** |
| Joins refused in the partition | 12,314 | 20,664 |
| Refusals of the cut-off region's admitted viewers | 96,394 | 22,858 |
| Resume p99 after the loss of a host, ms | 12,300 | 3,315 |
| Lookup p99, ms | 137 | 1,429 |
| Fetches without an answer | 0 of 265,985 | 0 of 266,141 |
| Segments that publishers gave up | 17 | 25 |
| The product's cores; over the limit | 324; 11.6 | 381; 13.8 |
| µs for a delivery: a server; the load generator | 225; 104 | 263; 126 |
| From outside, median; busiest: first raid | 67%; 80% | 78%; 92% |
| The same in the partition | 70%; 85% | 83%; 97% |

**Both targets are missed, and the raids were slower than before.** The run is invalid because a load worker was up to 6.5 s late. The violations are 38,758 drops, 7,470 skips, 4,654 late saves and 3,795 late deliveries,
and faults excused 79,002 more. The clients of one host, which lost 736 core-seconds to its hypervisor, had 11,632 of them.
The servers took 17% more time for a delivery, and the load generator, which had hardly changed, 21%. So these machines were probably slower, and the run neither shows nor excludes a regression.
On one quiet machine, [the raid's p99 is unchanged](lower-costs.md).

- **Nothing saved was lost.** 8,454,978 acknowledgements and 343,703,835 deliveries had no second content, disorder or missing marker. All 60,000 starts succeeded, with a first save's p99 of 2.5 s.
- **Joins in the partition are still refused,** over 500 a second from its 4th to its 18th second, and their p99 was 16 s. My guess that 2a7ac364 had removed the cause was wrong, or incomplete.
  The undone [allowance for joins in a surge](bug-standby-shares-collapse-in-a-partition.md) may explain the rise. That is not traced.
- **Not traced either:** the lookups' p99, six uploads that ended with 503, and the first saves that had not come by the run's end, of broadcasts that began in the partition and just after it.
  The 63 answers of 404 all preceded their stream's first save.

| Phase | Requests | Hosts | Limit | Half | 90% | Last | Why the last tenth were last | Unserved |
|---|---|---|---|---|---|---|---|---|
| fleet start | start | 355 | 3.48 | 9.75 | 10.96 | 12.07 | 35 x usual duration | 0 of 355 |
| broadcast starts | first save | 308 | 40.54 | 42.96 | 43.41 | 44.32 | 20 x usual duration, 5 x slower machine, 5 x waiting for others | 0 of 60000 |
| viewer ramp | join | 308 | 40.23 | 40.91 | 44.86 | 65.14 | 18 x waiting for others, 12 x slower machine | 0 of 2600000 |
| 10 s raid+lookups | raid join | 308 | 60.21 | 60.22 | 60.51 | 61.45 | 22 x slower machine, 7 x waiting for others, 1 x more work | 0 of 398000 |
| 80 s pause | resume | 308 | 0.21 | 8.92 | 10.22 | 13.12 | 16 x usual duration, 11 x slower machine, 2 x waiting for others | 0 of 4477 |
| 80 s pause | retried upload | 305 | 0.40 | 9.51 | 10.49 | 13.97 | 22 x waiting for others, 8 x slower machine | 0 of 1771 |
| 80 s pause | repair | 21 | 1.00 | 5.09 | 12.36 | 13.05 | 2 x usual duration | 0 of 22 |
| 90 s recovery | return | 1 | 1.44 | 1.44 | 1.44 | 1.44 | 1 x usual duration | 0 of 1 |
| 90 s recovery | resume | 305 | 0.21 | 4.02 | 8.19 | 10.89 | 19 x usual duration, 5 x slower machine, 5 x waiting for others | 0 of 8873 |
| 90 s recovery | retried upload | 307 | 0.40 | 8.68 | 9.79 | 10.69 | 27 x usual duration, 3 x waiting for others | 0 of 2029 |
| 90 s recovery | repair | 29 | 1.00 | 7.31 | 11.48 | 12.30 | 1 x more work, 1 x waiting for others | 0 of 34 |
| 125 s raid | raid join | 308 | 5.21 | 6.13 | 7.14 | 11.06 | 18 x slower machine, 10 x waiting for others, 2 x more work | 0 of 398000 |
| 155 s partition | resume | 308 | 0.21 | 12.51 | 13.33 | 31.61 | 14 x waiting for others, 13 x slower machine, 2 x fault | 23 of 285721 |
| 155 s partition | retried upload | 308 | 0.40 | 11.10 | 13.49 | 15.97 | 18 x waiting for others, 7 x fault, 5 x slower machine | 2 of 23940 |
| 155 s partition | repair | 308 | 1.00 | 35.26 | 42.08 | 51.34 | 10 x usual duration, 10 x waiting for others, 5 x fault | 1 of 527 |
| 180 s recovery | return | 96 | 1.01 | 4.13 | 6.01 | 14.04 | 3 x fault, 3 x slower machine, 3 x usual duration | 0 of 96 |
| 180 s recovery | resume | 305 | 0.21 | 9.27 | 9.90 | 12.55 | 22 x more work, 4 x slower machine, 2 x usual duration | 0 of 6577 |
| 180 s recovery | retried upload | 308 | 0.40 | 9.46 | 11.33 | 12.49 | 22 x waiting for others, 4 x slower machine, 4 x usual duration | 0 of 2263 |
| 180 s recovery | repair | 98 | 0.98 | 7.13 | 14.24 | 16.30 | 9 x usual duration | 0 of 135 |
| 195 s pause | resume | 308 | 0.21 | 3.09 | 3.57 | 10.19 | 18 x usual duration, 8 x waiting for others, 4 x slower machine | 0 of 11429 |
| 195 s pause | retried upload | 304 | 0.40 | 7.28 | 10.53 | 11.40 | 23 x usual duration, 7 x waiting for others | 0 of 1490 |
| 195 s pause | repair | 92 | 1.00 | 12.42 | 24.28 | never | 6 x waiting for others, 2 x slower machine, 1 x lost packets | 17 of 135 |

| Phase | raid join | join | resume | upload | retried upload | first save | key | lookup |
|---|---|---|---|---|---|---|---|---|
| broadcast starts |  |  |  | 209; 478 (689253) | 819; 1506 (90) | 1417; 2470 (60000) | 1464; 2256 (60000) |  |
| viewer ramp |  | 257; 872 (2600000) | 537; 4237 (13437) | 225; 630 (1282696) | 958; 4304 (7737) |  | 1090; 1518 (15) |  |
| 0 s steady |  | 296; 1054 (46889) | 355; 2466 (5433) | 221; 690 (298704) | 1012; 3341 (1159) | 1154; 1928 (96) | 1214; 1638 (102) |  |
| 10 s raid+lookups | 228; 934 (398000) | 304; 1318 (329184) | 754; 7520 (44329) | 229; 756 (2084462) | 1004; 5219 (15442) | 1179; 2219 (577) | 1238; 1918 (574) | 28; 1429 (600000) |
| 80 s pause |  | 302; 1052 (46790) | 195; 2728 (4477) | 225; 603 (297894) | 977; 3446 (1771) | 1110; 6010 (97) | 1106; 1870 (90) |  |
| 90 s recovery |  | 302; 1190 (46812) | 289; 1949 (8873) | 225; 753 (298272) | 1069; 3125 (2029) | 1179; 2514 (90) | 1237; 1862 (99) |  |
| 100 s leave |  | 301; 1155 (117040) | 1707; 9702 (8954) | 224; 670 (745983) | 954; 9587 (3351) | 1127; 2168 (226) | 1182; 1826 (231) |  |
| 125 s raid | 251; 1540 (398000) | 305; 1258 (140697) | 316; 3779 (13334) | 228; 705 (893856) | 1022; 2832 (5564) | 1153; 2581 (278) | 1227; 1930 (273) |  |
| 155 s partition |  | 352; 16320 (117068) | 830; 7597 (294937) | 261; 850 (725376) | 1150; 10266 (25339) | 1326; unserved (185) | 1335; 17510 (188) |  |
| 180 s recovery |  | 319; 1186 (70449) | 427; 4342 (7624) | 248; 717 (447168) | 1002; 4282 (2741) | 1278; unserved (139) | 1272; 3661 (127) |  |
| 195 s pause |  | 309; 1146 (70262) | 188; 6662 (14461) | 238; 630 (447751) | 1010; 7424 (2132) | 1205; 1998 (109) | 1235; 1770 (98) |  |

| Phase | Seconds | Computing | Sending | Other kernel | Disk | Stolen | Idle | Run queue | Commit |
|---|---|---|---|---|---|---|---|---|---|
| fleet start | 11.0 | 8.9 | 0.51 | 16.3 | 0.25 | 3.7 | 70.3 | 4.0 | 0 |
| broadcast starts | 43.0 | 5.5 | 3.6 | 9.6 | 3.6 | 10.0 | 67.8 | 8.8 | 3.8 |
| viewer ramp | 43.0 | 19.4 | 6.8 | 20.7 | 3.1 | 10.5 | 39.6 | 31.6 | 4.5 |
| 0 s steady | 10.0 | 17.9 | 7.0 | 20.6 | 3.3 | 8.8 | 42.5 | 28.1 | 4.0 |
| 10 s raid+lookups | 60.5 | 20.0 | 7.2 | 21.7 | 3.0 | 8.5 | 39.6 | 32.5 | 4.3 |
| 80 s pause | 10.0 | 20.4 | 7.2 | 22.4 | 2.9 | 7.5 | 39.5 | 33.7 | 4.0 |
| 90 s recovery | 9.8 | 20.0 | 7.3 | 21.9 | 3.0 | 7.3 | 40.5 | 31.5 | 4.0 |
| 100 s leave | 25.0 | 20.6 | 7.3 | 21.9 | 2.9 | 7.1 | 40.3 | 32.2 | 4.0 |
| 125 s raid | 7.1 | 25.7 | 7.7 | 23.5 | 2.4 | 6.8 | 33.9 | 41.1 | 4.1 |
| 155 s partition | 13.5 | 26.5 | 7.9 | 24.8 | 2.6 | 6.3 | 31.9 | 42.4 | 4.5 |
| 180 s recovery | 11.3 | 24.4 | 7.8 | 24.1 | 3.1 | 7.2 | 33.5 | 39.4 | 4.3 |
| 195 s pause | 10.5 | 22.9 | 7.4 | 23.4 | 2.7 | 7.5 | 36.0 | 38.0 | 4.2 |

| Operation | Least µs | System calls | Writes | Packets of both ends | Bytes | Measured µs | Measured writes | Ratio of µs |
|---|---|---|---|---|---|---|---|---|
| delivery | 7.4 | 2.0 | 1.0 | 2.0 | 822 | 141 | 1.1 | 19.1 |
| save | 189 | 10.0 | 3.0 | 6.6 | 750 | 2536 | 11.4 | 13.4 |
| copy | 5.7 | 2.0 | 1.0 | 1.5 | 364 | 365 | 2.4 | 64.1 |
| handshake | 469 | 5.0 | 1.0 | 7.5 | 1811 | 1029 | 1.0 | 2.2 |
| cores | 27.6 |  |  |  |  | 381 |  | 13.8 |
