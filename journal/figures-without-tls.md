# Raid and scale figures without TLS

These are the runs and sweeps up to 1924d69, as its performance page gave them. Joins used plain HTTP and an initial window of 10, and entered at
directory nodes. The targets are those of that version. [raid-comparison.md](raid-comparison.md) and [scale-runs.md](scale-runs.md) have the decisions that followed from them.

## Raids

The figure is p99 join time during a raid: from a viewer's scheduled arrival to the last byte of its first 1.5 MB
segment, on a 100 Mbit/s link with a 20 ms round trip and cold connections without TLS. The physical floor is 268 ms. All times are
in milliseconds, as the median of seeds 1 to 3 with the range in parentheses. A figure without a range is one run.

| Target | Simulated, full scale | Measured, scale 0.02 |
|---|---|---|
| 350 or less on the four raid workloads | Met: 268 to 272 | Met by the medians: 328 on both click workloads on one machine, 289 and 297 on the others on six VMs. **Missed** in 2 of the 6 runs on one machine (354, 397), and by `raid-regional-click` on six VMs (360) |
| 2.5x better than the best baseline of each workload | **Missed**: 1.41x, against `score` with delayed deliveries | **Missed**: small runs tie with that policy; 1.80x against those without the delay, on six VMs |
| `raid-from` in 250 | Met: 234 (230-236) | **Missed**: 270 (254-272), on one machine |
| Guards on the four raid workloads | Met | Met by both click workloads on one machine. On six VMs, met in 11 runs of 12 |
| No promise violations | None of freshness, the one promise simulated | None on the four raids or `raid-from`. None in `faults` or `overload-slow-viewers`. **420** in `full-fleet-switch` on six VMs, at `d947427` |
| Simulator within 15% of real processes | | p50 in 19 of 20 cases, p99 in 14, replica count in all |

