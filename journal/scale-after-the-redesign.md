# Scale after the redesign

## Questions

The last [runs on many machines](scale-runs.md) preceded serving leases, the key table, failure domains, shared standbys, the CPU reserve and parts. One machine of 32 cores carries scale 0.02: 24 servers in 3 regions.
It leaves these questions open, because they need 14 regions, separate failure domains and more CPU time:

1. Do 120 servers and 300,000 viewers still get through `full-scale-host-lost` without a violation, as at `dfa5b9f`, and does the raid's p99 stay under 300 ms?
2. Do they get through `peak-region-lost`, which has only been simulated above scale 0.02?
3. At what scale do the same hosts carry parts?
4. Do etcd and the directory nodes, whose number is fixed, carry 1,200 servers and 60,000 broadcasts with the leases and the event feed? [1,200 idle servers](six-thousand-servers.md) do not start on one machine's share.

The first three use the 40 hosts of 6 cores that carried a tenth of the scale before. The last needs no viewers.

## Every attempt

Measured, one run each with seed 1, over HTTPS with `--interleave-regions`, and with `--coalesce-responses` except for parts. They took 168 core-hours. "Filtered" is `scripts/filter-lab-acks.sh`.
Busy and stolen cores are means over the hosts, from inside. The load from outside is the median and the busiest host at one instant of the run.

| | Commit | Workload, scale | Hosts x cores | Busy; stolen | From outside | Violations | Result |
|---|---|---|---|---|---|---|---|
| 1 | 56604d1 | `full-scale-host-lost`, 0.1, `--warm-up 40s` | 40 x 6 | 2.8; 0.6 | 73%; 84% | 2,494; invalid | Raid p99 483 and 413 |
| 2 | 56604d1 | `peak-region-lost`, 0.1, `--warm-up 40s`, filtered | 37 x 6 | 3.0; 0.5 | 65%; 94% | 1,120; invalid | Resume p99 6,835; 2.8% of joins refused |
| 3 | 39a2244 | `fleet-start`, 1 | 68 x 7 | 4.3; 0.9 | 64%; 81% | 32,442; invalid | All 60,000 broadcasts started; key p99 4,512 |
| 4 | 39a2244 | `fleet-start`, 0.1, filtered | 11 x 7 | 2.4; 1.1 | | 4,458; invalid | One host had 3.2 cores stolen, and collapsed |
| 5 | 39a2244 | `full-scale-host-lost`, 0.1, filtered | 50 x 7 | 2.2; 1.0 | 49%; 68% | 754; invalid | Raid p99 493 and 614; no join refused |
| 6 | 39a2244 | `peak-region-lost`, 0.1, filtered | 51 x 7 | 2.2; 1.0 | | 171 | Resume p99 3,485; 0.014% refused |
| 7 | 39a2244 | `raid-click --parts`, 0.05, filtered | 51 x 7 | 2.7; 1.1 | 58%; 74% | 14,337 | Void: 12 million retransmits |
| 8 | 39a2244 | `raid-click --parts`, 0.04 | 48 x 7 | 2.4; 1.0 | | 3,897 | Raid p99 1,054; part to viewer p99 1,971 |

No run gave a number two contents or a segment two numbers. Runs 3 and 4 had 355 and 133 fetches without an answer, so they do not show that every segment stayed fetchable.
Run 4 lacks one host's result. Runs 1, 2 and 5 are invalid because 4, 2 and 1 failures were undecided: the snapshot before a fault lacked their streams.

## The hosts were oversubscribed

The hypervisor took a mean of 0.5 to 1.1 cores from each host, and over 3 from the worst. The violations and the slow joins follow those hosts. In run 1, 2,121 of the 2,494 violations
were at the servers of the host with the most stolen time, which stalled at 83 s and at 191 s. In run 5 the background p99 was 694 ms before any event, and the slowest raid joins spent 372 of 677 ms
on connecting and the handshake, which take 41 ms on an idle host.

Removing the worst hosts did not help: the stolen time moved. After run 3 the worst were five hosts, after run 5 seven others, and after run 7 three more.
So questions 1 and 3 have no answer from these hosts. No run of `dfa5b9f` was made beside them, which would have separated the hosts' share from any regression.
A start on such hosts should first run for 30 s, read `stolen` in the progress lines, and give the hosts back if its mean is above about 0.3 cores.

