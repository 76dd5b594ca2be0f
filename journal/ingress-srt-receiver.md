# An SRT receiver without the library's goroutines

One connection's input or panic must touch no other. gosrt runs two goroutines for each socket and three for each connection, none with a `recover`, and has no hook before its parser.

## What can panic it

Nothing that was found. A reading of 0.19.0's handshake, key material and control packets showed a length check before each access. A generator sent 2,990,400 random data and control packets in 100 s over
5,310 accepted connections, some with forward error correction, without a panic. That proves little: a caller reaches the library's sender, its drift tracer and its FEC decoder, none of which an ingress needs.

| Option | Why not |
|---|---|
| A newer version | 0.19.0 is the newest |
| Validation before the library | It needs a second UDP hop, and knows only the inputs that someone has found |
| A fork with `recover` | 17,000 lines to maintain, and a recovered goroutine can leave a shared lock held |
| A process for SRT | A panic still ends every SRT connection |
| **A receiver on the library's codecs and ciphers** | Chosen: about 450 lines |

## The receiver

A socket's reader only copies datagrams and answers handshakes, the latter under `recover`. All else runs in the connection's goroutine, which wakes every 10 ms instead of for each packet. The protocol later got its own goroutine (bug-srt-pacing-blocks-acknowledgements.md).

It has no timestamp-based delivery. The next stage needs order and not pace, so a packet waits only while an earlier one is missing. That takes the caller's latency, 120 ms by default, off the path to the screen.
It also removes three workarounds: the logger that postponed a shutdown, the check for silent drops, and the refusal of a latency above 8 s. A recovered loss now shows as jitter of about one round trip.

Forward error correction is gone. A caller that asks for it is answered without it.

libsrt 1.5.1 aborted when it renewed its key every 100 packets at 4 Mbit/s, also without loss. The guess is that it renewed twice between two acknowledgements, since this receiver sends no light ones. Every 600 packets works; the default is 16 million.

## Cost

Measured with 60 streams of 6 Mbit/s on 6 cores, in parts of 500 ms, alternately with 56604d12 (`BenchmarkIngress -ingress-streams 60`). The new code also has renditions.

| Percent of a core for each stream | Before | After |
|---|---|---|
| SRT | 1.29, 1.30, 1.31, with 3.2 MB | 1.01, 0.99, 1.03, with 2.2 MB |
| RTMP | 0.69, 0.62, 0.66 | 0.60, 0.86, 0.63 |

RTMP's 0.86 was not traced. The host was shared, with a load average of about 60.

## The wait for a missing packet

A second, model-run reading found that a packet was given up after the caller's latency, 120 ms by default. That is the rule of a receiver with a playout deadline. This one has none, and the loss costs the video until
the next keyframe, while SRT's specification lets a sender repeat a packet for at least 1 s. The wait is now at least 1 s, and it delays nothing without a loss.

With ffmpeg's libsrt at its default latency, and a relay that dropped one packet and its repetitions for 500 ms, three of three runs had a discontinuity before, and none after.
