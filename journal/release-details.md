# What the releases up to 0.6.0 changed, and what each fix cost

The [changelog](../CHANGELOG.md) has what a user must know or do. This is the full list.

## 0.6.0 (`61c0118`)

This release only fixes bugs. Stored data, state files and backups open unchanged, and a rolling upgrade from `074a7c2` works. The protections
against partitions, revoked keys and unsigned playback need all nodes upgraded. A downgrade must delete `private-streams.json`, because state files now end with a checksum.

| Upgrade step | If |
|---|---|
| Run `--check` first. It now rejects invalid ports, a repeated `--config`, integers that are not decimal, and a peer certificate that peers would reject | Always |
| Rotate the secret first | A line of a secret file starts with `#` or `;`, or has no letter or digit |
| Run `bitlark etcd init` once, and never from a start script | You create a new cluster. A running one needs nothing |
| Call `Viewer.Close` when you stop. After an interrupted call, a viewer keeps its request open between calls | You call `ReceiveSegment` with short timeouts |
| Let metadata nodes reach each other's `client-url` | A firewall separates them |
| Set `initial-cluster` to the current members on every metadata node | etcd's membership has changed since the cluster's creation |
| Take a new backup once all directory nodes are upgraded. It records which key is newest, and the servers for which a restore waits | Always |
| Add a run name to ffmpeg's URL once all nodes are upgraded. URLs without one still work | You publish with ffmpeg alone |
| Install the proxy settings from `deploy/` again, before the directory nodes. Their `/healthz` now fails while they reach no server | You use nginx or HAProxy |
| Install the directory node's unit from `deploy/` again | It shares a host with a server |
| Send `Bitlark-If-Version` and `Bitlark-Command`. Calls work without them | You call the admin API without the Go client |
| Remove the second slash. Such a path now gets 400 instead of a redirect | You call the admin API as `//v1/admin/...` |
| Run `bitlark remove` for each server that is gone for good. If half of the hosts or regions are `down`, an etcd outage now stops stored segments | `bitlark status` lists such servers |
| Add a last step: `bitlark remove` for each server that will not start. Playback now waits for it for up to 315 s, in which windows expire | You have a script or runbook for `bitlark etcd restore` |
| Run `bitlark remove` first, or use a new `id`. The replacement now waits while the old address is silent or refuses the connection | You replace servers with the same `id`, an empty disk and another address |
| Check `bitlark_delivery_free_bps`. A server admits half as many viewers of 6 s segments | Segments are longer than 3 s |

Where safety now costs availability:

- After the loss of both holders, a stream gets 503 until half of its voters agree. Without etcd, a pair needs more than half of them.
- A late repair redirects admitted viewers, or refuses them on a full fleet. The 60 s need a link that carries the window in 55 s.
- After a restore, a stream whose holders did not run during the restore gets 503 until the former servers are back or removed after the restore, for 315 s at most. So do joins of unknown streams and, while two
  servers are awaited, takedowns and new keys. Without a backup of this release or a server's disk, `bitlark remove unknown-servers` ends the wait. A broadcast whose holders were stopped for over 285 s may end.