I suspected that the product now sends more packets. It does not: 48 servers with 480 streams and 6,000 viewers on one machine sent 25,319 a second at 61c0118 and 25,502 at 39a2244. Half of them are between nodes.

## Keys were issued too slowly

In runs 1 and 2 thousands of viewers found their streams offline, 10 s after the start of the broadcasts, and run 2 dropped 28 uploads there. The timeouts were at the directory nodes of Tokyo and Singapore.
A key now needs two reads of six etcd keys and a write. With four batches in flight, that is about 70 keys a second at 300 ms from etcd's leader, by calculation, and the ramp asked for 110.

The lab now reports the durations of key requests and first saves. On one machine, 1,200 starts within 2 s at nine directory nodes, alternating:

| Batches in flight | Key p50, ms | Key p99 | First save p99 |
|---|---|---|---|
| 4 | 2,358; 2,219 | 5,760; 5,562 | 3,469; 3,443 |
| **16** | 1,461; 1,496 | 2,026; 2,019 | 3,587; 3,718 |

Servers keep four, because there are 30 times as many. With 16, run 3 started 60,000 broadcasts at 1,500 a second on 1,247 nodes, which were ready after 10 s. Runs 1 and 2 also had a ramp that was a quarter steeper.

`BenchmarkBroadcastStarts` and `BenchmarkRegionLoss` had crashed since servers need leases. They run again, but 30,000 streams in one process now saturate 20 shared cores, at 61c0118 too.
Holders then find their partners silent and read their records: 4 million reads at 61c0118, and 5 million now. Neither benchmark has a current figure.

## A region's loss

Between runs 2 and 6, b14dba04 let ordinary joins in during a surge of displaced viewers, and the hosts had 7 cores for 5,900 viewers instead of 6 for 8,100. Those gains were not measured apart.

In run 6 the sampled drops are polls for streams of the lost region, 1 s after the kill. Their 204 was due while the tunnels dropped 5,098 packets, and with the filter a retransmission takes 2.6 s.
That fits, but no run without the filter confirms it. 257 viewers of the lost region were refused once, and all 47,839 resumed within 4.6 s. Two copies existed again after 40.5 s.

## Parts

The filter is wrong for parts. A streamed response has no request that could carry its acknowledgement, so the server retransmits every part.
Without the filter a host with 2,200 viewers counted 58,000 packets a second, against 35,000 for 5,200 viewers of whole segments, and a server took 0.77 cores instead of 0.37.
A viewer of parts also leaves a silent server after 1.4 s instead of 2.9 s, so a host's stall drops more of them.

## What grows with the fleet

From runs 3 and 4, with 18 to 20 servers on each host and one viewer for each stream. Connections are the median of all processes' established connections between nodes, 14 s into the measured period.

| | 120 servers, 9 regions | 1,200 servers, 14 regions | Ratio; target 1.2 |
|---|---|---|---|
| A server's cores | 0.12 | 0.14 | 1.17 |
| Its connections | 192 | 367 | **1.9** |
| Its memory, MB | 70 | 115 | |
| A directory node's cores; MB | 0.08; 75 | 0.26; 266 | |
| An etcd member's cores; MB | 0.40; 175 | 1.03; 1,028 | |

Both runs were overloaded, so the ratio of cores is rough. At 120 servers a server already talks to most others, and each pair has up to four protocols.
At 1,200 it talks to its gateways in 13 regions, its partners, its streams' voters, the sources of its replicas, and the holders that its window fetches have named in the last 10 minutes.
None of those grows further with the fleet, but a tenth of the fleet is too small to reach them. Closing idle sessions sooner would lower the count, and cost the first copy its warm connection. That was not tried.

## A control run

The runs above leave one question that a single machine cannot answer: are the violations at a tenth of the scale those of the hosts, or a regression since 61c0118?
The lab of each commit runs `full-scale-host-lost` at scale 0.1 at the same time, on 40 hosts of 6 cores each. If the results differ, the two groups exchange their hosts.

Measured with seed 1, `--interleave-regions --coalesce-responses --segment-bytes 300`, on the same 80 hosts, for 136 core-hours. Runs with one letter ran at the same time. "Polling" is explained below.

