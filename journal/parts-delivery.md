# Publishing and delivering parts

The [log](parts-log.md) saves parts. This entry is about the two ends: how a publisher sends them, and how they reach a viewer of `parts=1`.

## What is streamed

Only the direct successor of a viewer's last segment, on a link that is faster than the stream. A join gets the newest whole segment, and then the open one from its first byte.

The alternative starts a join at the open segment. It saves one segment of bytes. But the join's last byte would come up to 2 s later, and its link would stay unmeasured. Every rule about first
bodies, markers and slow links would need a second form. As built, a streamed response never has a gap, and a viewer that falls behind is back on the old rules. The price is one whole segment of
latency after a jump or an abandoned segment, and a wait for the first whole segment of a broadcast.

## A silent broadcaster inside a response

A body of raw bytes cannot carry a heartbeat, and a takeover silences it for up to 3 s. Each viewer would then suspect its healthy server. None of the rejected options was built.

| Option | Verdict |
|---|---|
| Abort the response | One handshake for each viewer of the stream, at each takeover and each stall of an encoder |
| Hold back the last bytes of a part, and send them as heartbeats | The part's last frame arrives one part late |
| Frames with a length and a type | The body is no longer the segment, so `curl` and Media Source need a parser |
| End the response early if the request has `TE: trailers` | A proxy or a browser can send that header for a client that never sees a trailer |
| **End it early if the request has `offset`** | Chosen. The same parameter resumes at another server without a repeated byte |

Without `offset`, the body stays silent, and only a segment that cannot be completed aborts it. A browser cannot read trailers, so it asks once more and gets the digest as a header.

## Between replicas

A whole segment travels without the parts that the subscriber was sent. The last part travels only in that message, so a viewer's response wakes once for it. Proofs still name whole segments,
which left the source's timeouts unchanged. A replica hashes each part on arrival and the whole once more.

## The publisher

Hedging each of eight parts would send up to sixteen bodies into a failed owner's takeover, and a later part would look slow only because it waits for its predecessor. So only the oldest
part is retried. The others have one attempt, and are repeated when the oldest has succeeded elsewhere.

## What failed

- **A held response shared its header map.** The HTTP server delays short responses to batch their writes. A streamed one that ended early counted as short, and read its trailers from the map of the worker's next
  response. The first lab run crashed all six servers, and both checkers reported foreign digests. The tests in virtual time had passed: their connections have no shared workers.
- **A timeout of 1.4 s spreads an overload.** In that run the cores were saturated too, and viewers left servers that were only slow. The short timeout now applies at most once in 10 s.
- **The server broke its own bound of 1 s.** A viewer that caught up on a full link waited for its allowance in silence: 30 drops in one run with faults. That wait now ends the response.
- **An ingress declared too little.** Without metadata it declared its first part's bits over 6 s, and the owner refused the fourth part with 429. It now declares the segment's mean so far, whenever that has doubled.
- **Part durations from decoding times** added up to 56 s for 33 s of a still picture with B-frames. Presentation times [now bound them](bug-part-durations-with-b-frames.md).
- **The lab's bound on saves** counted the wait of pipelined parts for the start of their broadcast: 50 violations in a warm-up. A whole upload cannot be sent before its predecessor's acknowledgement,
  so the last part of a segment is now timed from that instant too.
- **A shared disk.** While other work stalled `fsync`, a run on disk dropped 749 parts, some before its first fault, and the same run on tmpfs none. No whole-segment run was made during that stall.

## Figures

[Performance](earlier-figures.md#parts) has the final ones. All three targets are missed.

| Run | Result |
|---|---|
| `kill-and-pause` with a seventh of the viewers, 3 servers, 2 cores | No violation. Resume after the pause, p99: 2,682 and 2,542 ms with parts, 4,221 without. One of the two runs skipped 138 segments, which a fault excused and which are untraced |
| The same load with an announced raid, a partition and a restart of every node | No violation. 78 parts were dropped with their abandoned segments |
| `kill-and-pause` at 0.0025 on disk, before the bound of 1 s was fixed | 662 violations: 618 slow saves, 30 drops, 14 late viewers. Not repeated on disk |
| `raid-click` at 0.0025 on disk | The p99 of 514 ms. Its 50 violations were the slow saves of the warm-up, by the former timing |
| `blackbox local --parts`, 260 s, nine faults including a restart of the cluster and the loss of both holders | No violation |
| `tls-cadence-tail-parts` on two cores, with a warm-up of 4 s | 1.07 times the CPU time. Discarded: both runs had a backlog, in which viewers get whole segments. The result now counts the streamed ones |

A segment in parts costs a server four wake-ups instead of one. With bodies of 1,500 bytes that is 2.4 times the CPU time, including four times the saves, so the lab needs more cores with `--parts`.
On 6 cores, `partition-server` at 0.005 started at 87% CPU and never recovered from its first fault, without breaking a promise of safety. It has no control run without parts.

Not tried: a profile of the streamed path, the trailer in the last part's write, `splice` for parts on plain TCP, and hashing a copy only once.
