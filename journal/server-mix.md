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
| With `--congestion-control bbr` on a fresh Zen 3 virtual machine, all six runs ended with a 307 or a stale replica, for both commits | None: [BBR saturates the server's cores](#with-bbr) |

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

Memory is at 0.63. **CPU time shows no gain**, at 1.04, although I had calculated 0.95. I suspected the five times as many collections, but they explain at most 3%, so the lower `GOGC` stays.
Two alternating runs at `02b88a46`, with `GOGC=100` set for all processes:

| | Default | `GOGC=100` |
|---|---|---|
| Busy cores | 3.15, 3.30 | 3.14, 3.20 |
| Peak MiB | 2,004, 2,078 | 3,322, 3,223 |

## With BBR

The failure with `--congestion-control bbr` recurred in one run of one on the Zen 5, so untouched memory, my first suspect, is not needed to explain it.
The server's five cores were 97 to 100% busy for the 6 s before the 307, and it logged `process lacks CPU time`. With CUBIC they were 62 to 72% busy after the joins.
A server that lacks CPU time sends new viewers elsewhere by design, and the load generator follows no redirect. So this mix needs **over 1.5 times** CUBIC's CPU time with BBR, against 1.3 in `tls-cadence`.

| Further runs | BBR | CUBIC |
|---|---|---|
| 1,250 viewers on five cores | Passed | Passed |
| A tenth of the mix on one core | Both runs saturated it, and ended with too few outgoing copies | Both passed |
| The same with 125 viewers | One passed; one saturated the core and ended likewise | Passed |

Their CPU figures are unusable, because other programs shared the cores: CUBIC had 4.2 for half the viewers. Every failure had the warning. The stale replica did not recur.

**Not measured:** where the time goes, and how many cores suffice. Without the `fq` qdisc, which this kernel lacks, TCP paces with a timer for each socket, and such timers are costly in a virtual machine.
The next steps are a profile, and a run with `fq` and 8 cores.

## Earlier figures

The manual had these before the mix.

Measured at `b25510f`, with admission, tokens, the scheduler and metrics on. Each figure is the median and range of three runs,
alternating with `1924d69` and nginx 1.31.1.

| Target | Result | `1924d69` | |
|---|---|---|---|
| Server CPU for a viewer in `raid-click`: half | 0.41x: 0.18 cores a server (0.18-0.19), or 156 µs a delivery | 0.45 (0.44-0.45) | Met |
| Load generator's CPU, likewise | 0.41x: 0.25 cores a worker (0.25-0.26), or 106 µs | 0.61 (0.61-0.62) | Met |
| Memory for a TLS viewer: 30 KiB | 29 KiB | 74 | Met; HLS not measured |
| TLS viewers per core: 2x nginx | 2.03x (1.90-2.31); HLS 1.95x (1.70-2.19) | 1.7x; 1.5x | At the target, but [**missed** on Zen 5](#throughput) and with HLS |
| Plain viewers per core: 0.9x nginx | 0.96x; HLS 0.83x | 0.45x; 0.41x | Met; **missed** with HLS |
| Lookups from entry servers: 200,000/s per core | 318,000 with 512 waiting | | Met with large batches |
| Public lookups: 40,000/s per core | 47,700; Zen 5: 42,300 | 18,500 | Met |
| Their p99 at 20,000/s: 5 ms | 1.1 ms (1.1-4.7); Zen 5: 9.7 | 2,988 | Met; **missed** beside other work |

The first two rows are `bitlark-lab run workloads/raid-click.yaml --scale 0.005 --transport plain`, with a `duration` of 24 s. They include ingest and link emulation.
The server's row is of `49c7fa8`, which ran beside `f3c8bc6` on 8 cores each. Raid join p99 was 224 ms (222-224), against 314 (308-331).
A quarter of its gain is [a fixed amount for each server](background-cost.md#threads-not-work), which adds no capacity with full-size segments.
The load generator's row is of `b25510f`, alternating with `f3c8bc6` on 8 cores. A worker [reserves](load-generator-cpu.md#memory) twice the memory, 860 MB against 420, and its page faults precede the measured period.

### Method

```sh
go build -o bin/ ./cmd/...
sudo bin/bitlark-lab bench plain-cadence tls-cadence --server bitlark=bin/bitlark --server nginx=/usr/sbin/nginx
```

The command needs Linux, `ip` and `unshare`. It creates private network namespaces joined by a veth pair
with a 1,500-byte MTU, steers each side's packets to its own cores, and checks a checksum of every body.
CPU is the non-idle time of the server's cores, interrupts included. Congestion control is CUBIC unless
`--congestion-control bbr` is given. TLS is 1.3 with X25519MLKEM768 and AES-128-GCM. It can also run Varnish, HAProxy and MediaMTX. The peers' settings are in
`internal/lab/nodebench/configs`.

| Scenario | Load, with 1.5 MB segments |
|---|---|
| `plain`, `tls` | 1,000 connections in a closed loop on one core. For Bitlark each request is a join. It carries a displaced viewer's token, because the CPU limit refuses new viewers on a saturated core |
| `…-cadence` | 1,500 viewers, one segment every 2 s, two cores. Bitlark is 87% full |
| `…-hls` | A playlist before each segment |
| `…-tail` | 50 streams; 200 connections in the closed loop |
| `tls-25g` | 4,167 viewers on four cores |
| `window-flood` | `plain-cadence`, and 200 more clients that fetch from the window in a closed loop |
| `small-VIEWERS-STREAMS`, `tls-small-…` | 1 kB segments on one core |
| `lookup-CORES`, `lookup-20k` | Lookups of one stream, in a closed loop or at 20,000/s |
| `handshake-burst` | 1,000 TLS viewers of 1 kB segments on one core. Joins arrive at five times its capacity for 5 s, then at 40% for 10 s |

Bitlark receives its segments from another server over TLS during the measurement. nginx serves static files, to clients that are spread evenly
over the 2 s. It is conda-forge's build, with debug support. The kernel has no kTLS.

The machine is a virtual one with 32 vCPUs of an AMD EPYC (Zen 3). Four scenarios ran at once, on 7 to 9 cores each. Speeds drift, so compare figures only within a row.

### Throughput

Gbit/s per busy core. 1 Gbit/s is 167 viewers.

| Scenario | Bitlark | `1924d69` | nginx |
|---|---|---|---|
| `plain-cadence` | 31.7 (31.6-32.0) | 14.7 (14.0-15.1) | 32.9 (31.9-33.5) |
| `plain-cadence-hls` | 24.6 (24.4-25.2) | 12.2 (12.1-13.9) | 29.6 (29.5-30.1) |
| `tls-cadence` | 8.5 (8.3-8.5) | 7.3 (6.8-7.3) | 4.2 (3.7-4.4) |
| `tls-cadence-hls` | 8.4 (7.7-9.4) | 6.5 (6.2-6.6) | 4.3 (4.3-4.9) |

The TLS rows use `--server-core-count 3`, because nginx saturates two cores. Their ratio depends on the processor. On a busy Zen 5, where OpenSSL
uses AVX-512, it is 1.4: 6.7 (5.9-6.9) against 4.9 (4.6-5.1).

25 Gbit/s of TLS viewers need 3 cores here, and 4 on that machine. The [CPU limit](../docs/design/capacity.md#cpu-limit) acts only once a server is short of CPU time, so
set `--capacity-mbps` no higher than its cores can carry.

### Roofline

- **Plain.** From its 12th send, a segment of 512 KiB or more goes out with `splice` from [a copy in a pipe](plain-write-path.md#at-the-real-cadence).
  The pipes live 3 s and total about 256 MiB at most. They take up to half of the default `fs.pipe-user-pages-soft`; beyond it, segments are copied.
- **TLS.** Records are sent in batches of 240 KiB. AES-GCM, for which Go uses 128-bit instructions, takes 30% to 40% of the time, and the kernel most of the rest.
- **Lookups.** [Four fifths](public-lookups.md#roofline) of the time is the kernel's. The responses to a batch of requests are written consecutively.
- **The request.** The [journal](delivery-cost.md#roofline) counts its system calls and wake-ups.

### Cost per viewer

1 kB segments on one core. Memory for a viewer is the slope between the first two scenarios, without the kernel's sockets.

| Scenario | Figure | Bitlark | `1924d69` | nginx |
|---|---|---|---|---|
| `tls-small-1500-1` | µs a delivery | 173 (156-178) | 307 (291-322) | 102 (91-102) |
| | Peak MiB | 73 (72-74) | 133 (130-138) | 68 |
| `tls-small-7500-1` | µs a delivery | 111 (106-123) | 174 (170-180) | 65 (64-67) |
| | Peak MiB | 241 (233-241) | 564 (556-565) | 234 |
| `small-2500-200` | µs a delivery | 173 (167-184) | 258 (254-261) | 79 (68-80) |
| | p99 from upload to last byte, ms | 1,225 (1,211-1,227) | 725 (703-777) | |

### Lookups

nginx returns a fixed redirect.

| Scenario | Bitlark | `1924d69` | nginx |
|---|---|---|---|
| `lookup-1`, thousands a second | 47.7 (47.6-52.6) | 18.5 (18.0-20.5) | 52.6 (43.5-53.4) |
| `lookup-20k --duration 12s`, p99 in ms | 1.1 (1.1-4.7) | 2,988 (2,638-3,041) | 1.2 (0.9-13.0) |

The busy Zen 5 has 42,300 a second (41,200-44,200) against nginx's 36,300, and a p99 of 9.7 ms (9.0-98) against 2.1.

Entry servers send their lookups in batches. With both sides on one core and no sockets, the thousands a second are 18 (18-19) for one waiting viewer, 80 (66-83) for 32,
and 318 (216-321) for 512: `go test ./internal/placement/directory -run - -bench EntryLookups -cpu 1`.

### Handshake bursts

`bitlark-lab bench handshake-burst` offers one core with 1,000 viewers five times its capacity for joins, which tests [handshake admission](../docs/design/capacity.md#cpu-limit).
Recovery ends with the last join that fails or takes over 100 ms. The viewers' p99 is from the upload to the last byte. No viewer skipped a segment.
Measured at `b25510f` over veth, three alternating runs. The targets are 80% and 2 s.

| Server | Capacity, joins/s | Completed, % of that | Viewers' p99, ms | Recovery, s |
|---|---|---|---|---|
| Bitlark | 1,600 (1,286-1,642) | 93 (91-93) | 18 (16-19) | 1.9 (1.4-1.9) |
| `1924d69` | 1,276 (1,193-1,622) | 12 (10-20) | 2,314 (2,261-2,611) | None in 10 |

### Window fetches beside live viewers

In `window-flood`, the p99 from upload to last byte is 2,880 ms (2,865-2,929), against 2,888 (2,869-2,896) at `1924d69`. No segment is skipped.
Without the fetches it is 1,893 ms. Nearly all of that is pacing: one stream fills 87% of the link.
