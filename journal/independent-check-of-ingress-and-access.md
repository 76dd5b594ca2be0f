# The independent check of ingresses, parts, renditions and access

This check is model-run, by a reader who wrote none of the product's code. It listed the promises of the brief and the manual,
extended `test/blackbox` where none checked them, and recorded what clients sent and got on real processes.

## What was missing

| Promise | Before | Now |
|---|---|---|
| Saved, one content, order, freshness, overload, isolation, HLS | Checked | Unchanged |
| The same through partitions | Only with several hosts | `partition-*`: `nft` drops both directions of the connections between two sides |
| Parts and renditions: content, order, durability, alignment | Checked | Unchanged |
| Parts: freshness, and no drop under overload | No | `parts/late` and `parts/skipped`, outside the faults of servers |
| RTMP, multitrack RTMP, SRT, ffmpeg's HLS muxer: each frame once, in order, each loss marked, none lost while a holder runs | No | `--ingress`. Each frame of the input differs, and is found again in the segments |
| An ingress that resumes after its encoder has reconnected elsewhere | No | `pause-ingress` |
| Private streams, signatures, revoked keys | No | `--access`: every playback route, and the URLs in its responses, with four kinds of signature |
| Takedowns | One, between two faults | During faults, and probed until the end of the run, through restores |
| Clips and listings omit nothing; events are stored once and alternate | No | `window/wrong-listing`, `events/*` |

Each new check has a unit test with a violating history. A mutant of the product shows that the recorder can find one too:

| Mutant | Result, in 130 s of `partition-region` with seed 510 |
|---|---|
| The ingress drops about one frame in 20 s | 26 violations of `ingress/*` |
| No lease expires | None at first: the probes asked for new segments, which a holder that is cut off lacks. Since they also fetch the first segment at every server, 40 of `access/*` |

## Findings before the freeze

Thirteen exploratory runs had the seeds 501 to 509 and 511 to 514. Directed scripts tried pairs of features.

| Finding | How | State |
|---|---|---|
| An ffmpeg run that overlapped an RTMP encoder for 22 s never saved a file after that encoder had stopped | Directed, without a fault | Fixed |
| A server with both holders cut off was silent for 2.83 s, because its wait for a lease followed the hold | Seed 503 | Fixed |
| If etcd stopped just after a takedown, an old `Link` got 204 instead of 410 for 3 s | Seed 503 | Fixed |
| A Go viewer on 40 kbit/s resumed 4.8 s after its paused server's last byte, through three TLS handshakes | Seed 501 | Open, with an expected failure |
| The shortened manual had lost the 403 of a higher variant on a full server | Seed 509 | Restored |

Tried without a finding:

- Every URL that the four playlists lead to, with GET, HEAD, `Range` and `If-None-Match`, after a change to private, a takedown and the next broadcast. The streams were MPEG-TS, Opus in MP4, multitrack and ffmpeg's fMP4.
- A switch with a public stream's token or signature into a private one, and an expired signature on Low-Latency HLS.
- A clean stop of RTMP, multitrack and SRT: the clip had all 73 frames.
- Six ffmpeg runs that started in an etcd outage of 30 s. All saved afterwards.

### Errors of the check

These were corrected before the final runs, each against the manual.

| It reported | Why that is no violation |
|---|---|
| Parts dropped between a restart of all nodes without etcd's data and the restore | A failover waits for etcd. The check of whole segments already had that rule, which parts now share |
| Fetches unanswered for 15 s while both holders were cut off together | No other server has the bytes, and the holders have no lease. Their crash was already excused. A partition of one holder excuses nothing |
| `steering.json` with 200 after a takedown | It lists servers, and has nothing of the stream |
| 403 for a valid signature | It was `no-capacity`, for a higher rendition on a full server |
| A keyframe missing inside a file of ffmpeg | `hls_write_packet` returns without that packet when it cannot open the URL. Excused only while that run's node fails |
| Lost SRT frames; clips without their segments | The recorder took ffmpeg's start for its connection, and misread a clip's URIs |

## The upgrade from 61c0118