| | Commit | Workload, scale | Hosts x cores | Stolen cores: mean; worst host | From outside | Violations | Result |
|---|---|---|---|---|---|---|---|
| A | 61c0118 | `full-scale-host-lost`, 0.1 | Odd 40 x 6 | 0.6; 2.0 | 59%; 75% | 533; invalid | Raid p99 474 and 592 |
| A | 7eda48e | The same | Even 40 x 6 | 0.6; 2.5 | The same | 12,139; invalid | 448 and 1,120. One load worker stalled for 30 s |
| B | 7eda48e | The same | Odd 40 x 6 | 0.6; 3.1 | | 125; invalid | 379 and 413 |
| B | 7eda48e | The same | Even 40 x 6, polling | 0.55; 0.6 | 100% | **0**; invalid | 320 and 344 |
| C | 7eda48e | `peak-region-lost`, 0.1, filtered | 30 x 6, polling | 0.6; 0.8 | | 1,916; invalid | Resume p99 7,366 |
| C | 7eda48e | The same | 30 x 5 of 6, polling | 0.05; 0.4 | | 29,272; invalid | Resume p99 10,272 |
| C | 7eda48e | `raid-click --parts`, 0.02 | 20 x 6, polling | 0.6; 0.7 | | 3 | Raid p99 411; part to viewer p99 486 |

The release fails on these hosts too, and on the same 40 hosts it had more violations than the new code. So the earlier violations do not show a regression.

**The stolen time was the wake-up of idle virtual cores.** Four busy loops lost only 0.06 cores on average, on hosts that lost up to 3 under the lab, whose processes sleep and wake thousands of times a second.
So in "polling" each core runs a busy loop in the `SCHED_IDLE` class, and never halts, as with the kernel's `idle=poll`. The hosts that had just had 12,139 violations then had none.
I had blamed other tenants' load, and had tried to find better hosts. Polling has two costs. The load from outside reads 100%, and says nothing. And the host's own work for the machine then exceeds its quota, so each core
loses 9% of its time, which raised the median join from 218 to 234 ms. Leaving one core offline ended that throttling, but the five others were too few.

**Every run of the scale workload was invalid for one reason that was the lab's.** A broadcast opened in the partitioned region and dropped a segment, and the snapshot before the fault could not know its servers.
The snapshot now takes the holders of such a broadcast's first epoch.

**A region's loss at the density of full scale saturates the hosts.** In C, 50,000 viewers resumed within 2 s, after 84,000 refused dials, and 4,068 streams failed over. Load workers were up to 1.6 s late, and
admitted viewers of other regions timed out. At scale 0.1 the lost region has 17% of the viewers, against 12% at full scale.

## Power failures with full-size segments

One machine cannot drop a disk's unsynced writes, and its partitions and delays are emulated. Do the promises hold for 1.5 MB segments, parts and renditions on separate machines, through power failures and with packet loss?
Nine hosts of 2 cores form three regions, 60 to 100 ms apart, and a tenth runs `blackbox record --parts --bitrate-bps 6000000 --seed 4301` at 20 ms. Every path loses 0.1% of its packets.