The [baselines](../docs/lab/simulator.md#baselines) are our implementations of other systems' algorithms, with the best settings of
a [sweep](#baseline-sweep). Against MistServer's stock settings the simulated ratio is 5.1x. The ratio is not a comparison
with the products themselves. Real HAProxy balances every request, so it is probably stronger than `bounded-load`, which
places a viewer once. [Real TCP](#bitlark-and-haproxy-over-nginx) has a raid against it.

### Test beds

| | Simulated | Measured on one machine | Measured on six VMs |
|---|---|---|---|
| Commit | `e36a481` for Bitlark; `d947427` for the baselines and where stated | `01951e0` | `d947427`, before the [burst pacing](burst-pacing.md) and the current slow-link and routing rules |
| Size | 1,200 servers, 14 regions, 60,000 streams, 3 million viewers | 24 server processes, 3 regions, 1,200 streams, 60,000 viewers | The same |
| Segments | 1.5 MB | 1,500 bytes, which the [link emulator](../docs/lab/link-model.md) charges as 1.5 MB | The same |
| Command | `bitlark-lab sim WORKLOAD --seed N --policy P` | `bitlark-lab run WORKLOAD --scale 0.02 --warm-up 16s --seed N --policy P` | The same, on [several hosts](../docs/lab/lab.md#several-hosts) |
| Hardware | AMD EPYC | 20 cores of a 32-core AMD EPYC VM, with other work on the rest. About 16 are busy, above the [recommended](../docs/lab/lab.md#choosing-a-scale) 60% | Six 8-core VMs per run, whose speeds differ by up to 2x. About 17 cores are busy |

Measured runs end soon after the raid's last arrival: `duration` is 20 s for the click workloads,
35 s for `raid-from`, and 72 s for `raid-regional`, `hot-key`, `raid-spill` and the other policies' `raid`.

Seed 1 of the four raids and of `double.yaml` gives the same simulated p99 at `18e0362`, to 1 ms; `full-scale.yaml` gives 268, with a
background p99 of 415. On 10 cores the simulator takes 43 s and 7.3 GiB for `raid.yaml`, and 50 s and 9.9 GiB for `double.yaml` (`d947427`).

### The four raids

Raid join p99, simulated at full scale. "Against best baselines" is the geometric mean of the best baseline's p99 divided by the row's.
The column overstates the lead, because these baselines start all deliveries of a segment at once. With a random delay of 0 to 1 s on continuing
deliveries, and no scheduler, `score` gives 282, 299, 494 and 500. Bitlark's ratio to that is **1.41x**.

| Policy | raid | raid-click | raid-regional | raid-regional-click | Against best baselines | Commit |
|---|---|---|---|---|---|---|
| bitlark | 268 (268-268) | 268 (268-269) | 270 (270-270) | 272 (272-273) | 2.24x | `e36a481` |
| bitlark without scheduler | 513 | 525 | 880 | 865 | 0.90x | `d947427` |
| bounded-load | 950 (949-956) | 1091 (1073-1108) | 1146 (1140-1147) | 1252 (1241-1253) | 0.55x | `d947427` |
| dispersion | 682 | 776 | 33536 | 21645 | 0.14x | `d947427` |
| holder-first | 955 (914-996) | 2458 (2453-2802) | 6438 (3782-6861) | 3453 (2528-3546) | 0.22x | `d947427` |
| score holder_bonus=0 | 439 (439-445) | 458 (457-468) | 1251 (1210-2194) | 4493 (3389-4771) | 0.59x | `d947427` |
| score | 558 (534-579) | 570 (550-588) | 835 (804-910) | 794 (769-861) | 0.89x | `d947427` |
| score with scheduler | 269 | 270 | 338 | 316 | 2.04x | `e36a481` |

Measured on six VMs, the only test bed with real processes that has all policies. [Guards](#guards) has Bitlark's newer
runs on one machine. "violated" marks a cell with a run in which admitted viewers timed out; every such case that the
reports list was in the warm-up. The `baseline` tag (`e34e48e`) has an older load generator, so its difference is not the
product's alone. The 553 of `score with scheduler` comes from the slowest group of VMs.

| Policy | raid | raid-click | raid-regional | raid-regional-click | Against best baselines |
|---|---|---|---|---|---|
| baseline tag | 312 | 352 (335-378) | 346 | 332 (318-423) | 1.67x |
| bitlark | 289 (285-301) | 304 (297-309) | 297 (292-305) | 360 (321-464) | 1.80x |
| bounded-load | 712 violated | 793 (775-818) | 1062 | 1000 (945-1130) | 0.64x |
| dispersion | 392 (376-413) violated | 387 (383-391) | 987 (977-987) | 987 (964-1001) | 0.90x |
| holder-first | 987 | 1070 (1003-1237) | 1032 | 1097 (1081-1602) | 0.53x |
| score | 426 (404-478) | 455 (426-522) | 826 (689-850) | 782 (766-900) | 0.94x |
| score with scheduler | - | 553 violated | - | 313 | - |

The egress scheduler gives most of the gain in raid join time. Placement gives the rest, and with it half the copy
traffic and a third of the background join time of the best baseline. On `raid-regional-click`, simulated at the commits
of the first table:

| Policy | Raid join p99 | Background p99 | Saved to viewer p99 | Copy ratio | Replicas |
|---|---|---|---|---|---|
| bitlark | 272 | 388 | 958 | 0.099 | 347009 |
| bitlark without scheduler | 865 | 957 | 4870 | 0.100 | 347498 |
| bounded-load | 1252 | 1466 | 2315 | 0.176 | 569906 |
| dispersion | 21645 | 14822 | 2157 | 0.319 | 973010 |
| holder-first | 3453 | 1690 | 3386 | 0.105 | 364914 |
| score holder_bonus=0 | 4493 | 1643 | 1754 | 0.388 | 1183530 |
| score | 794 | 1372 | 2035 | 0.205 | 652902 |
| score with scheduler | 316 | 1174 | 1019 | 0.205 | 652968 |

### Guards

| Guard | Limit |
|---|---|
| Raid p99.9; p99 of the worst arrival second; p99 of the worst region | 1,000; 600; 500 |
| Background join p99 | 600, and at most 20% worse during a raid |
| Saved to viewer p99; upload acknowledgement p99 | 1,500; 500 |
| Copy ratio (server-to-server bytes per delivered byte) | No more than the best baseline's: 0.20 to 0.41 simulated, 0.11 to 0.15 measured |

Simulated at full scale:

| Workload | Raid p50 | p99 | p99.9 | Worst second | Worst region | Background p99 | Saved to viewer p99 | Copy ratio |
|---|---|---|---|---|---|---|---|---|
| raid | 268 | 268 (268-268) | 269 | 270 | 268 | 381 | 553 | 0.103 |
| raid-click | 268 | 268 (268-269) | 272 | 270 | 269 | 383 | 579 | 0.099 |
| raid-regional | 268 | 270 (270-270) | 271 | 272 | 270 | 384 | 890 | 0.100 |
| raid-regional-click | 268 | 272 (272-273) | 275 | 275 | 273 | 388 | 958 | 0.099 |
| raid-from | 227 | 234 (230-236) | 285 | 277 | 256 | 380 | 770 | 0.097 |
| hot-key | 268 | 268 | 270 | 270 | 268 | 381 | 563 | 0.102 |
| raid-spill | 268 | 414 | 416 | 461 | 414 | 414 | 1102 | 0.101 |
| faults (`d7e0ed1`) | 268 | 320 | 382 | 371 | 380 | 409 | 522 | 0.104 |
| double | 268 | 268 | 270 | 270 | 268 | 381 | 635 | 0.097 |

Measured at scale 0.02, all without a promise violation:

| Workload | Raid p50 | p99 | p99.9 | Worst second | Worst region | Background p99 | Saved to viewer p99 | Copy ratio | Test bed |
|---|---|---|---|---|---|---|---|---|---|
| raid | 274 | 314 | 347 | 366 | 315 | 328 | 513 | 0.042 | One machine with all 32 cores, at `756d07a`, full length and default warm-up |
| raid-click | 276 | 328 (316-397) | 361 | 352 | 330 | 312 | 426 | 0.043 | One machine |
| raid-regional-click | 276 | 328 (327-354) | 384 | 368 | 330 | 303 | 704 | 0.043 | One machine |
| raid-from | 230 | 270 (254-272) | 315 | 309 | 272 | 307 | 652 | 0.039 | One machine |
| raid | 276 | 289 (285-301) | 299 | 310 | 291 | 290 | 348 | 0.042 | Six VMs |
| raid-regional | 277 | 297 (292-305) | 315 | 336 | 298 | 301 | 510 | 0.043 | Six VMs |
| hot-key | 276 | 291 | 314 | 342 | 292 | 300 | 416 | 0.043 | Six VMs |
| raid-spill | 276 | 287 | 304 | 314 | 290 | 293 | 484 | 0.043 | Six VMs |

- Outside `faults`, no run in these two tables refused a viewer, skipped a segment or reversed the raid stream's replica
  count, and p99 of redirects per join was 1. Upload acknowledgement p99 was 193 to 268 on one machine, and 208 to 259 on six VMs.
- Measured p99 exceeds simulated p99 by 12 to 129 ms on one machine, and by 15 to 35 ms in most runs on six VMs. The simulator
  has no CPU time, so queueing for cores is the likely cause. The two test beds differ in both commit and hardware, so
  their difference shows neither a gain nor a regression.
- In the `raid` run on one machine, background joins were 25% slower during the raid than outside it (354 and 284), which misses that guard.
- The run outside the guards on six VMs is `raid-regional-click` with seed 1: p99 464, worst second 621, and background
  joins 36% slower during the raid. Its VMs also gave outliers with other policies.
- In each run on one machine with the 16 s warm-up, 5 to 34 requests for a stream that was scheduled to be live got 404 `stream-offline`. Six such
  requests were traced: all came before the first save or after the end.
- `raid-spill` sends 47% of the raid to other regions, 5 ms above their floor at p99. At scale 0.02 the merged region is
  large enough that nothing spills.
- `hot-key` answered its 1.2 million lookups in 39 ms at p99 on six VMs, of which 20 ms is the client's round trip.
- After the audience leaves in the simulated `raid`, 1,200 replicas are already within 1.5 times what the rest would get afresh,
  and they fall to 1,007. In `swinging-audience`, where 95% leave, the count on six VMs is within that limit after 19 s.

#### Overload and faults

One seed each. Simulated at `d7e0ed1`; `docs/performance.md` at 1924d69 describes the measured runs, of `overload-slow-viewers` and `faults`. The measured goodput is that of
[a smaller, longer run](background-bandwidth.md#reserving-before-the-failure) with full windows, whose reservation for repair the simulator omits.

| Demand at 150% | Limit | Simulated | Measured |
|---|---|---|---|
| Goodput | 85% or more | 86.9% | 85.9% |
| Admitted viewers dropped | 0 | 0 | 0 |
| Saved to viewer p99 | | 1,472 | 1,461 |

| `faults` | Simulated | Measured |
|---|---|---|
| Raid join p99; worst second | 320; 371 | 289; 3,814 |
| Background join p99 | 409 | 1,174 |
| Admitted viewers dropped | 0 | 0, with 104 refused requests in the region that was cut off |
| Segments skipped on reference links | 0 | 335 |

The slowest joins:

| Joins | Measured p99 | Likely cause |
|---|---|---|
| Raid arrivals in the worst second | 3,814 | Directories route to a paused server for 700 ms, and a viewer sent there waits out its timeout |
| Background arrivals outside the raid, which include those while a region is cut off | 1,234 | Their own region cannot serve them, so they cross an ocean |

### Held-out workloads

No setting was tuned on `workloads/holdout/`. Simulated figures are at full scale, with `score` at `d947427`.
Measured figures are from six VMs.

| Workload | Simulated p99 | `score` | Worst second | Background p99 | Measured p99 | Measured violations |
|---|---|---|---|---|---|---|
| several-raids | 322 (317-341) | 487 | 334 | 394 | 350 | 0 |
| empty-channel | 347 (323-820) | 761 | 499 | 327 | 308 | 0 |
| swinging-audience | 268 | 533 | 280 | 381 | 285 | 0 |
| full-fleet-switch | 319 (319-352) | unserved | 354 | 462 | 314 | 420 |
| uneven-fleet | 816 | 1142 | 947 | 670 | 296 | 0 |

- `several-raids` includes 8 Mbit/s streams, whose floor is 309 ms.
- `empty-channel` waits for the first copy into each region. On a cold connection to Sydney that takes 1.5 s.
- `uneven-fleet` spills about 46,000 viewers. They are within 46 ms of their floor at p99, but a distant region's floor is high.
- The measured `full-fleet-switch` run has 81,000 viewers and ran on the slowest VMs. It dropped 415 viewers and skipped
  5 segments; the cases that its report lists are in the warm-up or the first second.

### Agreement of the simulator

Simulated / measured at scale 0.02, with the simulator's default warm-up. Rows compare the simulator at `d947427` with six
VMs, or at `e36a481` with one machine where stated. The baselines' p99 depends on where the warm-up left the large streams:
at `d947427` with `--ramp 9s --settle 4s`, 13 of the 20 p99 figures are within 15%, and `score` is up to 36% off.

| Workload | Policy | Raid join p50 | Raid join p99 | Replicas |
|---|---|---|---|---|
| raid | bitlark | 268 / 276 (-3%) | 270 / 289 (-7%) | 3437 / 3539 (-3%) |
| raid-click | bitlark, one machine | 268 / 276 (-3%) | 268 / 328 (-18%) | 3446 / 3508 (-2%) |
| raid-regional | bitlark | 268 / 277 (-3%) | 271 / 297 (-9%) | 3433 / 3521 (-3%) |
| raid-regional-click | bitlark, one machine | 268 / 276 (-3%) | 272 / 328 (-17%) | 3442 / 3502 (-2%) |
| raid | bounded-load | 268 / 284 (-5%) | 628 / 712 (-12%) | 6878 / 7067 (-3%) |
| raid-click | bounded-load | 270 / 286 (-6%) | 665 / 793 (-16%) | 6865 / 6901 (-1%) |
| raid-regional | bounded-load | 292 / 305 (-4%) | 974 / 1062 (-8%) | 6863 / 6876 (-0%) |
| raid-regional-click | bounded-load | 309 / 328 (-6%) | 838 / 1000 (-16%) | 6856 / 6905 (-1%) |
| raid | dispersion | 268 / 279 (-4%) | 392 / 392 (+0%) | 9524 / 9560 (-0%) |
| raid-click | dispersion | 268 / 280 (-4%) | 404 / 387 (+4%) | 9501 / 9572 (-1%) |
| raid-regional | dispersion | 292 / 293 (-1%) | 1000 / 987 (+1%) | 9524 / 9562 (-0%) |
| raid-regional-click | dispersion | 294 / 298 (-1%) | 997 / 987 (+1%) | 9498 / 9572 (-1%) |
| raid | holder-first | 272 / 282 (-4%) | 1127 / 987 (+14%) | 3607 / 3843 (-6%) |
| raid-click | holder-first | 321 / 292 (+10%) | 1246 / 1070 (+17%) | 3589 / 3818 (-6%) |
| raid-regional | holder-first | 282 / 287 (-2%) | 1103 / 1032 (+7%) | 3635 / 3855 (-6%) |
| raid-regional-click | holder-first | 611 / 332 (+84%) | 1361 / 1097 (+24%) | 3587 / 3804 (-6%) |
| raid | score | 268 / 279 (-4%) | 456 / 426 (+7%) | 7361 / 7506 (-2%) |
| raid-click | score | 268 / 280 (-4%) | 508 / 455 (+12%) | 7384 / 7543 (-2%) |
| raid-regional | score | 278 / 285 (-2%) | 923 / 826 (+12%) | 7366 / 7515 (-2%) |
| raid-regional-click | score | 297 / 301 (-1%) | 871 / 782 (+11%) | 7378 / 7414 (-0%) |

### Baseline sweep

Raid join p99, at `d947427` or earlier. `poll` is `poll_interval`, and `sources` is `regional` unless stated. A poll interval of 1 s is faster
than any of the originals polls. "violated" marks deliveries later than 6 s.

The defaults are `score holder_bonus=1 max_load=0.9 poll=1s`, `bounded-load balance_factor=101`,
`dispersion dispersion=30 max_load=0.8 poll=1s` and `holder-first low_load=0.8 poll=1s`.

Simulated at full scale, for the two policies whose best settings depend on the region size:

| Policy | raid | raid-click | raid-regional | raid-regional-click |
|---|---|---|---|---|
| dispersion dispersion=0 max_load=0.8 | 768 (706-938) | 6035 (5072-6854) | 45030 (36634-53146) | 38093 (37965-38400) |
| dispersion dispersion=10 max_load=0.85 | 1013 | 1698 | 30515 | 7078 |
| dispersion dispersion=30 max_load=0.8 | 682 | 776 | 33536 | 21645 |
| score holder_bonus=0 max_load=0.9 poll=1s | 439 (439-445) | 458 (457-468) | 1251 (1210-2194) | 4493 (3389-4771) |
| score holder_bonus=1 max_load=0.9 poll=1s | 558 (534-579) | 570 (550-588) | 835 (804-910) | 794 (769-861) |
| score holder_bonus=2 max_load=0.9 poll=1s | 594 (570-595) | 613 (610-627) | 856 (834-919) | 817 (813-908) |
| score holder_bonus=3 max_load=0.9 poll=1s | 634 | 651 | 885 | 859 |
| score holder_bonus=5 max_load=0.9 poll=1s | 666 | 711 | 899 | 969 |
| score holder_bonus=50 max_load=1 poll=5s sources=origin | 935 | 1677 | 1191 | 1928 |
| dispersion dispersion=10 max_load=0.8 | - | 1482 | - | 9958 |
| dispersion dispersion=3 max_load=0.85 | - | 4835 violated | - | 11686 violated |

Simulated at scale 0.25 with `scripts/sweep-baselines.sh`:

| Policy | raid | raid-click | raid-regional | raid-regional-click |
|---|---|---|---|---|
| bounded-load balance_factor=101 sources=origin | 864 | 1155 | 1079 | 1243 |
| bounded-load balance_factor=101 | 828 | 899 | 1001 | 1074 |
| bounded-load balance_factor=105 | 894 | 982 | 1136 | 1346 |
| bounded-load balance_factor=110 | 956 | 1431 | 1274 | 2136 |
| bounded-load balance_factor=125 | 1142 | 2024 | 1762 | 2726 |
| bounded-load balance_factor=150 | 1484 | 2848 | 1899 | 3677 violated |
| dispersion dispersion=0 max_load=0.75 poll=1s | 819 | 1602 | 1625 | 7021 |
| dispersion dispersion=0 max_load=0.8 poll=1s | 473 | 480 | 3360 | 5008 |
| dispersion dispersion=0 max_load=0.85 poll=1s | 476 | 484 | 4211 | 5830 |
| dispersion dispersion=0 max_load=0.85 poll=6s | 476 | 484 | unserved | 30438 |
| dispersion dispersion=0 max_load=0.92 poll=1s | 476 | 484 | 38118 | 6643 |
| dispersion dispersion=1 max_load=0.85 poll=1s | 1378 | 2981 violated | 1667 | 7386 |
| dispersion dispersion=1 max_load=0.85 poll=6s | 1579 | 10003 | 11418 | 37453 |
| dispersion dispersion=10 max_load=0.75 poll=1s | 678 | 695 | 1514 | 6733 |
| dispersion dispersion=10 max_load=0.8 poll=1s | 707 | 764 | 4006 | 4131 |
| dispersion dispersion=10 max_load=0.85 poll=1s | 794 | 826 | 4800 | 3600 |
| dispersion dispersion=10 max_load=0.85 poll=6s | 804 | 856 | 27571 | 14963 |
| dispersion dispersion=3 max_load=0.75 poll=1s | 856 | 1214 | 1479 | 4346 |
| dispersion dispersion=3 max_load=0.8 poll=1s | 926 | 1326 | 3552 | 3846 |
| dispersion dispersion=3 max_load=0.85 poll=1s | 1028 | 1349 | 1359 | 3782 |
| dispersion dispersion=3 max_load=0.85 poll=6s | 1117 | 5638 | 3051 | 17702 violated |
| holder-first low_load=0.5 poll=5s sources=origin | 57190 | unserved | unserved | unserved |
| holder-first low_load=0.6 poll=1s | 826 | 2651 | unserved | unserved |
| holder-first low_load=0.6 poll=5s | 1108 | 1670 | unserved | unserved |
| holder-first low_load=0.7 poll=1s | 716 | 1172 | 1081 | 3987 |
| holder-first low_load=0.7 poll=5s | 748 | 3638 | 20147 | 6880 |
| holder-first low_load=0.8 poll=1s | 855 | 1530 | 1186 | 2194 |
| holder-first low_load=0.8 poll=5s | 977 | 3453 | 4112 | 7834 |
| score holder_bonus=0 max_load=0.9 poll=1s | 473 | 496 | 1082 | 4314 |
| score holder_bonus=0 max_load=0.9 poll=5s | 482 | 483 | 3987 | 7770 |
| score holder_bonus=10 max_load=0.9 poll=1s | 611 | 698 | 869 | 996 |
| score holder_bonus=10 max_load=0.9 poll=5s | 616 | 681 | 867 | 1013 |
| score holder_bonus=2 max_load=0.9 poll=1s | 553 | 585 | 807 | 820 |
| score holder_bonus=2 max_load=0.9 poll=5s | 577 | 621 | 903 | 1178 |
| score holder_bonus=5 max_load=0.9 poll=1s | 615 | 658 | 823 | 864 |
| score holder_bonus=5 max_load=0.9 poll=5s | 599 | 640 | 917 | 1021 |
| score holder_bonus=5 max_load=1 poll=5s sources=origin | 672 | 928 | 986 | 1376 |
| score holder_bonus=5 max_load=1 poll=5s | 587 | 657 | 822 | 993 |
| score holder_bonus=50 max_load=0.9 poll=1s | 945 | 1142 | 1034 | 1432 |
| score holder_bonus=50 max_load=0.9 poll=5s | 798 | 923 | 965 | 1110 |
| score holder_bonus=50 max_load=1 poll=5s sources=origin | 804 | 1106 | 1019 | 1298 |
| score holder_bonus=50 max_load=1 poll=5s | 768 | 1119 | 1012 | 1347 |

## Scale

**Scale 0.1, with 120 servers and 300,000 viewers, kept every promise in three runs of 33 million deliveries.** Those runs had 5,000 viewers on each
host, a third fewer than three earlier runs with 2, 14 and 51 violations. They missed the targets for the tail of raid joins. **Full scale was not reached**: its one attempt exceeded the packet rate of the test bed's hosts.

All figures are measured with [`bitlark-lab run`](../docs/lab/lab.md#several-hosts) unless marked as simulated. Hosts are virtual
machines with 8 AMD EPYC cores and 32 GiB, whose speeds differ by up to 2x. Their traffic passes through a
single-threaded tunnel, which is the test bed's limit. Every viewer has its own TCP connection. Segments are 1,500
bytes, charged as 1.5 MB. The checker takes the clock error between hosts as 50 ms.

### The scale workload

A 60 s raid with 20,000 lookups/s on its stream; the owner paused for 10 s; a 5 s raid; a region cut off for 25 s; and
every node of one host stopped at peak load.

```sh
bitlark-lab run workloads/faults/full-scale-host-lost.yaml --scale 0.1 --seed N --coalesce-responses \
  --warm-up 30s --hosts ... --host-index I --start-at T --result FILE
```

The three runs are of `0019772`, in 9 regions, one after another on the same 60 hosts. Those were the 60 of 64 with the least
steal time in a probe before the first run. Times are in milliseconds, and misses are bold.

| | Target | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|
| Valid | | yes | yes | yes |
| Deliveries checked, millions | | 33.0 | 33.2 | 33.1 |
| Violations | 0 | 0 | 0 | 0 |
| Longest lag of a served viewer | 6,000 | 4,258 | 4,392 | 4,250 |
| Raid join p50, both raids | | 278 | 283 | 281 |
| Raid join p99, 60 s raid with hot key | 350 | **483** | **515** | **518** |
| Raid join p99, 5 s raid | 350 | **402** | **653** | **797** |
| Raid join p99.9 | 1,000 | 670 | 870 | **1,030** |
| Raid join p99, worst second | 600 | **877** | **1,158** | **954** |
| Raid join p99, worst region | 500 | **600** | **807** | **951** |
| Raid stream's replicas: peak; reversals | ; 0 | 120; 0 | 120; 0 | 120; 0 |
| Lookup p99, with its 20 ms round trip | | 63 | 298 | 72 |
| Background join p99: steady | 600 | 470 | 461 | 528 |
| 60 s raid | 600; 20% above steady | 483 | **557** | 515 |
| owner paused | | 477 | 614 | 451 |
| audience leaves | 600 | 397 | 554 | 486 |
| 5 s raid | 600; 20% above steady | 426 | 550 | **611** |
| region cut off | | 557 | 522 | 566 |
| host lost | | 998 | 448 | 992 |
| Owner paused: longest failover acknowledgement | 3,000 | 2,475 | 2,744 | 2,030 |
| Owner paused: viewers resume, p99 / longest | 4,000 / 6,000 | 3,683 / 4,074 | 3,414 / 4,013 | 3,174 / 3,245 |
| Owner paused: two copies again | 60,000 | 8,064 | 7,278 | 7,500 |
| Region cut off: two copies again | 60,000 | 26,500 | 26,500 | 26,499 |
| Host lost: longest failover acknowledgement | 3,000 | 2,539 | 2,606 | 2,240 |
| Host lost: viewers resume, p99 / longest | 4,000 / 6,000 | 3,773 / 4,154 | 3,466 / 4,000 | 3,600 / 4,605 |
| Refusals of admitted viewers: cut region; lost host's region; others | ; ; 0 | 0; 2; 0 | 16; 0; 0 | 1; 20; 0 |
| Whole run: saved to last byte, p99 | 1,500 | 1,212 | 1,294 | 1,276 |
| Whole run: upload acknowledgement, p99 | 500 | 308 | 347 | 315 |
| Whole run: refused joins; redirects at p99 | 0.1%; 2 | 0%; 1 | 0.001%; 1 | 0.001%; 1 |
| Whole run: copy bytes per delivered byte | | 0.089 | 0.088 | 0.088 |
| Hosts: busy cores, mean / peak | | 2.9 / 5.5 | 2.9 / 5.0 | 2.9 / 5.1 |
| Hosts: stolen cores, mean / worst host's mean | | 0.6 / 2.5 | 0.8 / 3.6 | 0.7 / 4.2 |
| Measured bound on the clock error | | 37 | 47 | 57 |

- **The raid's tail** grew from run to run with the steal time of the worst host. One slow host in 60 holds more than 1% of
  the joins, but the runs do not separate its effect from the product's. At scale 0.02 the medians of the runs [meet the target](#raids).
- The run ends 15 s after the host is lost, before that repair does.
- With seed 3, two broadcasts that started during the region's cut dropped three segments each, which were never acknowledged.

#### Simulator and measurement

`bitlark-lab sim workloads/full-scale.yaml --scale 0.1 --seed N` at the same commit. It lacks the lost host.

| Seeds 1 to 3 | Simulated | Measured |
|---|---|---|
| Raid join p50 | 268 | 278 to 283 |
| Raid join p99, both raids | 268 | 433 to 685 |
| Background join p99 during the raids | 360 to 363 | 474 to 547 |
| Saved to last byte, p99 | 614 to 691 | 1,212 to 1,294 |

The simulator has no CPU, packet or steal time, so it does not predict the tail on these hosts.
[Raids](#raids) has the simulated figures at full scale and for `double.yaml`.

#### Cost per node

From seconds 45 to 75, during the first raid; the cores of the last row are over the whole run. Directory and etcd nodes are
included, and the sum is divided by the number of servers.

| Scale | Commit | Cores per server | Control traffic per server | Copy bytes per delivered byte |
|---|---|---|---|---|
| 0.01 | `08f0fef` | 0.53 | 22 kB/s | 0.052 |
| 0.1 | `08f0fef` | 0.54 | 38 kB/s | 0.088 |
| 0.5 | `f577f63` | 0.56 | 46 kB/s | 0.126 |
| 0.1, above | `0019772` | 0.62 | 37 kB/s | 0.088 |

CPU is flat over the scales of one build. **Control traffic is not**: it follows the number of copied streams, which grows with the
regions, 3, 9 and 14 here, because a small stream has a replica wherever it has a viewer. Each copy costs about 100 bytes a second.
At scale 0.1 the mean peak memory is 224 MB for a server, 38 MB for a directory node and 91 MB for an etcd member.

#### Larger scales

Neither attempt has been repeated on today's code, which [evacuates a region](../internal/placement/doc.go) more gently and
[recovers from congestion](#overload-of-cpu-or-packets). Both ran on 256 hosts with 8 cores.

| | Scale 0.5, `f577f63`, `--directory-hosts` | Full scale, `f577f63` |
|---|---|---|
| Servers; regions | 600; 14 | 1,200; 14 |
| Reached | 1.52 million viewers and 765,000 deliveries/s, through both raids and the paused owner | 1,247 nodes ready in 9 s; 30,000 saves/s; 1.76 million viewers during the ramp |
| Raid join p50 / p99 | 286 / 634 and 778; simulated 268 / 268 | |
| End | Deliveries fell to a quarter from 5 s after the region's cut, and had not recovered 30 s after it healed | Requests timed out from 1.25 million viewers, at 60,000 joins/s. The run was stopped |
| Verdict | Invalid, with 256,617 violations | None |

**What limits full scale is the packet rate of one host's tunnel.** It is one thread, and drops packets when it has used its core.

| Viewers a host | TCP packets a second: steady; peak in a region's cut | Outcome |
|---|---|---|
| 5,000 (above) | 36,000; 81,000 | No violation |
| 12,000 (48 servers on 10 hosts, `76bc87b`) | 66,000; 115,000 | 273 packets dropped; one viewer timed out in the warm-up |
| 14,000 (full scale) | About 77,000; 134,000, extrapolated | Not run. Hosts dropped thousands of packets a second from about 120,000, and one with stolen time sooner |

Full scale needs that last density, because its 42 directory nodes need hosts of their own. When they shared hosts, those hosts'
tunnels were at 97% of a core, and 97% of the first timeouts were requests to them. The packet counts include loopback traffic.

### Overload of CPU or packets

One machine; [the journal](overload-recovery.md) has the method and every run.

| Experiment | Result |
|---|---|
| 4,000 viewers need 8,100 packets/s. The limit is 14,000, and 4,000 for 6 s | Promises 3 to 5 fail. Deliveries return to 90% 39 s after the dip, in two runs |
| 18,000 viewers raid four servers that share one core, within 30 s, at `1e7ee44` | 5,000 to 6,500 viewers in all are admitted, and the others refused. In two runs 0 and 198 admitted viewers timed out and resumed |
| `restart-all`, `partition-region` and `overload-slow-viewers` at scale 0.0075 on 10 cores, at `a74e246` ([journal](overload-recovery.md#fault-runs-on-too-few-cores)) | The cores were over 80% busy, and the load generator fell behind, so the runs are invalid. They had 16,022, 9,999 and 42,184 violations of promises 1 and 3 to 5; those of promise 1 were 18 unanswered fetches. `docs/performance.md` at 1924d69 has the runs on 14 cores |

## Real TCP

[Link model](../docs/lab/link-model.md#checks-against-real-tcp) describes the method. All figures are measured
on 10 cores of an AMD EPYC virtual machine, with 1.5 MB segments. Times
are in ms, and each cell lists three runs.

### Emulated links and real TCP

```sh
bitlark-lab validate-links --congestion-control cubic --viewers 0 --joins 8 --burst-packets 1
bitlark-lab validate-links --congestion-control cubic --viewers 80 --joins 32
bitlark-lab validate-links --congestion-control bbr --server-mbps 250 --viewers 20 --joins 32
```

| Server | Links | Join p50 | Mean | p90 |
|---|---|---|---|---|
| Idle | Emulated | 272, 273, 272 | 272, 272, 272 | 272, 273, 273 |
| | CUBIC | 276, 276, 275 | 289, 276, 275 | 381, 278, 276 |
| 1 Gbit/s, 80 viewers | Emulated | 345, 345, 345 | 500, 499, 500 | 951, 952, 951 |
| | CUBIC | 351, 361, 361 | 526, 507, 511 | 1,014, 959, 966 |
| 250 Mbit/s, 20 viewers | Emulated | 372, 371, 372 | 519, 519, 519 | 995, 994, 995 |
| | BBR | 333, 332, 326 | 526, 513, 530 | 978, 981, 968 |

The emulated median and mean are within 6% of CUBIC and 14% of BBR. The model has no random component,
so it understates the far tail. BBR sends bursts too small for the forwarder to carry 1 Gbit/s.

### Bitlark and HAProxy over nginx

```sh
bitlark-lab peer-raid --bitlark PATH --balance-factors 102
bitlark-lab peer-raid --bitlark PATH --balance-factors 102 --raid-duration 3s --no-cache-lock
```

Eight servers have 400 Mbit/s each. 240 viewers watch 12 streams, and 160 raid a thirteenth, which brings
the load to 75%. With 160 joins, p99 is the second slowest. Lag is from the encoder to a viewer's last byte.
The peer is HAProxy 2.6.12 over nginx 1.22.1, with CUBIC.

| Raid over | Stack | Join p50 | Join p90 | Join p99 | Lag p50 | Lag p99 |
|---|---|---|---|---|---|---|
| 10 s | Bitlark | 281, 280, 282 | 296, 288, 290 | **316, 324, 316** | 608, 659, 627 | 1,219, 1,471, 1,446 |
| | HAProxy | 239, 237, 241 | 380, 468, 364 | 724, 661, 662 | 784, 709, 745 | 1,330, 1,455, 1,458 |
| 3 s | Bitlark | 283, 281, 280 | 292, 293, 287 | **316, 323, 311** | 644, 769, 645 | 1,169, 1,525, 1,394 |
| | HAProxy | 255, 245, 246 | 490, 623, 739 | 713, 878, 939 | 506, 737, 576 | 871, 1,114, 1,093 |

Bitlark's p99 is 2.0 to 3.0 times lower, against a peer whose viewers all fetch each segment at the same instant. That synchronization
is what slows the joins of [the baselines](#the-four-raids), so the ratio overstates the lead. The peer needs no redirect, so its median is about 40 ms lower, and its
lag is lower in the 3 s raid. HAProxy's own link and its origin are unlimited, whereas Bitlark's server
links also carry saves and copies. The peer's 3 s runs had 2 to 4% late packets and stalls of 39 to 97 ms,
which may inflate their p99 by that much. The other runs had at most 1.2% and 23 ms.
