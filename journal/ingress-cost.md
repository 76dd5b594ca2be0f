# The cost of the ingress

The targets for 500 streams of 6 Mbit/s are 1% of a core for each with RTMP, 2% with SRT, and 12 MB. These runs of `BenchmarkIngress` had 50 streams, with the
load and the cluster on the same four EPYC cores. They are single runs, not alternated, and the later ones shared an overloaded host.

| % of a core; peak MB, for each stream | RTMP | SRT |
|---|---|---|
| With mediacommon's MPEG-TS writer | 0.80; 6.4 | 1.49; 6.6 |
| With `packetizer` | 0.58; 7.2 | 1.26 and 1.19; 7.3 and 7.4 |
| MediaMTX | 0.83 and 1.08; 25.2 | 2.51; 28.6, while it received only 4.2 Mbit/s |

By itself, in three alternating runs of `BenchmarkOneSecondOfVideo`, the library's writer took 836 to 1,087 µs and allocated 832 kB for a second of video, and
`packetizer` 108 to 115 µs and 1.2 kB. The library also gives the program clock to the first track that writes, which can be the audio.

The segmenter is now about 0.01% of a core. The rest was not profiled; system calls and wake-ups are the likely cost, at 77 messages or 590 datagrams a second.
gosrt reads all of a listener's datagrams in one goroutine, which may limit 500 streams before the total CPU time does.
