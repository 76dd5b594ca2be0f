# Independent check of 0.8.0

An independent, model-run test of commit e51e83c8, by a model that wrote none of its code.

## Plan

This plan was committed before the first run. Each run is made once and reported whatever its result. No checker is changed.

Two rounds of three `blackbox local --duration 5m` run side by side, with four cores each, over HTTPS: nine servers of 20 Mbit/s, 150 viewers and raids of 400.
`ALL` is `--parts --ingress --access --multitrack-ffmpeg FFMPEG_9`.

| Seed | Load | `--faults` |
|---|---|---|
| 9101 | Plain | `kill-owner,pause-owner,kill-replica,partition-owner,partition-region,kill-etcd,takedown` |
| 9102 | `--parts` | `kill-owner,kill-backup,pause-owner,pause-replica,partition-holders,partition-link,pause-etcd` |
| 9103 | `--ingress --multitrack-ffmpeg FFMPEG_9` | `kill-owner,pause-ingress,pause-backup,partition-owner,kill-etcd,terminate` |
| 9104 | `--access` | `kill-holders,pause-holders,partition-replica,partition-region,kill-etcd-and-owner,kill-directories` |
| 9105 | `ALL` | `wipe-etcd,roll-back-etcd,restart-cluster,wipe-after-save` |
| 9106 | `ALL` | `kill-owner,pause-and-kill,partition-backup,partition-region,pause-etcd,drain` |

A second load generator and checker, which share no code with the project, run on four more cores: three runs of its waves in turn, and beside them two of its mixed load in turn.
Its clusters have three regions and three etcd members, over HTTP. Its mixed load also drives the project's Go client.

| Seed | Load | Faults |
|---|---|---|
| 9111, 9112, 9113 | Waves: 300 streams start together, and then end, restart or are abandoned together. `-streams=300 -move-ratio=15 -change-format` | One near each end, drawn by the seed |
| 9121 | Mixed, 270 s: whole segments, parts, renditions, Low-Latency HLS, raids and takedowns | `--gap 8 --faults single,network,region,transparent,severe` |
| 9122 | Mixed, 270 s, nearly full: `--load-flags off --capacity-mbps 2 --media-flags=-viewers=170` | `--gap 12 --faults kill-region,isolate-region` |