- A node that cannot reach etcd stops serving once a peer reports a restore, until it reaches etcd. Restored nodes dial the servers that the backup names, so test a restore with another cluster secret.
- A server that starts after a loss of etcd's data answers playback with 503 until every former server runs, or the restore awaits no server. Start or remove stopped servers to end that wait. With a `data-dir` of 074a7c2, it also waits for the restore. It used to serve streams that were taken down or became private while it was stopped. Meanwhile it has the new state `recovering`, gets no viewers and, while another server serves, fails `/healthz`, which pauses a rolling restart. The new `recovery_pending` in `retained-history.json` keeps the wait across a restart, and `key_copy_pending` does the same for a new server's copy of replaced keys.
- A drain counts no server that is `recovering` or has a `bad-certificate` as in service.
- The stream list answers 503 while etcd is fenced or a restore awaits servers. It used to omit live streams.
- The health and the status of a stream answer 503 instead of `live: false` without etcd. Health polls nodes without a lease too, so a silent host delays it, the list and `bitlark status` by 0.7 to 1.5 s until its removal.
- Each server reads its whole log every 25 s, in at most a tenth of the time, and replaces damaged copies that no client has read.
- A drain is refused if it leaves running servers on only one host while a server of another is `down`.
- A key's replacement or a takedown applies but gets 503 while no server can be reached or can write to its disk.
- A restore revokes both of two keys whose order it cannot tell, and lists their streams. A server revokes a key of `074a7c2` if a restore has lost a takedown of its stream. Restoring a complete backup afterwards does not recover that key.
- A restore waits for the keys and takedowns that running nodes write back: 27 s instead of 13 s with 60,000 replaced keys. While it awaits servers, a wrong key gets 503 instead of 401.
- After a restore, a server saves nothing until it has checked its replaced keys and takedowns in etcd. With 10,000 takedowns and a round trip of 200 ms, running broadcasts save again after 7 to 13 s instead of 7 to 10 s.
- After the loss of both holders, a publisher that only repeats `broadcast-interrupted` waits for their return, or for 315 s, instead of 23 s. One that starts a new broadcast does not wait.
- A live join or switch asks the stream's holders for the newest number. That adds a round trip to one of them and one between them, which raises a raid's p99 by about 220 ms. A 503 is possible during a takeover.
- The planner packs a stream's replicas only 15 s after its audience stops growing, so early viewers of a small stream stay spread for longer and are then redirected.
- An etcd member waits, unhealthy, instead of starting beside one with another history.
- A server that lacks the CPU time for its viewers redirects or refuses some, where it used to deliver late and drop none. Displaced viewers return gradually, with a `Retry-After` of up to 8 s.
  In a long shortage it makes 26% instead of 32% of its normal deliveries.
- A server rejects copies beyond its capacity, so a further region gets `stale-replica` while both holders are full. A restore of an empty etcd takes 5 s longer.
- If one holder returns with an empty disk, and the other with a torn write after its newest segment, the broadcast ends.
- If a backup loses its disk while etcd is fenced, the restore ends the broadcast. The acknowledgement of a segment that a takeover saves waits for a heartbeat of the new backup.
- A new key or a takedown gets 503 until a holder confirms it, and its call can take 8.5 s. With etcd in distant regions it takes about 1 s longer. Drains and raids get 503 without a working etcd.
- A node that reaches neither etcd nor another node for 6 s answers 503, because a stream may have become private.
- A server that reaches neither etcd nor a quorum of its witnesses answers 503 for stored segments, because it may have missed a takedown or a private stream.
  A stopped server counts against that quorum until `bitlark remove`.
- After SIGTERM a server keeps redirecting ffmpeg and VLC players until `drain-timeout`, instead of exiting after 20 s. After any redirect of an HLS player it waits for two target durations, if that is over 10 s.
- Concurrent repeats with one token, or a resume, can get 503 once the token has used up its credit. `074a7c2` refused none, but answered with a false 204, or a 410 before the last segment.
- A stream may start 64 broadcasts at once, and then one every 5 s. Its broadcasts share one rate limit.
- Over 192 waiting files of one ffmpeg stream get 429. Without a run name, an fMP4 run that stalls for longer than it has run and loses a file
  gets 400 until it regains its pace or repeats `init.mp4`.
- The start of an ffmpeg run is recorded in etcd. At a round trip of 300 ms to etcd's leader its first file waits up to 9.3 s of its 15 s, and at 400 ms up to 12.5 s, or in one measured run the whole 15 s.
- Without a run name, a fragment gets 409 if a proxy delays both `init.mp4` and an earlier file of its run past it.
- Without a run name, each fMP4 file is saved 0.1 s later. Runs with different `init.mp4` that cannot be told apart are rejected until ffmpeg restarts:
  two encoders that start together, or one that restarts while a paused proxy holds the first files of both runs.
- A directory node yields its cores to any other program. On a saturated core, a save that it forwards took 23 to 32 ms instead of 17 to 19.
- The end of a broadcast waits for a sync on both holders, also on one that has just restarted. Each save has one more sync, and a jump or a takedown skips up to 100,000 numbers instead of 2,000.

Numbers and saved segments:

