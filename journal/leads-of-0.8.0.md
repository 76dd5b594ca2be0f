# Open leads of 0.8.0 without a test

These are known only by reading the code, or from one run or series, at commits between 5684432c and 18a19374. None has an expected failure, and none was repeated for this entry.
Each needs a reproduction or a refutation. The [known issues](../docs/known-issues.md) have the open bugs with a test, and [another entry](bug-untraced-observations.md) the older observations.

## Observed

**Found by** independent, model-run tests on real processes, or while a fix was checked. No cause is traced, and a comparison with the release 03ac1ae5 is known only where it is stated.

| Area | Observation |
|---|---|
| Players | Shaka Player on `low-latency.m3u8` stopped in 5 of 8 sessions when a broadcast without renditions followed one with them. With 03ac1ae5 it stopped in 3 of 3 |
| | A later broadcast continues a playlist after its `EXT-X-ENDLIST` |
| | One `EXT-X-ENDLIST` came after 11 s instead of 15 |
| | A clip that starts in an audio dropout [fails in video.js](bug-clip-joins-different-tracks.md), and can lack audio in Shaka Player and ffmpeg |
| | Under load, five HLS reloads were [still redirected after 8 hops](bug-hls-redirect-cycles.md#cycles-without-a-counted-redirect). One run after the fixes had none |
| Recorder | After a takedown, a broadcast six minutes later is appended to the old recording |
| Ingress | AAC in LATM over SRT is refused |
| | One of eight simultaneous SRT starts is refused on a half-full cluster |
| ffmpeg | `-hls_segment_options frag_duration` saves nothing |
| | With `vod`, fMP4 variants whose names end in the same word save nothing |
| | An etcd outage of 22 s with a crash loses up to 14 files of a run as late (409) |
| | One file of a `vod` run vanished during the rotation of a secret |
| | In one of four runs of a table of file names, [five more namings](bug-ffmpeg-file-names.md) lost files or had extra renditions |
| | One request got 400 in a run that started during a restore. No file was lost |
| | With `vod`, `-start_number 10` gives `out_%v` the rendition names `out_01` and `out_11` |
| | With `-http_persistent 1` on starved cores, `audio1.ts` got 400 as "a second variant", and no first file did. In virtual time that cause [came only with refused first files](bug-ffmpeg-persistent-connections-lose-files.md#other-variants-of-the-test) |
| | Variants, also with `vod`, [lose files](bug-ffmpeg-persistent-connections-lose-files.md#other-variants-of-the-test) behind a directory node without CPU time. A variant that joins late then loses its first files, although the manual names only a discontinuity |
| Load | 2,850 simultaneous ends of broadcasts delayed four saves by up to 4.4 s |
| | A restart of all servers, with further kills and heavy churn, refused 43 to 49% of the joins at a link use of 40% |
| | On a full cluster, 11 resumes had over four redirects, and a full standby refused a viewer whose own server still had its slot |
| Operations | `bitlark etcd restore --remove-stopped` ends the broadcasts of the removed holder. The manual said that broadcasts continue, and is corrected |
| | With one server down, stopping 03ac1ae5 for the upgrade takes 90 s |

## By reading

None of these was run.

| Area | Limit |
|---|---|
| ffmpeg | With `vod`, names with equal final digits, such as `hi30` and `lo30`, [lose files](bug-ffmpeg-file-names.md#servers-read-one-name-differently) at a server without the run's record |
| | A server that returns during an etcd outage can misread a `-start_number` of two or more digits |
| | With `vod`, a restore in a run's first ten files can stop it if `-start_number 10` follows a name that ends in a digit |
| | A restore can [stop a single variant](bug-ffmpeg-variants-stop-after-restore.md) whose file names contain a time that no pattern omits |
| | [First files](bug-first-files-out-of-order.md) can still miss a variant whose first file continues over 0.8 s after the run's first, and behind a later file |
| | A server that becomes or stops being slow between two first files can [send them to different servers](bug-first-files-split-between-servers.md) |
| | A successor at another server still [waits 13 s](bug-ffmpeg-waits-for-refused-files.md) for a refused file |
| Capacity | After a pause of over a segment duration, the forwarder of a delegated run reserves its measured bitrate again, so a rise can drop viewers |
| Ingress | Behind a TCP proxy, a half-open RTMP connection without a frame [holds its stream for 12 s](bug-reconnect-refused-as-another-encoder.md) |
| Parts | A forced failover loses the part in flight |
| Renditions | One that has saved nothing, or has just had a gap, must [arrive within 6 s](bug-lagging-rendition-with-long-segments.md), also with longer segments |
| HLS | A browser caches the 301 of a canceled move, and such redirects can add up over many moves |
| | A clock offset over 30 s disables the [counting of forwards](bug-hls-redirect-cycles.md), and a cycle can repeat within one second |
| Recorder | [Removing a recording](bug-recorder-stops-after-a-moved-recording.md) after a crash or a failed last poll can cause duplicates or a false gap marker |
| | An index of 03ac1ae5 whose recording is absent counts as a new archive |
| Drain | After a restore, a drain still waits for a holder that has lost its disk, is down and stays registered |

## Limits of the tests

- `test/blackbox` accepts stale 204s to a first join, unsigned service after a 428, and a 204 for making a stream public without a version. An independent review planted each.
- The simulator shares the release ages (`timeouts.GetEvacuationWindow`), but not the conditions under which `getReleaseAge` applies them.
- `TestFileAtAnotherServerIsSavedInTime` covers the delay behind a run without `init.mp4` only after a crash.
- The ownership simulation's uploads last at most 1 s, so it hardly reaches the silence timeout of long segments.

## From the last tests

These came last, and have no test in CI.

- A server that forwards an ffmpeg run without `Bitlark-Bitrate` reserves `max-bitrate-mbps` for it. A nearly full one without CPU time started 3 of 9 small runs, against 5 before 861526b3.
- `test/blackbox` cannot see a late repair, so it reports the refusals that promise 5 permits for one. [Two drops](bug-false-alarms-of-the-black-box-check.md#two-drops-that-remain) were probably those.
- Runs of [the final check](independent-check-of-0.8.0.md) on a nearly full cluster left [further observations](bug-drops-on-a-nearly-full-cluster.md#other-observations-of-these-runs).

Independent, model-run tests of a5c38dce and the fixes after it also saw these, and isolated none.

| Area | Observation |
|---|---|
| Uploads | With round trips of 150 ms, a rendition's skip of 10 indexes took 2.7 s to save, and some `DELETE` calls got 503 after 4 s without a fault |
| | A missing predecessor sometimes gets 503 instead of 409, and after a restore an abandoned segment 503 instead of 410 |
| Delivery | On an idle cluster, `stale-replica` refused some joins that name a rendition at a broadcast's start, and 3 of 16 resumes at a distant server without a replica |
| | Two restarts with an empty disk within seconds lose the reserve for the server's former viewers |
| | After a switch of renditions in a fault, `Delivery.Discontinuity` can be set although the first `OnPart` lacked it |
| Players | With H.264 intra refresh, the watch page stays at "Joining". With open GOPs, hls.js fails at its join |
| | Shaka Player [freezes](bug-part-durations-with-b-frames.md#fractional-frame-rates) on `low-latency.m3u8` at variable frame rates |
| Recorder | With `--rendition`, it can exit with 1 and name a gap although nothing is missing, after a broadcast without that rendition and a takedown |
| Reports | Minutes of usage that lost counts under 0.7.0 still appear final after the upgrade. Ten waiting Go viewers briefly counted as 26 |
