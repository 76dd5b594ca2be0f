# The ingress at 500 streams

One run at efc6242, on a 32-core EPYC virtual machine that also had the encoders, seven servers and their disk. At 50 streams all cost targets are met.

| Case | Result |
|---|---|
| RTMP | 0.48% of a core and 8.7 MB for each stream, but only 3.9 of 6 Mbit/s were saved |
| RTMP, MediaMTX | 0.66% and 19.8 MB. Its byte count fell during the measurement, so the run is invalid |
| SRT, both | A caller's connection timed out, and the benchmark failed |

## Causes

**The missing bitrate was the benchmark's fault.** The guess was the disk, but on tmpfs the figure was 3.5 Mbit/s. The ingress used only 1.4 MB for each stream, so nothing was queued.
The benchmark created each key just before that stream's start, which took about 20 s for 500. The first streams had therefore ended before the measurement did. It now creates all keys first, and both protocols save 6.2 Mbit/s.
The earlier CPU figures were too low for the same reason.

**SRT's timeouts ended with one socket for each processor,** up to 16, on one port with `SO_REUSEPORT`. gosrt reads all datagrams of a socket in one goroutine, and 500 streams send 285,000 a second.
MediaMTX still times out. Parts and tmpfs came between the two runs too, so the sockets' own gain is not isolated.

At 50 streams with whole segments, the ingress needed 0.58% of a core and 7.2 MB with RTMP, and 1.26% and 7.4 MB with SRT. MediaMTX needed 1.08% and 25 MB, and 2.51% and 29 MB.