- A partition no longer gives a stream two owners, and nodes with empty disks trust no empty etcd.
- A late or repeated write to etcd, or admin call, no longer undoes a restore, a takedown, a key or a raid.
- An etcd member serves only while a majority has its history, and exchanges no raft message with one that has another. etcd's writer keys are no longer pruned, which could hide a rollback.
- The backup leaves the owner's host as soon as another host has a server.
- A restore keeps a segment that a takeover has just acknowledged. An empty replacement of a cut-off server gives no stream two owners. Both have remaining cases. A first upload that gets 401 leaves no live broadcast.
- A failed or wrong read deletes no segment, also during a start, and a record whose sync failed is written again before it counts as a copy.
- After a restore, `bitlark remove` also refuses a running server that has changed its address since the backup, and taken-down segments block no drain.
- Repair ignores expired segments, resends nothing on a slow path, and finds copies after any number of changes of holder.
  A new backup first fetches what its predecessor lacked. Segments that a restored record lacks stay on two servers, and a restore keeps a window whose holders are behind the backup.
  A window of short segments, or from a distant source, is repaired within the 60 s, unless a large window meets a long path or the copies of new segments (see the known issues). At a round trip of 600 ms, a window of 39 s of the link takes 56 to 59 s instead of 65 to 69 s.
  A new holder no longer reads each newest segment twice, which could stall its repair. Window fetches get 503 where they would make a repair late, and can then miss a segment that is about to expire.
- A drain ends only once two holders store each of the server's segments, and continues across a restore.
- A saved upload's retry never gets 409. It keeps its number around a restore, and gets a full window after a restart or a change of holders. The last segment outlasts the loss of etcd and of the backup's disk.
  After the loss of both holders' disks, another restart no longer turns 503 into 410 and 409. Log entries have one more metadata field for that, which 074a7c2 ignores.
- A restore, also after a takedown, a paused owner or later broadcasts revive no ended or taken-down broadcast, and a rollback no canceled raid. A competitor replaces no broadcast whose owner pauses.

Security:

- A crafted upload cannot exhaust a server's memory or occupy a core.
- A stream is private also at a node without etcd, and after etcd loses data. A replaced playback secret stays invalid.
- Once a key's replacement or a takedown has returned, the old key saves nothing, and a server has the change on disk. A restore keeps the newest key, revocation or takedown. A server that starts after it saves nothing until etcd has its revocations.
- The 315 s for which a restore awaits servers begin when the first one starts, also one of 074a7c2 that the restore or an upgraded node finds live. Elections in etcd do not extend them. A backup names the servers that are still awaited. A server that is paused during a restore keeps its keys in use. A new server copies earlier key replacements, for which it lists all keys once, and again after a restart during the copy. After a restore, that copy also includes the first keys from before it.
  A server without etcd learns of a takedown from its sources, and `bitlark remove` refuses a running node that has lost its lease, or waits for a restored etcd.
- A comment is no secret, and no setting is silently dropped. `DELETE /v1/admin/streams//raid` gets 400.
- One client cannot block window fetches, a region's joins, a drain or a takeover. One token is one slot, whichever server it names.
- nginx logs no token or signature, and excludes no running directory node. Both proxies avoid a directory node that is cut off, whose `/healthz` now fails, and cancel an admin call whose client has closed.

ffmpeg and HLS:

