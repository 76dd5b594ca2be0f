# The ingress benchmark misses 500 streams

One run at efc6242, on a 32-core EPYC virtual machine that also had the encoders, seven servers and their disk. At 50 streams all cost targets are met.

| Case | Result |
|---|---|
| RTMP | 0.48% of a core and 8.7 MB for each stream, but only 3.9 of 6 Mbit/s were saved |
| RTMP, MediaMTX | 0.66% and 19.8 MB. Its byte count fell during the measurement, so the run is invalid |
| SRT, both | A caller's connection timed out, and the benchmark failed |

Neither miss is traced. The servers must sync 750 MB/s to one disk, so the next RTMP run should use tmpfs. Both products use gosrt, which reads all datagrams
of a port in one goroutine; the next SRT run should try several sockets.