A cluster of 61c0118 had a running and an ended broadcast, an ffmpeg run, a stream that `private-streams` lists, a replaced key, an unused key and a takedown.
Its `bitlark publish` and `bitlark watch` kept running. After `--check`, all nodes stopped, and the new executable started with the same flags.
Every node then returned every segment, refused the private and the removed stream and both revoked keys, and took the old signature. Retries kept their numbers.
61c0118's Go publisher, viewer and admin client, its example and its documented ffmpeg command worked unchanged. The fetches were repeated after a crash of all new nodes.

Segments that 61c0118 has saved have no program date time, so a clip omits them for their last 5 minutes. The final runs repeat this upgrade.

## Plan of the final check

This plan was committed before the freeze. Each run is made once, at the frozen commit, with three cores, and is reported whatever its result.
`ALL` is `--parts --ingress --access --multitrack-ffmpeg FFMPEG_9`, and `LIGHT` is `--viewers 24 --raid-viewers 0`. The other runs have 150 viewers and raids of 400 on nine servers of 20 Mbit/s.
The first three rows share the host with CI. A run is invalid if the recorder's timers are over 1 s late, or if a fault cannot be injected.

| Seed | Minutes | Load | `--faults` |
|---|---|---|---|
| 7001 | 5 | `ALL LIGHT` | `wipe-etcd,roll-back-etcd,wipe-etcd-in-restart,roll-back-etcd-in-restart` |
| 7002 | 5 | `ALL LIGHT` | `wipe-holders,roll-back,restart-cluster-and-wipe` |
| Upgrade | | 3 regions of 3 servers with SIGTERM; 3 servers with SIGKILL; 2 servers with SIGTERM | Then `blackbox contract` |
| 7011 | 6 | `ALL` | `kill-owner,kill-backup,kill-replica,pause-owner,pause-backup,pause-replica,pause-ingress` |
| 7012 | 6 | `ALL` | `partition-owner,partition-backup,partition-replica,partition-holders,partition-region,partition-link` |
| 7013 | 6 | `ALL` | `wipe-etcd,roll-back-etcd,restart-cluster,roll-back,wipe-after-save` |
| 7014 | 6 | `--adversaries slow,very-slow,visiting,pausing,stalled,lying` | `kill-owner,pause-owner,kill-replica,pause-replica,partition-owner,partition-region,takedown` |
| 7021 | 5 | `ALL` | `kill-holders,pause-holders,pause-and-kill,lose-holders,kill-etcd-and-owner` |
| 7022 | 5 | `ALL` | `drain,terminate,kill-etcd,pause-etcd,kill-directories,pause-directories,takedown` |
| 7023 | 5 | `--access` | `wipe-holders,lose-holders-in-save,partition-holders,partition-link` |
| 7024 | 5 | `ALL` | `rolling-restart` |

## Results at bc558e89

Measured over HTTPS on one shared 32-core virtual machine, at a load of 20 to 110. Every planned run was made once, and none is invalid.
Deliveries are those of whole segments that follow another, and probes are those to which a restriction applied. Stock resumes are late ones after a server's failure, which no promise bounds.

| Seed | Exchanges | Deliveries | Parts received | Frames | Probes | Faults | Violations | Excused | Stock resumes | Timer delay |
|---|---|---|---|---|---|---|---|---|---|---|
| 7001 | 24,764 | 3,553 | 15,889 | 12,415 | 5,745 | 14 | 2 | 3,173 | 0 | 49 ms |
| 7002 | 22,512 | 4,044 | 20,455 | 14,001 | 8,453 | 4 | 0 | 160 | 3 | 34 ms |
| 7011 | 76,092 | 24,641 | 24,629 | 16,292 | 11,857 | 13 | 0 | 137 | 4 | 41 ms |
| 7012 | 73,878 | 21,603 | 23,422 | 16,710 | 11,381 | 10 | 0 | 516 | 0 | 45 ms |
| 7013 | 84,858 | 24,234 | 23,762 | 15,871 | 10,743 | 11 | 1 | 1,322 | 2 | 84 ms |
| 7014 | 90,988 | 30,804 | 0 | 0 | 0 | 12 | 0 | 254 | 3 | 40 ms |
| 7021 | 64,704 | 17,148 | 19,847 | 13,519 | 7,986 | 8 | 1 | 829 | 3 | 44 ms |
| 7022 | 64,004 | 18,893 | 20,439 | 13,475 | 7,770 | 8 | 47 | 76 | 0 | 46 ms |
| 7023 | 72,399 | 24,620 | 0 | 0 | 8,238 | 8 | 1 | 119 | 1 | 40 ms |
| 7024 | 63,830 | 19,820 | 20,592 | 13,851 | 7,395 | 16 | 0 | 6 | 0 | 8 ms |
| Sum | 638,029 | 189,360 | 169,035 | 116,134 | 79,568 | 104 | 52 | 6,592 | 16 | |