- An `init.mp4` that waits for etcd survives a restore. The waiting fragments of a killed run are not saved in the next run, and a restart while etcd is fenced has a discontinuity.
- Late or repeated files neither restart nor end a broadcast. A run name in the URL makes that exact; without one, counters and the time of each request decide. `init.mp4` is stored in etcd, and stays with its own run.
- A named run that restarts during the fault of a server keeps its first files, unless they wait for over about 10 s.
- A restarted encoder begins once the old run has ended or its next file is 1 s overdue. With two encoders on one key and no run names, the first keeps the stream.
- Each playlist continues the previous one: it omits nothing without a discontinuity, never moves back, and lists only what can be fetched.
- A player keeps its slot with long segments and during a held reload, and gets no `EXT-X-ENDLIST` because its encoder returns, also after the restart of a holder. The reload of an ended playlist does not block.
- At the end of a broadcast, a blocking reload no longer exceeds the watch page's timeout. A server keeps `EXT-X-ENDLIST` across its restart, in the new file `ended-playlists.json` in `data-dir`.
- A server that has not seen the end of a broadcast takes its time from the holders, so it neither sends `EXT-X-ENDLIST` early nor withdraws it, unless both holders restart before the tag. The window listing and `held-streams.json` each have two more optional fields. With holders of `074a7c2`, such a server omits the tag for 5 to 15 s, also if another has sent it.
- A file of a named ffmpeg run that is over 210 s late, or follows a restart with the same name or none, gets 409. A first file can still pass for a restart. A stalled named run needs three files in a row to resume after an unnamed one. The watch page returns to the live edge after a segment of 24 s or more.
- VLC survives any number of moves. The watch page follows takedowns and raids while it is paused or rewound, leaves a node that refuses it, plays through a change of tracks and the jump of a restore, catches up after a long segment, and leaves a dead server while the browser reports that it is offline.
- After a restart of one or both holders, a rewind playlist lists no expired segment and does not move back. A session's target duration outlasts a crash after its longest segment has expired. `held-streams.json` and the window listing have new optional fields. Each holder reads its partner's listing once or twice in each epoch, and the URLs of a rewind session have `?start=`.
- An HLS player is no longer redirected in a cycle during a move or a switch, and its join at a directory node keeps its priority across an outage.
- The watch page does not seek back when it reaches the end of a playlist, and shows the first segment of a restarted fMP4 broadcast.
- The watch page does not freeze at a small video gap in fMP4, or replay the end of the previous broadcast. Long segments no longer delay its reloads, and thereby takedowns and raids; it reloads more often for such streams.
- Chromium's own player continues after a backlog. Its playlist gets an `EXT-X-DISCONTINUITY` where it skips, which a later server of the session does not count.
- After a pause that outlasts the window, the watch page continues with the oldest video and says so, instead of jumping to the live edge. It keeps its buffer when its link goes down.
- A viewer that enters a stream again with its token does not inherit the target duration of its earlier session.
- Plain hls.js continues at the jump of a restore. A player in a web page gets 410 for its playlist there, and takes another pathway.

Viewers and clients:

- After a restore or a restart of all nodes that no outage precedes, new viewers no longer take the slots of admitted ones. A restarted server keeps their share from new viewers for 6 to 30 s, by the new file `restart-reserve.json` in `data-dir`.
- A switch, a raid or a move keeps the viewer's slot until it has succeeded, and a displaced viewer keeps its rank across a restore.
- The Go viewer marks every gap and switch, follows no canceled raid, and follows a new one (`Bitlark-Raid-Id`). A takedown starts no raid, and a later joiner stays.
- No false 410, 204, `slow-link` or `no-capacity` results from a lack of credit, a small segment, an earlier takedown or an offline stream.
- A join gets the newest acknowledged segment. A forward clock step skips no segment, and a client may half-close after any `GET`.
- An oversized segment delays only its own stream, and a long one makes no other stream late.
- A small raid loses no replica while it grows, and full servers stay in the entry list. A link over 10% below the bitrate gets a refusal instead of late segments.
- The Go viewer resumes in time after a 102, after late responses, and if its standbys are silent. An admission hold passes a cut between two directory nodes.
- `bitlark publish` fails for input that is not MPEG-TS, and `bitlark watch` exits on a signal while its output is blocked.
- The Go clients leave a paused, lost or cut-off node also with short timeouts, one host name or a proxy. A canceled upload is saved only if its error matches `ErrOutcomeUnknown`.

Operators:

- A full, slow or stalled disk, a slow backup, a damaged state file, a full etcd, or an owner without etcd or without large packets stops no stream for good.
- Running broadcasts outlast an etcd outage of a day, also after a takeover or a new key.
- A server exits while its disk is stalled, and a metadata node exits with 0 after SIGTERM. Takedowns, new keys and restores work far from etcd. Directory nodes yield shared cores to servers.
- An abandoned broadcast ends in time after failovers, pauses, and a restart or the return of both holders. Members with an outdated `initial-cluster` cause no fence.
- An etcd member rejoins the quorum at once after a long partition. A second metadata node on one `data-dir` exits with an error.
- Large stream records fail no batch of etcd writes, and cached pipes take no file that the disk needs.
- An unusable certificate replaces no usable one, also at a restore, and no viewer is sent to a directory node with an unusable certificate.
- Concurrent drains leave two servers, and a duplicate `id` replaces no running server.
- `bitlark etcd backup` fails for an empty or fenced etcd. Nodes restart by themselves when etcd returns with its right volume.
- A stream's health has `incomplete` while a region or a live node does not answer.
- A lab run that omits a fault or a host exits 1, and both checkers excuse no more than the promises do.

## 0.5.0 (`074a7c2`)

Stored data opens unchanged, and a rolling upgrade works. Raids, takedowns and the protection against a loss of etcd's data need all nodes upgraded.

