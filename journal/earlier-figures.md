# Earlier figures, from many commits

The performance page had grown to 32 KB, with figures from over twenty commits, many of which no longer described the product. They were measured again at one commit,
and [the page](../docs/performance.md) now has only those. This entry is the former page, unchanged but for its links. Its word "current" means the commit that each figure names.

Every current figure stands on this page, with its command, hardware and scale, labelled measured or simulated.
Unless a figure names a later commit, the code is that of `dfa5b9f`, which precedes the bug fixes after `074a7c2`. It differs from `b25510f` by a synced file write in each start and takeover, which the figures of that commit lack. Figures that name no commit are of the earlier `dcd598f`, and were not repeated: since then, retries,
handshake admission, the use of etcd and the servers' CPU cost have changed. `f3c8bc6` is the product of `1924d69` under a lab with TLS.

| Section | Figures |
|---|---|
| [Raids](#raids) | Raid join time and its guards, measured and simulated; the baselines |
| [Scale](#scale) | Runs on many machines, cost for each node |
| [Faults](#faults) | Violations and recovery times, also on busy cores |
| [One node](#one-node) | Viewers and lookups for each core beside nginx, the roofline, memory |
| [Ingest](#ingest) | Throughput and failover on one machine |
| [Sites and browsers](#sites-and-browsers) | The first frame, the stream list and the dashboard |
| [Real TCP](#real-tcp) | The link emulator's accuracy, and a raid against HAProxy over nginx |

## Raids

Join time runs from a viewer's scheduled arrival to the last byte of its first 1.5 MB segment, over HTTPS with a full TLS 1.3 handshake, on a 100 Mbit/s link
with a 20 ms round trip. The viewer has an entry list that is up to 30 s old, and sends `max_stale`. The link model's floor is 207 ms, or 248 with HLS; [real TCP](#real-tcp) takes longer.
Times are in milliseconds, a list has one figure for each run, and misses are bold. [The journal](raid-at-the-floor.md) has each change's own gain.

### Measured

```sh
bitlark-lab run workloads/NAME.yaml --scale 0.02 --warm-up 25s --seed N [--hls-share 1] [--exact-joins]
```

24 server processes in 3 regions, 60,000 viewers and a raid of 7,960, on one 32-core AMD EPYC virtual machine. The [link emulator](../docs/lab/link-model.md) charges 1,500-byte segments as 1.5 MB.
Each workload's `duration` is cut to end a few seconds after its raid. At `24c554a` other tenants took under half a core, and no run had a violation that a fault does not excuse.

| Workload, at `24c554a` | Target | Raid join p99 | p50 | p99.9 | Background p99 |
|---|---|---|---|---|---|
| `raid-click`, uncut, at `1762f13` | 230 | 216, 217, 216 | 210 | 276-279 | **381, 352, 309** |
| The same at `61c0118`, alternating | 230 | **455, 458, 461** | 355-356 | 484-504 | 524, 525, 522 |
| `raid` | 230 | 217 | 211 | 277 | 296 |
| `raid-regional` | 230 | 218 | 211 | 278 | **326** |
| `raid-regional-click` | 230 | 217 | 210 | 276 | **313** |
| `raid-announced`, from each viewer's own instant | 170 | 167 | 154 | 211 | 287 |
| `raid-server-paused` | 450 at p99.9 | 411 | 210 | 418 | 412 |
| `raid-click` with HLS players | 280 | **343, 284, 297** | 253-260 | 326-389 | **402**, 374, **411** |
| `raid-click` with `--exact-joins` | 350 | **374** | 343 | 422 | 516 |

- The background's target is 300, or 400 with HLS. A redirected join takes 269, and a region's first waits one round trip for the stream's origin. An exact join waits one for the farther holder, up to 143 here.
- At `24c554a` no join was refused. From the encoder to the last byte took 702 to 1,253 at p99, and an upload 193 to 324. Without a fault, a raid raised the background's p99 by at most 17%.
- The first two rows have `--warm-up 30s`, and no violation. **One run at `1762f13` breaks the background's guard,** with 533 during the raid and 350 outside. A server took 0.28 to 0.33 cores, against 0.25 to 0.28.
- The figures need an idle host: with 3 to 10 cores taken, `raid-click` had [245 to 457](remaining-join-targets.md#background-joins).

### Simulated

`bitlark-lab sim workloads/NAME.yaml --scale 0.25` at `5710dcda`: 300 servers in 14 regions, 750,000 viewers and a raid of 99,500, with an initial window of 64 and a floor of 207. No delivery is late.

| Workload | Raid join p99 | p99.9 | Background p99 | Saved to viewer p99 | Copy bytes |
|---|---|---|---|---|---|
| `raid` | 207 | 269 | 360 | 557 | 0.106 |
| `raid-click` | 207 | 269 | 360 | 584 | 0.102 |
| `raid-regional` | 208 | 269 | 362 | 860 | 0.104 |
| `raid-regional-click` | 210 | 269 | 365 | 929 | 0.102 |
| `raid-from` | 209 | 269 | 358 | 759 | 0.099 |
| `raid-from-cold` | 307 | 356 | 355 | 863 | 0.099 |
| `raid-announced` | 212 | 214 | 355 | 866 | 0.099 |
| `raid-spill` | 390 | 391 | 368 | 1,076 | 0.104 |

### Baselines

The [baselines](../docs/lab/simulator.md#baselines) are our implementations of other systems' algorithms, not those systems, with the settings of a [sweep](hosting-rule.md#baselines).
Simulated at scale 0.25. The first five columns are the raid join p99, and the last counts the admitted viewers that were refused.

| Policy | `raid` | `raid-click` | `raid-regional` | `raid-regional-click` | `event-europe` | `peak-region-lost` |
|---|---|---|---|---|---|---|
| Bitlark | 207 | 207 | 208 | 210 | 1,090 | 0 |
| `score` | 300 | 320 | 488 | 534 | 5,843 | 56,924 |
| `bounded-load` | 367 | 464 | 610 | 728 | 3,157 | 54,916 |
| `pull-through` | 242 | 246 | 854 | 4,064 | 8,787 | 66,466 |

Over the four raids, the geometric mean of `score` is 1.91 times Bitlark's, and that of each raid's best baseline 1.70 times. `dispersion` and `holder-first` leave over 1% of `event-europe` unserved, and refuse over 60,000 admitted viewers.

### Full regions

Simulated at full scale with seed 1, unless a row names a scale. `record-event` needs 18 GB and about 40 minutes of CPU time. Misses are bold.

| Workload | Spilled joins above their floor, p99 | Redirects at p99 | Refused joins | Background p99.9 | Saved to viewer p99 |
|---|---|---|---|---|---|
| Target | 100 | 1 | 0.01% | 1,200 | |
| `event-europe` | 55 | 1 | 0.000% | 557 | 1,845 |
| `record-event` | 6 | 1 | 0.000% | 439 | 1,701 |
| `event-europe-mixed`, 0.25 | 95 | 1 | 0.000% | 520 | 1,781 |
| `event-ends` | **604** | 1 | 0.000% | 1,090 | 1,795 |

## Scale

**The run with 3 million viewers misses both targets:** its raid join p99 is 358 and 442 ms, and it has 5,671 violations. No run lost a segment or gave a number two contents.
Scale 0.5 meets the join target with 96 violations. The largest scale without a violation is 0.1. Those runs precede parts, leases and shared standbys.

### Later runs, on oversubscribed hosts

Measured at `39a2244`, once each, on 48 to 68 virtual machines with 7 cores. The hypervisor took a mean of 1 core from each, and over 3 from the worst. **No run is free of violations.**
[The journal](scale-after-the-redesign.md) has every attempt and its flags.

| Workload, scale | Violations | Milliseconds |
|---|---|---|
| `full-scale-host-lost`, 0.1 | **754**; invalid | Raid join p99 **493** and **614** (300) |
| `peak-region-lost`, 0.1 | **171** | Resume p99 3,485 (4,000); save to viewer p99 1,469 (1,500) |
| `raid-click --parts`, 0.04 | **3,897** | Raid join p99 **1,054**; encoder to viewer p99 **1,971** |
| `fleet-start`, 1 | **32,442**; invalid | 60,000 broadcasts start in 40 s; key p99 4,512; first save p99 3,680 |

In `fleet-start`, a server of 1,200 needs about 1.17 times the CPU time of one of 120, and **1.9** times the connections: 367 against 192. The target for both is 1.2.

### Links between regions

Simulated: `bitlark-lab sim workloads/backbone-limited.yaml`, at full scale with seed 1. The other rows change its `region_link_gbps` or set `undeclared_links`.
The [journal](backbone.md) has the alternatives, and runs on real processes, whose traffic between regions is within 2% of the simulator's.

| Gbit/s for each pair | Late deliveries | Raid join p99, ms | A save's wait for its link, p99, ms | Copies between continents, over their lower bound |
|---|---|---|---|---|
| Target | 0 | 250 | | 1.15 |
| No limit | 0 | 207 | 0 | 1.04 |
| 30 | 0 | 207 | 7 | **1.26** |
| 20 | 0 | 207 | 16 | **1.46** |
| 30, undeclared | 0 | 207 | 679 | **1.44** |

At scale 0.25 and 30 Gbit/s, the baselines `score` and `pull-through` each have about 346,000 late deliveries and a ratio above 1.6. Bitlark has none, and 1.27.

### Idle nodes

Measured once each on a shared host, with `go test ./test/e2e -run - -bench 'IdleFleet|LargeRoster' -benchtime 1x`. The last row is an
[estimate](six-thousand-servers.md). The second precedes a change that took 43% off etcd's transactions.

| Fleet | Server: millicores; MB | Directory node: millicores; MB | etcd, all members: cores |
|---|---|---|---|
| One region of 78 | 7.1; 11 | 73; 29 | 0.12 |
| One region of 780 | 6.6; 15 | 442; 154 | 0.96 |
| Two servers, with 6,000 records in the roster | 8.0; 33 | 22; 44 | |
| 6,000 servers, 780 in one region, estimated | 9; 35 | 480; 190 | 5 |

### The scale workload

A 60 s raid with 20,000 lookups/s on its stream; the owner paused for 10 s; a 5 s raid; a region cut off for 25 s; and
every node of one host stopped at peak load.

```sh
scripts/filter-lab-acks.sh DEVICE SUBNET
bitlark-lab run workloads/faults/full-scale-host-lost.yaml --scale 1 --segment-bytes 300 --coalesce-responses \
  --interleave-regions --directory-hosts --metadata-hosts --hosts ... --host-index I --start-at T --result FILE
```

Measured over HTTPS at `b25510f`, once for each scale, on the same 341 virtual machines with 6 cores and huge pages each. 294 of them ran the servers and the clients, which reached their
servers through a user-space tunnel. The 42 that were slowest in a short probe ran the directory nodes. Times are in milliseconds, and misses are bold. The [journal](scale-runs.md) has every attempt.

| | Target | Scale 1 | Scale 0.5 |
|---|---|---|---|
| Servers; streams; viewers | | 1,200; 60,000; 3 million | 600; 30,000; 1.5 million |
| Checked deliveries | | 344 million | 172 million |
| Violations: drops; skips; slow saves; late segments | 0 | **4,764; 496; 377; 34** | **96**; 0; 0; 0 |
| Excused by a fault: nearly all drops and skips | | 72,624 | 28,534 |
| Raid join p50; p99.9 | | 243; 540 | 228; 354 |
| p99 of the 60 s raid | 300 | **358** | 270 |
| p99 of the 5 s raid | 300 | **442** | 264 |
| Background join p99: steady; during each raid | 450 | **477; 490, 477** | 390; 405, 392 |
| The same: owner paused; region cut off; host lost | | 493; 2,778; 499 | 395; 502; 403 |
| Refused joins, nearly all in the region's cut | | 0.13% | 0.001% |
| Lookup p99, with its 20 ms round trip | | 57 | 38 |
| Upload acknowledgement p99 | 500 | 250 | 164 |
| Owner paused: resume p99; longest | 4,000; 6,000 | 3,192; 3,286 | 3,147; 3,181 |
| Host lost: the same | 4,000; 6,000 | 3,280; 3,789 | 3,130; 3,200 |
| Longest failover acknowledgement in those two | 3,000 | 2,125 | 2,142 |
| Two copies again: owner paused; region cut off; host lost | 60,000 | 5,500; 34,500; 11,500 | 5,500; 31,500; 8,500 |
| Longest lag of a served viewer | 6,000 | **8,385** | 4,373 |
| Copy bytes per delivered byte | 0.11 | 0.110 | 0.109 |
| Mean cores and MB of a server | Flat | 0.29, 203 | 0.31, 178 |
| Of a directory node; of an etcd member | Flat | **0.42**, 218; **0.75**, 625 | 0.26, 129; 0.50, 372 |
| Busy cores of a server's host, mean (peak): steady; 5 s raid; region's cut | | 2.9 (4.2); 3.8 (5.0); 3.8 (5.3) | 1.8 (2.7); 2.4 (3.6); 2.3 (4.7) |

- **Scale 1.** Every sampled violation is 4 to 8 s into the region's cut, and 81% of all are at the servers of three hosts, which then had under half a core idle. One load worker was 1.5 s late in the cut,
  so **the lab marks the run invalid**. The viewers of every host had a raid p99 of at least 322 ms. The tunnel and other system work took nearly half of a host's busy time.
- **Scale 0.5.** All drops were 20 to 30 s into the run, before any fault. Polls went unanswered for 2.9 s, 68 of them at one nearly idle host, and the viewers continued elsewhere without a gap. This is not traced.
- The checker took the clock error as 50 ms, and its measured bound was 287 and 125. Up to 0.5% of the streams were missing from the snapshot before a fault, which therefore excused them.

**Scale 0.1** has 120 servers and 300,000 viewers. At `dfa5b9f`, seeds 1 to 3 each ran on 40 such machines with `--warm-up 40s`, 1,500-byte segments, no filter and no dedicated hosts.
They had no violation, and 13,602 to 15,266 excused ones. The p99 was 259, 280 and 288 in the 60 s raid, and 282, 286 and **342** in the 5 s raid. A server took 0.28 cores.
The [journal](scale-runs.md#over-https) has the alternating runs against `1924d69`.

## Faults

Times are in seconds, a list has one figure for each run, and misses are bold. [The journal](failure-traces.md) has each change's gain, and the last runs of every workload in `workloads/faults`, which are older.

### A region lost at peak

Simulated at `45d22821` with `bitlark-lab sim workloads/peak-region-NAME.yaml`, at full scale unless a row names one. A simulated resume omits the wait of up to 2 s for the stream's next segment.
Copy bytes and replicas compare the 30th second after the fault with the time before.

| `NAME` | Admitted viewers refused | Resume p99 | Saved to viewer p99 | Background join p99.9 | Copy bytes | Busiest server's replicas |
|---|---|---|---|---|---|---|
| Target | 0 | 3; 4 unless killed | 1.5 | 1.5 | 1.2 | 1.5 |
| `lost` | 0 | 1.67 | 0.86 | 0.69 | 1.00 | 1.12 |
| `lost-in-raid`, 0.25 | 0 | 1.82 | 0.98 | 1.11 | 1.02 | 1.06 |
| `lost-mixed`, 0.25, seed 7 | 0 | 1.56 | 0.95 | 0.69 | 1.00 | 1.05 |
| `returns`, 0.25 | 0 | 1.67 | 0.75 | 0.60 | 0.99 | 1.08 |
| `paused` | 0 | 3.76 | 0.77 | 0.80 | 1.00 | 1.12 |
| `cut-off`, 0.25 | 0 | **5.36** | 0.75 | 1.11 | 1.00 | 1.00 |

In a fleet that is 76% full, **401** of 112,500 admitted viewers are refused once. `lost-in-raid` and that figure are of `b14dba04`.

### Failures on real processes

Measured on six cores of a busy EPYC virtual machine, or on two for the last three rows, between `21686ca7` and `38b17a96`. No run has a violation.

| Failure | Figure | Target | Result |
|---|---|---|---|
| `peak-region-lost-small`: 24 servers | Resume p99; refused joins | 4; | 3.3, 2.9; none |
| The only server of one of three regions is paused; 2,500 viewers | Next segment, p99 | 4 | 3.85, 3.85 |
| | With `--parts` | 2.5 | 2.42, 2.45 |
| Two servers are cut off in turn; 6,500 viewers, 30% with HLS | Violations | 0 | 0 |
| `faults/directories-down`, with a tenth of the viewers | Dropped viewers; refused joins | 0 | 0; 0 |
| etcd is paused for 5 minutes; 42 servers | Rise of a server's sockets | 20% | 2% |
| An owner is killed; is paused | Next acknowledgement, the longest of three | 3 | 0.54; 1.13 |

Two copies existed again within 28 s in the first two rows. The pause and the cut are reduced workloads, which the journal describes.

```sh
bitlark-lab run workloads/peak-region-lost-small.yaml
go test ./test/e2e -run - -bench MetadataOutage -benchtime 1x -outage-servers 3 -outage-streams 2 -outage-duration 5m
go test ./test/e2e -run - -bench OwnerFailover -benchtime 3x
```

### Overload of CPU or packets

Measured on the same machine. In the first two failures, at `38b17a96` and just before, 10,000 viewers keep the nodes' two cores 75% busy. The region's first run was cut to 20 s. The others are of `789aa5a`.

```sh
scripts/run-on-few-cores.sh bin/bitlark-lab 0-1 2-5 workloads/busy-region-lost.yaml --scale 0.005
scripts/run-on-few-cores.sh bin/bitlark-lab 0-1 2-5 workloads/busy-restart.yaml --scale 0.004
TMPDIR=/dev/shm go test ./test/e2e -run - -bench ServerLoss -benchtime 1x
bitlark-lab run workloads/raid-after-shortage.yaml --scale 0.003 --warm-up 16s --seed N
```

| Failure | Figure | Target | Result |
|---|---|---|---|
| A region is killed | Resume p99 | 4 | **4.1, 4.5, 5.6** |
| | Violations | 0 | **9**, 0, 0 |
| All nodes restart | 95% of the viewers are back | 10 | 7.5, 8.5, 9.5 |
| | Violations; dropped uploads | 0 | **10, 3, 9**; none |
| One of four servers that are 40% busy; 1.5 MB segments | Resume p99, to the first response; gaps | 1.5; 0 | 1.44; 0 |
| A third of the CPU time for 8 s | Join p99 of the raid 5 s later | 0.4 | 0.24, 0.27 |
| | Deliveries meanwhile, % of normal | 25 | **10, 13** |

After the restart, the backlog of segments keeps new viewers out for about 10 s more.

[`scripts/packet-shortage.sh`](../docs/lab/lab.md#packet-shortage) at scale 0.002 limits the packets for 6 s. In three runs at `b25510f`, deliveries recovered in 2 s behind a short queue, and joins in **10 to 18**.
Behind a deep one, deliveries needed **37** and joins **over 64**. The targets are 5.

### Independent check

[`test/blackbox`](../docs/lab/verification.md) at `dfa5b9f`, measured over HTTPS with nine servers of 20 Mbit/s and up to about 560 viewers. One run of 9 minutes was on nine
1-core hosts, through kills, pauses, partitions, power losses, clock steps, and old and empty disks, etcd's too. Eight were on one machine for 4 to 8 minutes, and one
was the comparison with a control stream. They made 986,420 exchanges, and had **one violation**. Faults excused 6,992 more.

| Check | Failed | Of | Notes |
|---|---|---|---|
| `saved/*` | 0 | 30,119 fetches | One asked only paused nodes for its 15 s, and is excused |
| `one-content/*` | 0 | 402,915 comparisons of content; 5,607 retries | |
| `order/*` | 0 | 307,181 deliveries | |
| `freshness/*` | **1** | 420,584 instants | [Known violation](../docs/known-issues.md) 5: a slow stock viewer asked a paused node after a reset |
| `overload/*` | 0 | 358,299 responses; 683 refusals of displaced viewers | |
| `isolation/*` | 0 | 10,271 saves | |
| `api/*`, `hls/*`, `client/*`, `takedown/*` | 0 | | After a power loss, started servers left 232 requests without headers for over 2.6 s. They do not count, because one host was not yet healthy |
| `blackbox contract`, over plain HTTP | 0 | 1,741 comparisons | |

Stock viewers also resumed late 15 times after their server had failed (`target/stock-resume-late`), which no promise bounds.
[The journal](independent-check-over-https.md) has the plan, each violation and the earlier rounds.

## Parts

Measured in the lab on 12 cores of a busy AMD EPYC virtual machine, with data on tmpfs. Times are in milliseconds, and misses are bold. Neither run of this table has a violation.
The table and the latency have parts of 500 ms, and were not repeated with the default of 400.

```sh
TMPDIR=/dev/shm bitlark-lab run workloads/faults/kill-and-pause.yaml --scale 0.005 --warm-up 20s --parts    # one run each
```

| | Target | With `--parts` | Without |
|---|---|---|---|
| Raid join, p99 | | 232 | 216 |
| Resume after the kill, p99 | | 2,149 | 2,726 |
| Cores of a server, whose bodies have 1,500 bytes here | | 0.66 | 0.27 |

With parts a resume ends with the first part, and otherwise with the first segment. [Faults](#failures-on-real-processes) has a pause.

**Latency.** From the encoder to a part's last byte, p99 is **514** for a target of 500, in one run of `raid-click` at `--scale 0.0025` on 6 cores and on disk. Two runs at 0.005 have 578 and 582, and
are invalid, because their load generator was late. The upload's acknowledgement takes 456 to 496 of that at p99: three regions put each backup across an ocean.

**CPU.** With real bytes and parts of 400 ms, 1,500 TLS viewers of 50 streams need 1.30 and 1.32 cores for whole segments, in two alternating runs on 12 cores.
With `parts=1` they need 1.49 and 1.63, or 1.14 and **1.23** times as much, for a target of 1.15. With Low-Latency HLS they need 1.74 in one run, or 1.34 times, for a target of 1.8.
That client sends a blocking reload before each part. [The journal](parts-cpu.md) has the profile.

```sh
sudo bin/bitlark-lab bench tls-cadence-tail{,-parts,-ll-hls} --server bitlark=bin/bitlark --congestion-control bbr --server-core-count 4 --warmup 10s
```

## One node

```sh
go build -o bin/ ./cmd/...
sudo bin/bitlark-lab bench mix --server-core-count 6 --duration 10s --server bitlark=bin/bitlark
sudo bin/bitlark-lab bench tls-cadence --server-core-count 5 --server bitlark=bin/bitlark --server nginx=PATH [--congestion-control bbr]
```

The benchmark joins private network namespaces by a veth pair, gives each side its own cores, and verifies every body. CPU is the non-idle time of the server's cores, interrupts included.
Segments have 1.5 MB, and congestion control is CUBIC unless stated. Each figure is the median and range of three alternating runs on AMD EPYC virtual machines. An unknown scenario lists the others.

`mix` is a fleet's mean server: 2,500 TLS viewers of 300 streams, of which it owns 50 and backs up 50, and 250 outgoing copies. Clients acknowledge every 8 packets. It needs 13 cores and 15 GB for the other servers' logs.
`tls-cadence` has 1,500 viewers of one stream, which acknowledge 16 to 19 times a segment. conda-forge's nginx serves them a static file.

| Figure, on a Zen 3 at `9640869c` | Result | Beside | Target |
|---|---|---|---|
| `mix`: cores | 3.44 (3.27-3.59) | `61c0118`: 4.00 (3.48-4.17) | 0.85x: **missed**, at 0.83, 0.90 and 0.94 |
| `mix`: peak MiB | 2,011 (1,996-2,032) | 3,215 (3,202-3,236) | 0.65x: met, at 0.63 |
| `tls-cadence`, at `65920af0`: Gbit/s per core | 8.1 (7.8-9.4) | nginx: 4.2 (3.9-4.5) | 2x: **missed in one run**, at 1.8, 2.0 and 2.2 |
| The same with BBR, the default | 6.3 (6.3-7.2) | 4.1 (3.9-4.1) | **Missed**, at 1.5 to 1.8 |

1 Gbit/s is 167 viewers. In `mix` a core carries about 700 with CUBIC, so 25 Gbit/s need 6 cores. With BBR, the default, it **saturates 8 cores** at 15 Gbit/s, because each burst needs [a timer](remaining-join-targets.md#one-server) on a
kernel without the `fq` qdisc. Set `--capacity-mbps` no higher than a server's cores can carry.

These figures are of `b25510f` on a Zen 3, and were not repeated. [The journal](server-mix.md#earlier-figures) has their details.

| Scenario | Result | nginx |
|---|---|---|
| `tls-cadence` on a busy Zen 5, Gbit/s per core | 6.7 (5.9-6.9) | 4.9 (4.6-5.1) |
| `plain-cadence`; with HLS | 31.7; 24.6 | 32.9; 29.6 |
| `tls-small-…`: memory for a viewer | 29 KiB | 28 |
| `lookup-1`: lookups/s; p99 at 20,000/s | 47,700; 1.1 ms | 52,600; 1.2 |
| `handshake-burst`: joins/s on one core; share that completes under five times that load | 1,600; 93% | |

### Roofline

- **TLS.** Records go out in batches of 240 KiB. In `mix` [the kernel takes half](server-mix.md#profile-of-61c0118) of the time, and Go's AES-GCM, with 128-bit instructions, a quarter.
- **Plain.** From its 12th send, a segment of 512 KiB or more goes out with `splice` from [a copy in a pipe](plain-write-path.md#at-the-real-cadence).
  The pipes live 3 s, total about 256 MiB at most, and take up to half of the default `fs.pipe-user-pages-soft`.
- **Lookups.** [Four fifths](public-lookups.md#roofline) of the time is the kernel's.

## Ingest

Measured on loopback, on 2 to 8 cores of a busy 32-core AMD EPYC virtual machine. Each figure has three runs, and misses are bold.

```sh
go test ./test/e2e -run - -bench 'IngestLoad|RegionLoss|BroadcastStarts|FleetStart' -benchtime 1x    # TMPDIR=/dev/shm for tmpfs
```

Two servers each write 100 streams, the full-scale load: 6 Mbit/s in 1.5 MB segments, with `fsync` and TLS between them. From the scheduled start
of an upload to its acknowledgement, p50 is 11 to 12 ms and p99 44 to 45. Each server needs 0.33 cores and 1.1 GB.
With [parts](parts-cpu.md) of 400 ms a server needs 0.44 to 0.47 cores and 221 to 228 syncs a second, against 0.27 to 0.31 and 75 for whole segments (`-bench IngestParts`, three runs on 4 shared cores).
With parts of 500 ms, the same bytes in three [renditions](renditions-log.md#cost) need 0.71 to 0.78 cores, and in eight 0.85 to 0.90 (`-bench IngestRenditions`).
Ten times that load is [beyond the segment log](ingest-throughput.md#five-and-ten-times-the-load).

### Ingress

Measured at `0d70818` for each of 500 streams of 6 Mbit/s, in three runs on a 32-core EPYC virtual machine that also ran the encoders and the cluster, on tmpfs.
**The third SRT run failed** with a closed connection, while the hypervisor withheld a mean of 2.7 cores; that was not traced. MediaMTX's row is one earlier run on a machine of the same kind.

| | RTMP | SRT |
|---|---|---|
| Target | 1% of a core, 12 MB | 2%, 12 MB |
| `bitlark ingress` | 0.81 to 0.84%, 1.6 MB | 1.10 and 1.15%, 1.6 MB |
| MediaMTX 1.17.1, which also keeps three HLS segments | 1.13%, 28 MB | No result: a caller's connection timed out |

The command needs `mediamtx` in `PATH` for its half:

```sh
TMPDIR=/dev/shm go test ./test/e2e -run - -bench 'BenchmarkIngress$' -benchtime 1x
```

### etcd

Measured at `b25510f`. One etcd member on tmpfs shares 8 cores with all nodes, so the times show CPU work and not a fleet's latency.
**The rows of 30,000 broadcasts no longer hold:** that benchmark now [saturates 20 cores](scale-after-the-redesign.md#keys-were-issued-too-slowly). The others were not repeated.

| Event | Time, s | etcd's CPU, s |
|---|---|---|
| 15,600 takeovers, six runs; the target is 3 s | 2.3, 2.8, 2.1, **3.6**, 2.7, 2.8 | 3.1-4.2 |
| The same, while etcd pauses for 1.5 s | **3.4, 3.4, 3.6** | 3.6-3.8 |
| 30,000 broadcasts start at 1,500 a second; p99 of a start | 0.33-0.36 | 42-44 |
| The same within 2 s, until all have started | 9.0-10.9 | 17-23 |
| 300; 600; 1,200 nodes start within 5 s | 5.1-5.3; 5.6-6.1; 8.0-10.7 | 5.0-5.4; 6.5-7.0; 9.0-10.1 |

On separate machines at full scale, in one run, about 8,500 takeovers ended within 2.4 s of the cut of a region with 96 servers. Another 233, whose cause is not traced, followed after 4 to 8 s. The largest region, with 156, was not cut.

## Latency

From the camera to the screen, read from a clock in each frame in headless Chromium: x264 `zerolatency` at 360p and 2.5 Mbit/s over RTMP, with data on tmpfs.

```sh
sudo TMPDIR=/dev/shm go test ./test/e2e -v -timeout 1h -run TestMeasureLatency -args -browser-duration 10m -browser-players page,hls.js,mediamtx
sudo TMPDIR=/dev/shm go test ./test/e2e -v -timeout 1h -run TestMeasureAdaptation/page -args -adaptation-duration 5m -adaptation-tcp
```

Each figure is one run in milliseconds, on 3 cores of a busy machine. The watch page ran for 10 minutes, and MediaMTX for 40 s in the last two rows.

| | Target | Watch page: median; p99; stalls | MediaMTX 1.17 | hls.js on `low-latency.m3u8` |
|---|---|---|---|---|
| Loopback | 750, and 2,000 for hls.js | 665; 686; 0 | 750 | 1,798 |
| 80 ms between servers, and a viewer on real TCP at 50 ms with 0.1% loss | 1,200 | 791; 855; 0 | 1,418 | |
| A keyframe every 8.3 s | 1,500 | 682; 743; 0 | 884 | |

On loopback the page and MediaMTX ran together at `a443d74`, on 8 cores of their own. On 3 cores that other browsers shared, the page had 676; 944; and **one stall** of under 200 ms.

With renditions of 6, 2.5 and 0.8 Mbit/s on real TCP at 50 ms, the page did not freeze in 5 minutes at 3 Mbit/s, for a target of under 1 s. At 12 Mbit/s it reached the highest after 7.7 s.
Back at 3 Mbit/s it fell within 1.1 s, and froze for 0.82 s.

With renditions of 6, 2.5 and 0.8 Mbit/s on 3 Mbit/s (`TestMeasureAdaptation/hls.js`, one run), stock hls.js froze for 0 s in 5 minutes, and for 0.72 s with parts. At 12 Mbit/s it rose one rendition in 32 to 36 s, but not to the highest in 90 s.
`workloads/faults/renditions.yaml` has no violation at scale 0.003 on 12 cores. With `--parts` on three servers, [two runs](save-connections.md) have none either, but are **invalid**: their load generator was 100 ms late.

## Sites and browsers

Measured three times on 4 cores of that machine, and the first frame on 6. The watch page runs in headless Chromium at 50 ms and 100 Mbit/s over plain HTTP, with 720p at 3 Mbit/s:
`go test ./test/e2e -v -run TestMeasureFirstFrame -args -browser-samples 3`.

| First frame, ms | Target | Measured |
|---|---|---|
| Cold, at a directory node | 450 | 392, 414, 431 |
| Cold, at a server with the stream | 450 | 333, 381, 401 |
| After an announced raid | 200 | 136, 137, 145 |

With 60,000 streams, the first page of the stream list takes 523 to 554 ms, all 60 pages 1.1 to 1.3 s, and the status 290 to 342 ms. That is in one process
without a network: `go test ./internal/admin -run - -bench FullScale -benchtime 4x`. The dashboard needs 158 to 251 ms to show a synthetic status
of 1,200 servers: `go test ./test/e2e -v -run TestDashboardAt1200Servers -args -browser-samples 3`.

### Events, browsing and usage

Measured in three runs on 6 cores, without a network. The directory node's figures are for 1,200 servers: `go test ./internal/admin -run - -bench ListByViewers -benchtime 1x`.

| | 60,000 streams | 150,000 streams |
|---|---|---|
| A page of 1,000 by viewers: p99; worst, ms. The target is 50 | 9; 26 | 10; 32 |
| The first request after 5 idle minutes, ms | **486-518** | **1,488-1,522** |
| Share of a core that keeps the list current | 6% | 8-9% |
| CPU time to sum one minute of usage, s | 0.2-0.4 | 1.0-1.2 |

At 3,000 starts a second, events raise the key writes of one etcd member on tmpfs by 67% and its sent bytes by 16%. Its Raft entries do not rise, its CPU time is 13.9-14.7 s instead of 12.8-14.9 s,
and the feed is complete 0.2 s after the last start: `go test ./test/e2e -run - -bench EventCost -benchtime 1x`.
A day at 20 events a second takes 85 MB, in one run: `go test ./internal/metadata -run - -bench DayOfEvents -benchtime 1x`.

## Real TCP

The [link model](../docs/lab/link-model.md#checks-against-real-tcp) has the method. Times are in ms, with TLS and 1.5 MB segments, from three runs on AMD EPYC virtual machines.

### Joins with packet loss

```sh
bitlark-lab peer-raid --bitlark PATH --balance-factors= --servers 2 --server-mbps 10000 --streams 4 --viewers 8 \
  --raids 1 --raid-viewers 700 --raid-duration 50s --leave-after-join --loss-percent P
```

| Loss | Join p50 | Join p99 | Target | `61c0118` | Later segments, p99 | `61c0118` |
|---|---|---|---|---|---|---|
| 0 | 216-217 | 250, 232, 234 | | | 360-362 | |
| 0.1% | 217-218 | 277, 268, 259 | 280 | 750-806 | 363-368 | 1,074-1,138 |
| 1% | 251-254 | 428, 442, 390 | 450 | 2,189-2,315 | 374-387; target 400 | 2,901-3,054 |

The first two rows are of `935952ba`. `61c0118` has CUBIC and a window of 32, and its viewers hedge their dials too. The hedge gains about 65 at 1% loss.

[BBR costs](congestion-control.md) a third more CPU time, or over twice as much in `mix`, and delays one segment in every 10 s by up to 300 ms. Behind a queue of 400 ms that a CUBIC download fills, it can fall behind playback.

### Bitlark and HAProxy over nginx

```sh
bitlark-lab peer-raid --bitlark PATH --balance-factors 102 --raids 3 --loss-percent P [--congestion-control bbr --initial-window 64]
```

Eight servers have 400 Mbit/s each. 240 viewers watch 12 streams, and 160 raid a new one within 10 s, which brings the load to 75%. The peer is Debian's HAProxy 2.6 over nginx 1.22, whose own link and origin are unlimited.
Measured at `ef82525e`, which lacks the shorter retransmission timeout.

| Settings | Loss | Join p50; the peer's | Join p99 | The peer's | Target |
|---|---|---|---|---|---|
| As shipped | 1% | 262-266; 1,054-1,150 | 531, 531, 524 | 2,864, 2,662, 2,661 | A quarter: met |
| | 0 | 220; 255 | 308, 306, 335 | 264, 275, 268 | |
| BBR and 64 for both, at `e15fce18` | 0 | 223-225; 220-226 | 290, 288, 332 | 334, 261, 269 | No slower: **missed** |
| | 0.1% | 226-230; 223-227 | 299, 368, 388 | 443, 524, 281 | Met in two runs |
| | 1% | 262-266; 257-261 | 536, 524, 527 | 554, 531, 540 | Met |

[Bitlark's tail](remaining-join-targets.md#haproxy-over-nginx) is first copies and full entry servers, on links that carry 66 viewers.
With equal settings, the p99 from the encoder to a viewer's last byte is 1,442 to 1,686, against the peer's 2,131 to 2,174.

### Emulated links

| `bitlark-lab validate-links`: p50; p90 | Emulated | Real TCP with BBR |
|---|---|---|
| Join at an idle server | 209; 210 | 216; 217 |
| `--server-mbps 300 --viewers 24`, whose unpaced viewers saturate the link half of the time | 268; 900 | 238-250; 493-512 |

## `bc558e89` beside `61c0118`

The runs alternated, with the methods of the performance page. The hypervisor took up to 7 cores in the first raids of `61c0118`, which has CUBIC and an initial window of 32.
Single rows have the columns of their tables on that page.


| The same at `61c0118` | 802 (invalid), 464, 464 | | 888, 500, 504 | 656, 521, 522 | |

The first row's viewers send `max_stale`, and those of `61c0118` join exactly. That is a trade-off, so gains count from the 250 ms of `074a7c2`. [Some](raid-at-the-floor.md) are the lab's, since each version ran in its own.

Over plain HTTP (`raid-click:plain`, warm-up 25 s), p99 is 192, 594 (invalid) and 209 for a floor of 187. `e34e48e` has 286, 308 and 470 (disturbed) for 268.

The first run breaks the background's guard, with **23%**.

| Loss | Figure | Target | Result | `61c0118` |
|---|---|---|---|---|
| 0.1% | Join p99 | 280 | 258, 254, 255 | 800, 783, 686 |
| 1% | Join p99 | 450 | 437, 426, 434 | 2,218, 2,238, 2,315 |
| 1% | Later segments, p99 | 400 | 371, 176, 248 | 2,990, 2,795, 2,963 |

| Failure | Figure | Target | Result | `61c0118` |
|---|---|---|---|---|
| `busy-region-lost` | Resume p99 | 4,000 | **5,210, 4,045, 4,192** | 8,576 (invalid), 4,918, 4,954 |
| | Violations | 0 | 0, 0, 0 | 149, 0, 0 |
| `busy-restart` | 95% of the viewers are back, s | 10 | 8.5, 7.5, 8.5 | Never, 15.5, 12.5; all invalid |
| | Violations | 0 | **57**, 0, **39**; all skips | 5,916, 4,416, 1,220 |
| | Refused joins, % | | 34, 27, 35 | 14, 0.3, 0.1 |
| `server-loss` | Resume p99, to the first response | 1,500 | 1,083, 866, 667 | 3,310, 2,481, 3,172 |
| | Gaps | 0 | 0, 0, 0 | 441, 122, 67 |
| | Two copies again, s | 60 | 21, 20, 20 | 24, 20, 21 |
| An owner is killed; is paused | Next acknowledgement, the longest of three | 3,000 | 1,023; 1,733 | 521; 1,430 |
| A region's only server is paused | Next segment, p99 | 4,000 | 3,808, **4,090**, 3,523 | |
| | With `--parts` | 2,500 | **2,720, 3,234** (invalid), **2,659** | |
| CPU time is short for 8 s | Join p99 of the raid after it | 400 | 343, 248, **506** | 598, 520 (invalid), 449 |
| `faults/directories-down` | Violations; refused joins | 0 | 0; 0 | |
| etcd is paused for 5 minutes | Rise of a server's sockets | 20% | **37%** on 2 cores, 3% on 8 | |


| `lost` at `61c0118` | **158,861** | **3,037** | **6,323** | **3,638** | | |


| `event-europe` at `61c0118` | **401** | **2** | **0.04%** | **5,309** | 1,910 |

| The page's first frame, at 50 ms over plain HTTP | Target | Result | `61c0118` |
|---|---|---|---|
| Cold, at a directory node | 450 | 370, 373, 416 | 754, 755, 762 |
| Cold, at a server | 450 | 370, 371, 391 | 703, 708, 715 |
| After an announced raid | 200 | 138, 143, 146 | 281, 301, 303 |

Nine hosts with 1.5 MB segments, real delays and 0.1% loss went through seven power failures and a partition, in one run. No fetch failed, and **8** time bounds were violated, all just after the restart of every host ([journal](scale-after-the-redesign.md#power-failures-with-full-size-segments)).

### Independent check

[`test/blackbox`](../docs/lab/verification.md) made ten runs on one machine, with 104 faults and 638,029 exchanges. It found **52 violations**, and faults excused 6,592 more. 48 concern ffmpeg runs that start
in or just before an outage or a fence of etcd. No number had two contents, and no restricted stream was served. [The journal](independent-check-of-ingress-and-access.md#results-at-bc558e89) has each.



### Guards

A raid figure counts only with these. Each is the worst of the nine HTTPS raids, or of the four simulated ones.

| Guard | Limit | Measured | Simulated |
|---|---|---|---|
| Violations; skipped segments; reversals of the replica count | 0 | 0 | 0 |
| Rise of the background's p99 during a raid, or a simulated `hot-key` | 20% | 11% | Under 1% |
| Refused joins; redirects at p99 | 0.1%; 1 | 0; 1 | 0; 1 |
| Encoder to last byte, p99; upload acknowledgement, p99 | 1,500; 500 | 1,308; 243 | |
| Copy bytes for each delivered byte, in `raid-click` at full scale | 0.11 | | 0.103 |
| `overload` at scale 0.1: peak goodput; admitted viewers dropped | 85%; 0 | | 87%; 0 |