No number had two contents, and no restricted stream or revoked key was served. The upgrade passed all 1,008, 348 and 282 comparisons of its three layouts, and `blackbox contract` its 1,756.

### Each violation

| Seed | Count | What happened | State |
|---|---|---|---|
| 7022 | 44 | An ffmpeg run with two variants started 29 s before etcd returned. It was then taken for a run of one variant: nine numbers had no renditions, and eight files of the second variant got 400. When the renditions began, one segment was saved again under the next number, with a discontinuity. That gave 20 repeated frames, 6 deliveries out of order, and 18 fetches with 404 for a rendition that the listing had | **Open.** `TestVariantsThatStartInAnEtcdOutageStayRenditions` reproduces the lost rendition, but not the repetition |
| 7001, 7013, 7022 | 2, 1, 1 | An ffmpeg run that started in an etcd outage or a fence, or just before, lost its first files | A known issue. The check does not excuse it |
| 7022 | 2 | A switch to 4 s segments got `no-capacity` during a raid | That slot is larger. The manual and the check now say so; see below |
| 7021 | 1 | A leave got 503 from a server that was starting and had never served that viewer. The API has only 204 | Open, without a test |
| 7023 | 1 | Both holders were down. A viewer on twice the bitrate was redirected, and that server reset its body after 1.2 s, before `stale-replica`. The promises excuse only the refusal | Open, without a test. Probably the body began too near its deadline |

Tracing 7001 also showed [a false 429](bug-ffmpeg-false-rate-refusal.md), which 97069f18 fixes but for one instant.

### Two repetitions at d69c370b

Two product fixes followed the freeze, 97069f18 and 7a391454. The planned run that covers each was repeated once, with the two changes of the check below. The columns are as above.

| Seed | Exchanges | Deliveries | Parts received | Frames | Probes | Faults | Violations | Excused | Stock resumes | Timer delay |
|---|---|---|---|---|---|---|---|---|---|---|
| 7001 | 24,128 | 3,471 | 16,064 | 12,387 | 5,540 | 14 | 2 | 3,284 | 0 | 39 ms |
| 7012 | 77,633 | 21,125 | 23,860 | 16,807 | 10,872 | 10 | 1 | 501 | 0 | 46 ms |

- 7001 has the same two runs that lose their first files. No log has `restarts too often`. The first segment still came 4.4 s after the restore, against 5.7 s, so the 429 was not the main cause of that delay.
- In 7012, a server outside the partition redirected an admitted viewer into a region that had been cut off 0.5 s before. The cluster was full, and the viewer was refused 1.8 s later, and for at least 4 s.
  That is `overload/dropped`. A planned move is suspected; the record has no reason of a redirect. **Open,** without a test.

### Two later changes of the check

Their author had written product code, so this reader compared them with the manual. The table above is from before both.

| Change | Verdict |
|---|---|
| d23c2d3d: a 102 restarts the limit on silence | Kept. The API already said "since the request or a 102". It counts only if the request has asked for it, and each interval keeps the limit |
| fac2c21e: a switch to longer segments may get `no-capacity` | Kept, but looser, and the API's sentence came with it. The larger slot was already documented, and promise 5 does not cover a switch. It applies only while new viewers are refused too, and each condition has a planted violation. Nothing checks that the viewer keeps its former stream |

### Not covered

- Scale, several hosts, delays between regions, packet loss, one-way partitions, power losses, clock steps, disk faults, a shortage of CPU time, and an etcd of several members.
- Real players, the watch page, RTMPS, SRT's encryption, OBS, codecs other than H.264 with AAC under faults, and the crash of an ingress.
- Webhooks, usage, `bitlark record`, announced raids under faults, the renewal of signatures, and `private-streams` under faults.
- The freshness of viewers of parts during a server's fault, and of viewers of the ingress streams at any time.
- The upgrade was checked by a throwaway script, without load.