| Upgrade step | If |
|---|---|
| Run `--check` first. It now fails unless the certificate names the host of `public-url` | Nodes serve HTTPS |
| Set `data-dir` to the working directory. An empty path now counts as unset | It was empty |
| Upgrade a node that has `private-streams` first. While no upgraded node has that setting, each asks the others at their `public-url` whether a stream is private, so it must reach one | Always |
| Install `bitlark-initial-window`, the server's unit and the alerts from `deploy/` | Always |
| Spread etcd over three sites | There are two regions |
| Give a publisher URLs of one scheme | It had `http` and `https` |
| Wrap the transport in `NewViewerTransport`. The default is now a clone of `http.DefaultTransport` | You pass an `http.Transport` to the Go viewer |
| Use `Bitlark-Body-Timeout`. The client keeps playing without this step | A client uses `Bitlark-Deadline`, which is no longer sent, or `Bitlark-Wait` or `remeasure`, which are ignored |
| Name the hosts, as `30s-45s:2` for host 2. Only their viewers' drops are excused | You use `bitlark-lab merge --fault` |
| Write `nearby_replica_round_trip` for `nearby_holder_round_trip`. Pass `delivery_delay=0s` for baselines without their new random delay | You use the lab's `--policy-setting` or baselines |

Promises:

- New: isolation. Freshness is stricter, and a fault excuses only the viewers and streams that it touched.
- Narrower: a viewer may skip the part of a backlog that cannot arrive within 4 s at the declared bitrate. An adequate link carries a segment within 2 s.
- **Deliberately weaker:** when its own server fails, the Go viewer keeps the 6 s only on a link of twice the bitrate with nothing outstanding over 2 s old.
  Otherwise it resumes or is refused within 4 s of its last byte. The attempts that served the other cases multiplied the load in a CPU shortage, so it now has at most three in flight.

Saved segments:

- An etcd that returns old or empty no longer causes reused numbers or false 404s. Nodes keep serving, also after a restart, and
  refuse new broadcasts until `bitlark etcd restore`. That command then works on the running cluster and keeps the window.
- Saves no longer take seconds on a nearly full server: deliveries pause while the delay of a save grows.
- Window fetches may use the bandwidth that a timely repair does not need. They had at most 10% of the link during a repair.
- Repair uses four connections, and `bitlark_ingest_repair_age_seconds` shows its age. A failover that follows another no longer takes 2 s more.
- From 100 nodes, one node of each region relays the membership, so a fleet's start costs etcd linear work.
- A slow etcd no longer causes more work for itself, so broadcasts keep starting in an overload.

Viewers:

- An entry server may send a small stream's first segments itself and move the viewer afterwards.
- HLS playlists offer blocking reloads, so hls.js gets each segment up to 2 s earlier.
- Every node serves `GET /v1/entry` and the watch page. A server that lacks a stream hosts a raid and redirects other viewers.
- The Go viewer joins at the servers of an entry list (`EntryList`, `FetchEntryList`), tries the next node after 200 ms without a handshake, resumes at standby
  servers, and can follow announced raids (`FollowRaids`, `bitlark watch --follow-raids`).
- A live body has one deadline, which `Bitlark-Body-Timeout` states. The server resets a body that cannot meet it, a first one too, and answers the next
  request with 503 `slow-link`. Pauses between requests no longer cause refusals or redirects.
- Responses name standby servers (`Bitlark-Standby`), and redirects their cause (`Bitlark-Redirect-Reason`). A channel switch may be redirected.
- A join of an ended broadcast gets its 404 without a wait of 1 s.
- A viewer that was sent to another region moves back once its own has capacity.
- A server gives no outdated segment after its machine was suspended.
- A playlist's target duration no longer falls after a late keyframe.

Sites:

- Announced raids: `bitlark announce-raid` and `cancel-raid`. HLS viewers can switch and leave with their slots.
- The list of live streams, their upload health, and takedown: `bitlark streams` and `bitlark takedown`. `bitlark status` shows which streams
  have ended or have upload problems.

Broadcasters:

- `bitlark publish` keeps every track and frame of its input, whatever the codec, and sends a long segment without delay. Input without keyframes gets a warning instead of an error.
- The Go publisher and `bitlark publish` finish an upload that is making progress, and have at most two attempts in flight. A segment that may be saved is counted as unconfirmed (`ErrOutcomeUnknown`).
- A stream key never moves from HTTPS to HTTP.
- ffmpeg's uploads have the durations of its playlist, and a variable frame rate no longer restarts the broadcast. Playlists with sequence numbers from the clock are accepted.
  Lost files are logged and counted. `deploy/` has settings for nginx and HAProxy.
