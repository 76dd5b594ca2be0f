# The load generator's CPU

## Problem

The workers took a third of a lab run's CPU, which limits the scale that a machine can run. The goal was half of 1924d69's cost for
each viewer. **It was missed: the cost fell by about a quarter.**

## Roofline

One delivery needs one write, which on loopback includes the server's receive path and wake-up; two reads, because the headers precede the body;
and the checks of the body. At their shares of the profiles below, that is about 30, 12 and 8 µs: 50 µs.

At 1924d69 the Go profile had system calls at 25%, the scheduler at 22%, and `net/http`'s codec at 11%. A further fifth of the process's
time was outside the profile, presumably in the runtime's monitor thread.

## Results

Measured with `bitlark-lab run workloads/raid-click.yaml --scale 0.005 --transport plain` on one 8-core virtual machine. Each figure is one run.

| Version | Worker µs for each delivery |
|---|---|
| 1924d69 | 272, 254, 246 |
| The new viewer and checker | 271 |
| Raw system calls, no read that must fail (f3ee44d), and a direct codec (a29cbcb); `--read-interval 0s` | 214 |
| **Also continuing deliveries read every 10 ms** | 197, 197 |

Batching could flatter the servers, whose requests now arrive in bursts. Their cost stayed within the noise: 398 µs without it and 393 with it.
Joins, moves and resumes are never batched.

## Not kept

The last five rows are 25 s runs, in which the reference was 209 µs. The last four include huge pages.

| Option | µs | Why not |
|---|---|---|
| Reusing each connection's response and header map (36509d9), with huge pages | 194 | No gain against 197, and more memory |
| Huge pages for the heap | 199 | Within the noise |
| Reno on the clients' sockets | 188 | The servers' cost fell as much in that run, so it is probably noise |
| An interval of 25 ms | 184 | The same |
| Two threads for each worker | 178 | Less headroom for bursts of handshakes |
| One thread | 160 | The generator fell 91 ms behind at p99 |

## What remains

By `perf`, the kernel has 47%: writes 16%, context switches 11% and page faults 6%. No Go function has over 2%. The likely cause is that each
wake-up passes through five layers whose state has left the caches. Reaching half would need an event loop without a goroutine for each
viewer, and the lab would then no longer run the public client. The cost of the clients' TLS handshakes is unchanged.