At 9424fe2, 400 s had seven power failures (of one host, a silent host, an etcd member's host, two regions in turn, and twice of all nine) and a region's partition.
None of 3,170 fetches and 2,016 fetches of parts failed, and no number had two contents. But 50 time bounds were violated: 45 saves of parts, two of segments, and three responses.
They led to [two changes of the transport](bbr-estimate-collapse.md).

The same plan at bc558e8 had 38,390 exchanges, no failed fetch among 5,215, no slow save and **8 violations**, all just after a power failure of every host. Six were responses to Go viewers after 2.6 to 3.3 s.
The recorder then ignored a 102, as explained below, so this history cannot show whether they had one. Two were marked skips of viewers of parts, 11 s after the restart, where a fault excuses 10:
the encoder had saved a backlog of eight segments within a second, and those viewers had only half of it 4 s later.

The first run's three responses were `api/headers-late` of Go viewers. The history has no interim responses and no packets, so their causes are inferred:

| Silence | Evidence | Cause |
|---|---|---|
| 2.72 s before a 503 | The server logged its start 2.08 s after the request, and refused it 0.64 s after that, together with four later requests | **The check.** A starting server holds a resume, and sends a 102 once it is ready. The API limits a hold since the request or a 102, but the recorder saw none |
| 3.49 s before a 503 | The same, but the start was 2.89 s after the request. Requests just before and after it got the refusal of a starting server after 2.16 s | The request arrived at least 0.8 s late, probably after a lost SYN. The check's transport sends no second one. This would still be a violation |
| 2.97 s before a 200 | The body of 1.3 MB was complete 2 ms after the headers, where most others at that server took 40 to 400 ms | It was already in the receive buffer, probably behind a lost packet. The viewer had the segment 1 s after its acknowledgement |

The recorder now notes each 102 of a request that has asked for them, and the check limits the longest interval between the request, those and the headers. The run was not repeated.

## Full scale

A tenth of the scale is clean with polling, and one machine cannot show whether 1,200 servers and 3 million viewers are. `full-scale-host-lost` and then `peak-region-lost` run at scale 1, with polling and the filter, on the most cores that
one cluster may have: 308 hosts of 6 cores, 42 of 4 for the directory nodes, and 5 of 6 for etcd. Parts then run on the same hosts. Run C predicts violations in the loss of the region, from the hosts' packet rate.

Measured at bc558e8, once each with seed 1, for 591 core-hours. Times are in milliseconds.

| | Workload, scale | Busy; stolen cores | From outside | Violations | Result |
|---|---|---|---|---|---|
| D | `full-scale-host-lost`, 1, polling until second 8 | 3.0; 0.8, and over 2 on 30 hosts | 76%; 100% | **4,565,623**; invalid | Raid p99 1,741 and 3,123; **collapsed** after the partition |
| E | `peak-region-lost`, 0.5 | | | Void | No server became ready |
| F | `peak-region-lost`, 0.5, no polling | 1.7; 1.0, and 4 on the worst | | 4,191; invalid | Resume p99 4,730; 0.03% of joins refused |

- **Polling was wrong at this size.** Violations began in the ramp, at a third of the load, and some hosts lost 3.8 cores although they never halted. I infer that the machines now competed with each other for physical cores.
  Ending the busy loops halved the violations of a second, to between 1,000 and 5,000. So wake-ups explain the stolen time only on a small cluster.
- **D collapsed, and did not recover.** It had about 640,000 apparent violations before the partition, with 1.5 million deliveries a second. The partition displaced the viewers of 96 servers, and from then on 11 to 31 load workers were over a second late.
  Retries rose from 10,000 to 200,000 a second, and stayed there after the partition had healed. When a further host stopped, they reached 770,000, and deliveries fell to 410,000. Nearly all retries were timeouts of viewers.
  This is the product's [failure behind a deep packet queue](packet-shortage.md), which is a known issue, at the scale of the fleet.
- D gave no number two contents, and had no disorder or missing marker. 5,238 of 262,731 fetches got no answer, so it does not show that every segment stayed fetchable. One host never wrote its result.
- **D is far worse than the 5,671 violations of b25510f,** on hosts of the same size. Its hosts were worse, but no control ran beside it, so a regression that needs this scale is not excluded.
  A server took 0.42 cores instead of 0.29, and had 633 connections at second 6, against 192 at a tenth of the scale; both figures include the overload.
- E probably met the nodes of that last host, which were still running, and whose history fences an empty etcd. F followed a kill of all processes.
- `peak-region-lost` was not run at scale 1, because D's partition had already collapsed these hosts. In F, 1.5 million viewers lost a region without a collapse. 70% of its violations were at the servers of three hosts.

Those hosts were too oversubscribed to judge the product. So a smaller cluster with polling answers the remaining question: is the same commit clean at a tenth of the scale, in both workloads, and how far do parts get?

| | Workload, scale | Hosts x cores, polling | Violations | Result |
|---|---|---|---|---|
| G | `full-scale-host-lost`, 0.1 | 45 x 6 | 6,709; invalid | Raid p99 331 and 317 |
| G | `peak-region-lost`, 0.1 | 60 x 6 | 4 | Resume p99 3,677; 1.1% of joins refused |
| G | `raid-click --parts`, 0.05, after that | The same 60 | 1,027 | Raid p99 600; part to viewer p99 1,002 |

They took 76 core-hours, and none was repeated. In the scale workload one host stalled from second 188 to 194, outside any fault: 2.4 cores were stolen, it dropped 3,760 packets a second, and its load worker was 2.3 s late.
4,874 violations were at its servers, and it also had the most among the clients. The region's partition had a fifth of B's apparent violations, and the lab left no failure undecided.
The four violations in the region's loss are saves of 2.0 to 2.5 s, 43 to 57 s after the kill. With parts, 983 were at the servers of two hosts, of which one lost 2.3 cores.

So the only run without a violation is B, at 7eda48e, and no run at bc558e8 is both valid and clean. A host that stalls for 3 s drops its viewers by design, and the lab excuses only the faults that it injects.