- A save never waits for viewers, and acknowledgements have no `paced_ms`. A backlog of up to 60 s after a stall or a fault gets no 429.

Operators:

- A stream is private on every node once one node lists it, and its window segments are not publicly cacheable.
- One address may hold no more of a server's capacity than it leaves free. `max-slots-per-address: 0` turns that off too.
- Upload memory is bounded for each stream and node.
- An unusable certificate replaces no usable one. A node that has only such a one is `bad-certificate` and gets no viewers.
- The first copy of a stream into a region takes one round trip, and a new replica replaces a silent source in its region within 70 ms. Each server
  now keeps connections to two gateways in every other region, and sends up to four segments once on each.
- A paused directory node no longer stops a region's joins. A node opens its public port only once it can answer, and a server at its connection limit gets no redirects.
- A cluster recovers from a restart at up to about 75% of its CPU time. Nodes limit handshakes on shared cores, tokens outlast a CPU shortage, and the Go viewer returns to its own server.
  It also waits longer after repeated late responses or lasting refusals.
- A server admits viewers again within a second after a CPU shortage.
- A burst of TLS handshakes no longer starves admitted viewers: handshakes use idle CPU time, and the kernel drops the SYNs of the excess.
- A server that lacks CPU time runs saves first, and answers a late poll with 102 if the client sends `Prefer: processing`.
  New metrics: `bitlark_http_handshakes_total` and `bitlark_http_waiting_handshakes`.
- At the connection limit, a new connection replaces an unused one.
- A viewer costs less CPU time and memory. A lightly loaded server runs on one processor,
  and the segment log uses io_uring where it is available.
- A directory node answers more lookups on a core, and uses 32 MiB more memory. Plain HTTP sends popular segments from pipes, and no longer needs huge pages.
- New: `bitlark dev --tls`, `--ca-file`, HTTPS on metadata nodes, and `bitlark etcd compact`. `bitlark etcd add-member` admits one member at a time.
- etcd needs a quarter to a third less CPU time when a fleet starts or a region fails. Its client port serves only gRPC: read `/metrics` and `/healthz` on port 8082.

## 0.4.0 (`1924d69`)

Stored data opens unchanged, and a rolling upgrade works. Upgrade step: each server now
keeps bandwidth free for repair at all times. That is a few percent in a large fleet. In a small one
with many streams, check `bitlark_delivery_free_bps` and add servers if necessary.

Saved segments:

- A full server repairs within 60 s and still answers window fetches. Before, a second disk loss could lose segments.
- A retried upload keeps its number while both holders are away, once its owner and the others are upgraded. No lower index gets 409.
- A last segment that is recovered after the loss of both holders keeps its whole window.

Viewers:

- A stock viewer on a very slow link gets one redirect and then refusals, instead of late segments. Its token outlasts a slow first segment.
- A raid cannot take the capacity that a paused server's viewers are about to need. A join is no longer refused between two servers that have just filled.
- A displaced viewer keeps its priority when a node's wall clock is stepped.
- The watch page follows announced raids with its slot, releases the slot when closed, and shows its first frame sooner. It keeps the viewer's position and pause
  across failures, and reports a silent broadcaster and unsupported audio.
- The dashboard shows warnings, finds any server or stream, keeps the keyboard focus, and omits drained servers from the load. Status warns of an etcd outage.
- A shortened HLS playlist keeps its start across a restart of its server.

Broadcasters:

- After a fault, a long backlog is saved at once, and viewers without spare bandwidth skip to live. Other backlogs drain sooner, with viewers
  up to 4.4 s behind, and no longer get 429 over a slow path.
- 409 `stream-busy` no longer outlasts twice the segment duration after a stall or a takeover.
- A silent competing broadcast no longer keeps an interrupted publisher off the air.

Operators:

- New metric: `bitlark_ingest_observed_epochs`.
- `bitlark-lab run --interleave-regions` spreads each region over all hosts. `--read-interval` also batches the link emulator, and `--coalesce-responses` exempts a first body.
- `bitlark-lab bench` runs its closed-loop scenarios again.

## 0.3.0 (`9b3b473`)

Stored data opens unchanged, and a rolling upgrade works. No upgrade step is needed.

Viewers:

- A stock client on a slow link stays within 6 s across moves, restarts and crashes. If it resumes late on an unmeasured link, it
  gets one 503 `slow-link`, or one 307 to the same server, before its next segment.
- The Go viewer always keeps time for one more resume, and reloads a silent body in time (`reload` in `Bitlark-Deadline`). During an
  outage it retries every 1 to 2 s.
- No node admits a new viewer of a region while its displaced viewers wait for capacity.
- 404, 410 and `EXT-X-ENDLIST` are never older than the request. After the loss of both holders without a new broadcast, viewers get
  503 until the window expires, and then 404. These answers take about 0.5 s longer.
- HLS playlists do not start at an older segment after a move, with a silent holder, or during a repair.
- A redirected channel switch has `Bitlark-Discontinuity`. A viewer is no longer refused when the target of its move starts to drain.

Broadcasters:

- A backlog drains at the full rate of the viewers' links. An acknowledgement has `paced_ms`, which the Go publisher does not count
  against its backlog limit. Nor does the rate limit.
- An upload whose body times out gets 503 instead of 400. `bitlark publish` keeps the discontinuity after a timestamp jump.
- A publisher that only repeats 503 `broadcast-interrupted` gets 409 after 10 s instead of 15 s.

Operators:

- A repair that needs over 20% of a link outranks new viewers. Before, a raid could delay it past 60 s.
- A starting node refuses connections until it can answer, and a restarted cluster saves again about 2 s sooner.
- A server that is short of CPU time delivers in order, and lets no backlog pass.
- Directories replace the replicas of a silent server before its viewers resume.
- A server in an isolated region refuses a window fetch after 0.4 s instead of 2.5 s.
- `bitlark-lab` checks a displaced viewer's whole run of refusals, not only its first 6 s.

## 0.2.0 (`cc7bf4b`)

Stored data opens unchanged, and a rolling upgrade works. Upgrade steps:

- A custom `Transport` of `client.Viewer` must allow concurrent calls, as `http.RoundTripper` requires: lookups are hedged.
- A publisher should start a new broadcast on 503 `broadcast-interrupted`. One that only retries gets 409 after 15 s.
- Allow an upload the duration of one segment for its acknowledgement while it is ahead of its declared bitrate.
- `bitlark-lab run --hosts` also needs UDP port 10000.

Viewers:

- The optional headers `Bitlark-Deadline`, `Bitlark-Wait` and `Bitlark-Transfer` let a viewer that is behind resume within 6 s.
  The Go viewer uses them, and backs off when a cluster is congested.
- On Linux, servers tell a slow stock client from a paused one, and reset a body that cannot arrive in time.
- After an unavoidable gap, a viewer gets the newest segment.
- A displaced viewer keeps its priority while it retries, and servers hold capacity for it.
- An HLS playlist does not move back after a redirect.

Broadcasters:

- A backlog, or a rate above the declared one, causes no skips: such saves wait for viewers.
- A retry that may be saved gets 503 `broadcast-interrupted` instead of 409 while both holders are away.
- An upload that a node repeats internally gets 201.
- The Go publisher adapts its hedge delay, and gives an upload that has begun at least 5 s.

Operators:

- A region that is cut off is evacuated gradually, to several regions.
- A server that lacks CPU time limits new viewers (`bitlark_node_cpu_saturated`).
- Window fetches and repair have reserved bandwidth.
- etcd requests are batched, and embedded members elect a leader after 500 ms.
- `bitlark dev` avoids the kernel's ephemeral ports.

## 0.1.0 (`c0ff395`)

It writes version 1 of the etcd values and of the segment log.

- Ingest that acknowledges a segment once two servers have it, with takeover, repair and a 5-minute window.
- Directory nodes that plan replicas by popularity and redirect viewers, with spills to other regions.
- Delivery with admission, an egress scheduler that favors joining viewers, and a 6 s freshness bound.
- HLS for stock players, ingest from stock ffmpeg, a watch page, a Go client, and signed URLs for private streams.
- A dashboard, Prometheus metrics and alert rules, drains, and backup and restore of etcd.
- `bitlark dev` for a cluster on one machine; systemd units and sample settings for a real one.
- `bitlark-lab`, which runs workloads on real processes or in virtual time, and checks the promises.
