# Journal

Each entry has a problem, the options with their numbers, and what failed. It describes the code of its time; the [manual](../README.md#documentation)
describes the present. `go test ./test/docs -update` generates this index.

## Decisions

- [absent-viewers-and-late-deadlines](absent-viewers-and-late-deadlines.md): Capacity of absent viewers, and deadlines beyond the bound
- [access-at-run-time](access-at-run-time.md): A stream becomes private on the takedown's lease
- [address-share](address-share.md): The share of one client address
- [admission-budgets](admission-budgets.md): Admission budgets
- [announced-raids](announced-raids.md): Announced raids
- [backbone](backbone.md): Sources and backups on a backbone with limits
- [background-bandwidth](background-bandwidth.md): Bandwidth for window fetches and repair
- [background-cost](background-cost.md): What a server costs without viewers
- [background-joins](background-joins.md): The tails of background joins and HLS joins
- [backlog-after-faults](backlog-after-faults.md): A backlog after a fault
- [baseline](baseline.md): Baseline
- [bbr-estimate-collapse](bbr-estimate-collapse.md): Saves that stall on a path with little loss
- [browsing-and-usage](browsing-and-usage.md): A ranking refreshed while in use, and usage kept by each server
- [burst-pacing](burst-pacing.md): Leaving room for copies during a live burst
- [busy-streams](busy-streams.md): When a stream is busy
- [checker-review](checker-review.md): Independent review of the checkers and the changed fault tests
- [client-failover](client-failover.md): Failover in the Go client
- [clips-and-recordings](clips-and-recordings.md): Clips and recordings read the window, not a replica
- [cluster-privacy](cluster-privacy.md): Privacy belongs to the cluster
- [congestion-control](congestion-control.md): Congestion control
- [core-review](core-review.md): The core beside etcd's raft and mediamtx
- [corrected-promises](corrected-promises.md): Checking the corrected promises
- [cost-of-a-delivery](cost-of-a-delivery.md): The cost of a delivery, second attempt
- [cost-of-a-save](cost-of-a-save.md): The cost of a save
- [cost-of-real-bytes](cost-of-real-bytes.md): Joins and CPU time with real bytes on real TCP
- [cost-of-replicas](cost-of-replicas.md): The cost of a replica
- [cost-of-the-fleet](cost-of-the-fleet.md): What the size of the fleet costs a server
- [cost-of-the-overload-fixes](cost-of-the-overload-fixes.md): What the fixes after 0.7.0 cost in a raid
- [cost-of-the-runtime](cost-of-the-runtime.md): The cost of Go's runtime and of the lab
- [cpu-admission](cpu-admission.md): CPU admission without memory
- [cpu-backlog](cpu-backlog.md): Which work runs first in a CPU shortage
- [cpu-capacity](cpu-capacity.md): A reserve of CPU time for running broadcasts
- [cpu-queue](cpu-queue.md): One CPU queue, and the limit of a shortage
- [delivery-cost](delivery-cost.md): The cost of one delivery
- [delivery-rules](delivery-rules.md): Delivery in six rules
- [directory-at-full-scale](directory-at-full-scale.md): A directory node at full scale
- [disk-faults](disk-faults.md): A faulty disk is named
- [displaced-priority](displaced-priority.md): Displaced viewers outrank new ones on a full fleet
- [duplicates-and-a-single-voter](duplicates-and-a-single-voter.md): Duplicates of both holders wait for a single voter
- [duplicates-of-both-holders](duplicates-of-both-holders.md): Two restarts are no proof
- [earlier-figures](earlier-figures.md): Earlier figures, from many commits
- [egress-scheduler](egress-scheduler.md): Egress scheduler
- [etcd-access](etcd-access.md): How nodes use etcd
- [etcd-restore](etcd-restore.md): Restoring etcd without reusing a number
- [etcd-retention](etcd-retention.md): Each etcd prefix has a retention rule
- [etcd-rollback](etcd-rollback.md): etcd returns old or empty, and nobody acts
- [event-feed](event-feed.md): The event feed is an outbox in etcd, sequenced into compressed pages
- [external-etcd-starts](external-etcd-starts.md): Nodes detect the start of an external etcd
- [failover-of-shaka-and-videojs](failover-of-shaka-and-videojs.md): Failover of Shaka Player and video.js
- [failure-domains](failure-domains.md): Quorums count failure domains
- [failure-traces](failure-traces.md): What the remaining failures at peak were
- [fault-runs-with-parts](fault-runs-with-parts.md): The fault workloads with parts
- [fault-runs](fault-runs.md): Fault runs after the rebuild of delivery
- [faults-of-stock-players](faults-of-stock-players.md): Stops that are the player's fault
- [ffmpeg-ingest](ffmpeg-ingest.md): Ingest from stock ffmpeg
- [ffmpeg-run-mark](ffmpeg-run-mark.md): ffmpeg's files are identified by their URL
- [figures-without-tls](figures-without-tls.md): Raid and scale figures without TLS
- [first-copy](first-copy.md): The first copy into a region
- [fourth-review-of-changed-tests](fourth-review-of-changed-tests.md): Fourth review of changed tests and checkers
- [full-size-symptoms](full-size-symptoms.md): The 404s, slow-link refusals and slow resumes of the second full-size run
- [full-size-time-table](full-size-time-table.md): The time table at full size
- [handshake-admission](handshake-admission.md): Handshake admission
- [history-summaries](history-summaries.md): Checking the promises without storing the history
- [hls-playback](hls-playback.md): HLS for unmodified players
- [hosting-rule](hosting-rule.md): Host or redirect: the decision at an entry server
- [independent-broadcaster-test](independent-broadcaster-test.md): An independent test of the promises to broadcasters
- [independent-check-of-0.8.0](independent-check-of-0.8.0.md): Independent check of 0.8.0
- [independent-check-of-ingress-and-access](independent-check-of-ingress-and-access.md): The independent check of ingresses, parts, renditions and access
- [independent-check-over-https](independent-check-over-https.md): The independent check over HTTPS
- [independent-check](independent-check.md): An independent check of the promises
- [independent-recovery-test](independent-recovery-test.md): An independent test of the restore, the key table and the leases
- [independent-test-of-parts](independent-test-of-parts.md): An independent test of parts and their crossings
- [independent-test-of-renditions-and-site-api](independent-test-of-renditions-and-site-api.md): An independent test of renditions and the site API
- [ingest-throughput](ingest-throughput.md): Ingest throughput
- [ingress-at-500-streams](ingress-at-500-streams.md): The ingress at 500 streams
- [ingress-audio-changes](ingress-audio-changes.md): Audio that starts or changes between keyframes, and the wait of a reconnect
- [ingress-container](ingress-container.md): The container of the ingress's segments
- [ingress-cost](ingress-cost.md): The cost of the ingress
- [ingress-media-model](ingress-media-model.md): What the ingress may assume about media
- [ingress-protocols](ingress-protocols.md): The ingress's protocols and its place in the cluster
- [ingress-srt-receiver](ingress-srt-receiver.md): An SRT receiver without the library's goroutines
- [interim-copies](interim-copies.md): A second copy without etcd
- [key-table](key-table.md): Every server keeps the whole table of replaced keys and takedowns
- [known-violations-of-61c0118](known-violations-of-61c0118.md): The numbered violations of 61c0118
- [lab-over-tls](lab-over-tls.md): Measuring joins over TLS
- [late-calls-behind-a-proxy](late-calls-behind-a-proxy.md): A late admin call without a version is a limit
- [late-reports](late-reports.md): Late reports are no evidence of missing capacity
- [late-saves](late-saves.md): Saves on an oversubscribed link
- [leads-of-0.8.0](leads-of-0.8.0.md): Open leads of 0.8.0 without a test
- [leads-of-61c0118](leads-of-61c0118.md): Four leads on placement and delivery at 61c0118
- [leads-on-a-full-cluster](leads-on-a-full-cluster.md): Leads on a full cluster
- [limits-of-one-core](limits-of-one-core.md): The limits of one core
- [link-emulation](link-emulation.md): Link emulation
- [load-generator-cpu](load-generator-cpu.md): The load generator's CPU
- [load-generator](load-generator.md): The load generator
- [long-polls](long-polls.md): One long poll for each segment, or one streamed response
- [loss-of-16-packets](loss-of-16-packets.md): A loss that the continuity counter hides
- [lossy-upload-routes](lossy-upload-routes.md): Parts behind a proxy that keeps choosing a paused node
- [low-latency-hls](low-latency-hls.md): Low-Latency HLS
- [lower-costs](lower-costs.md): Halving the costs
- [manual-by-reader](manual-by-reader.md): Which facts stand in the manual
- [mass-resume](mass-resume.md): A mass resume on busy cores
- [metadata-by-subject](metadata-by-subject.md): The metadata client, divided by subject
- [node-lifecycle](node-lifecycle.md): Drains, duplicate IDs and the dashboard's data
- [numbers-after-a-cold-start](numbers-after-a-cold-start.md): One rule for numbers after a cold start
- [open-broadcast](open-broadcast.md): Opening a broadcast, and a bitrate that rises
- [open-losses](open-losses.md): Attempts at the losses that stay open
- [operator-reports](operator-reports.md): Faults that operators of other servers have reported
- [overload-recovery](overload-recovery.md): Recovering from a lack of CPU or packets
- [ownership-protocol](ownership-protocol.md): Ownership protocol
- [pacing-cost](pacing-cost.md): The CPU time of BBR's pacing
- [packet-cutting](packet-cutting.md): Cutting MPEG-TS between packets
- [packet-queue-recovery](packet-queue-recovery.md): Recovery behind a packet queue
- [packet-shortage](packet-shortage.md): A shortage of packets behind a deep queue
- [parts-cpu](parts-cpu.md): The CPU time of parts
- [parts-delivery](parts-delivery.md): Publishing and delivering parts
- [parts-log](parts-log.md): Parts in the log
- [peer-raid-false-offline](peer-raid-false-offline.md): A 404 in peer-raid
- [peer-transport](peer-transport.md): Connections between nodes
- [placement-policy](placement-policy.md): Placement: what gets a raid to the join floor
- [plain-write-path](plain-write-path.md): Plain write path
- [platforms](platforms.md): What other platforms do, and what Bitlark takes from them
- [players-that-miss-a-late-endlist](players-that-miss-a-late-endlist.md): video.js and streamlink miss an `EXT-X-ENDLIST` that arrives alone
- [playlist-as-a-function](playlist-as-a-function.md): A playlist is a function of its URL, the saved segments and the record
- [prompt-saves](prompt-saves.md): A save never waits for a viewer
- [proof-clocks](proof-clocks.md): The age of a pushed freshness proof
- [proof-that-a-pair-has-stopped](proof-that-a-pair-has-stopped.md): No server is presumed dead
- [public-lookups](public-lookups.md): Public lookups
- [raid-at-the-floor](raid-at-the-floor.md): A raid's joins at the floor
- [raid-comparison](raid-comparison.md): What the raid figure is compared with
- [raid-tails](raid-tails.md): The raid's tail on real processes
- [raids-in-a-partition](raids-in-a-partition.md): A server that is cut off redirects without a lookup
- [real-peer-comparison](real-peer-comparison.md): A raid against HAProxy and nginx, on real TCP
- [recovery-order](recovery-order.md): One order for recovery, on the CPU too
- [refused-fetch-pins](refused-fetch-pins.md): A refused fetch pins its segment
- [region-evacuation](region-evacuation.md): Evacuating a cut-off region
- [relayed-uploads](relayed-uploads.md): Uploads through a third server
- [release-details](release-details.md): What the releases up to 0.6.0 changed, and what each fix cost
- [remaining-ffmpeg-losses](remaining-ffmpeg-losses.md): The remaining losses of ffmpeg's files
- [remaining-join-targets](remaining-join-targets.md): The join and CPU targets that were still missed
- [remaining-violations](remaining-violations.md): The last violations of the independent check
- [renditions-from-encoders](renditions-from-encoders.md): Renditions from encoders
- [renditions-log](renditions-log.md): Renditions in the log
- [renditions-playback](renditions-playback.md): Replicas, slots and playlists for renditions
- [repair-rate-and-limits](repair-rate-and-limits.md): A repair starts at its rate; what no repair or scrub can do
- [replica-sources](replica-sources.md): When a replica changes its source
- [reproductions-after-the-rules](reproductions-after-the-rules.md): The reproductions after the redesign
- [restart-numbering](restart-numbering.md): Numbering after both holders restart
- [restart-recovery](restart-recovery.md): Returning after a restart of the whole cluster
- [restore-waits-in-the-fence](restore-waits-in-the-fence.md): A restore waits inside the fence
- [resumed-bodies](resumed-bodies.md): Resuming a broken body
- [resumes-on-busy-cores](resumes-on-busy-cores.md): Where a mass resume on busy cores spends its time
- [retry-budget](retry-budget.md): The viewer's retry budget
- [review-of-limits-and-replaced-tests](review-of-limits-and-replaced-tests.md): Review of the limits and the replaced tests
- [rise-in-bitrate](rise-in-bitrate.md): Admitted viewers when a bitrate rises
- [rolling-restart](rolling-restart.md): Restarting a fleet in batches
- [routing-credits](routing-credits.md): Weighted random routing against slot credits
- [rules-and-their-costs](rules-and-their-costs.md): What each rule against losses and wrong answers costs
- [save-backpressure](save-backpressure.md): Saves wait for viewers
- [save-connections](save-connections.md): Four connections for the saves of a pair
- [save-overload](save-overload.md): Saves recover from an overload
- [scale-after-the-redesign](scale-after-the-redesign.md): Scale after the redesign
- [scale-runs](scale-runs.md): Climbing to full scale
- [segment-log](segment-log.md): Segment log
- [server-cpu-after-the-redesign](server-cpu-after-the-redesign.md): A lab server's CPU time and connections after the redesign
- [server-mix](server-mix.md): One server with real bytes
- [serving-leases](serving-leases.md): Serving needs a lease, and a revocation needs evidence
- [shared-standbys](shared-standbys.md): Standbys that can take a whole region
- [shorter-manual](shorter-manual.md): A package's rules stand in its doc.go, and the manual keeps what users observe
- [signed-playback](signed-playback.md): Signed playback URLs
- [simulator-design](simulator-design.md): How the simulator reaches full scale
- [six-thousand-servers](six-thousand-servers.md): What grows at 6,000 servers
- [slow-partners](slow-partners.md): A slow partner is not a failed one
- [slow-servers](slow-servers.md): A slow server loses its work
- [slow-viewers](slow-viewers.md): Keeping the 6 s promise on a slow link
- [small-servers](small-servers.md): Raids on small servers
- [small-stream-replicas](small-stream-replicas.md): A local replica for every small stream, against a nearby holder
- [spill-forecast](spill-forecast.md): Spill by forecast capacity
- [spill](spill.md): Spill and displacement across regions
- [status-of-the-bugs-of-03ac1ae5](status-of-the-bugs-of-03ac1ae5.md): What became of the bugs that were known at 03ac1ae5
- [stock-viewer-links](stock-viewer-links.md): The link of a stock viewer, across failures
- [stored-fixtures](stored-fixtures.md): Stored data is tested with archives of real clusters
- [stream-health](stream-health.md): The stream list and upload health
- [suspended-machines](suspended-machines.md): Suspended machines
- [takedown](takedown.md): Takedown
- [takeover-waits-for-receipt](takeover-waits-for-receipt.md): A takeover's tail waits for the backup's receipt
- [third-review-of-limits](third-review-of-limits.md): Third review of the limits, replaced tests and checkers
- [tls-write-path](tls-write-path.md): TLS write path
- [token-replay](token-replay.md): One token, one slot
- [two-regions](two-regions.md): Two regions
- [upload-memory](upload-memory.md): Upload memory
- [upload-observers](upload-observers.md): Recognizing an upload whose holders are both gone
- [upload-progress](upload-progress.md): When the publisher gives an upload up
- [viewer-deadlines](viewer-deadlines.md): Resuming before the deadline
- [viewer-retry-policy](viewer-retry-policy.md): One retry policy for the viewer
- [watch-page-latency](watch-page-latency.md): The watch page's latency
- [watch-page](watch-page.md): The watch page's first frame, raids and position
- [where-the-time-goes](where-the-time-goes.md): Where the time goes
- [writers-of-the-link](writers-of-the-link.md): Every large writer of a server's link is under its budget

## Bugs

- [bug-add-member-stops-single-etcd](bug-add-member-stops-single-etcd.md): A mistyped `add-member` stopped an etcd of one member
- [bug-admin-reads-in-a-partition](bug-admin-reads-in-a-partition.md): Admin reads in a partition were stale without a mark, and slow
- [bug-admission-hold-in-partition](bug-admission-hold-in-partition.md): A partition lets new viewers pass displaced ones (partly open)
- [bug-alert-misses-refusals-at-servers](bug-alert-misses-refusals-at-servers.md): The alert for refused viewers missed joins at servers
- [bug-answers-without-a-lease](bug-answers-without-a-lease.md): Nodes without etcd refused public streams and sent canceled raids
- [bug-audio-destroys-video](bug-audio-destroys-video.md): Valid audio destroyed the video
- [bug-backlog-newest-late](bug-backlog-newest-late.md): The newest segment of a backlog was late (partly open)
- [bug-backup-failed-on-a-full-etcd](bug-backup-failed-on-a-full-etcd.md): A backup failed on a full external etcd
- [bug-batch-exceeds-request-size](bug-batch-exceeds-request-size.md): Large stream records could fail a whole batch of etcd writes
- [bug-bitrate-limit-logged-as-outage](bug-bitrate-limit-logged-as-outage.md): An encoder above the bitrate limit was logged as an outage of the cluster
- [bug-body-begun-on-an-old-proof](bug-body-begun-on-an-old-proof.md): A body was begun without the time to end it
- [bug-both-copies-on-one-host](bug-both-copies-on-one-host.md): Both copies stayed on one host
- [bug-broadcast-stops-without-etcd](bug-broadcast-stops-without-etcd.md): A running broadcast stopped without etcd
- [bug-canceled-raid-followed](bug-canceled-raid-followed.md): A takedown started its raid, and the Go viewer followed canceled raids
- [bug-canceled-upload-saved](bug-canceled-upload-saved.md): A canceled upload was saved without `ErrOutcomeUnknown`
- [bug-checker-excuses](bug-checker-excuses.md): The checkers excused more than the promises do
- [bug-chromium-stops-after-backlog](bug-chromium-stops-after-backlog.md): Chromium's own player stopped after a broadcaster's silence (partly open)
- [bug-clients-without-video-block-a-drain](bug-clients-without-video-block-a-drain.md): A client that got no video kept its slot, and blocked a drain
- [bug-clip-joins-different-tracks](bug-clip-joins-different-tracks.md): `clip.m3u8` joined broadcasts with different tracks
- [bug-clock-step-skips](bug-clock-step-skips.md): A forward clock step skipped segments or dropped a viewer (partly open)
- [bug-cold-start-after-compaction](bug-cold-start-after-compaction.md): A member that was down across a compaction caused a cold start
- [bug-competitor-at-failover](bug-competitor-at-failover.md): A competitor replaced a broadcast when the owner paused
- [bug-copies-outside-restored-record](bug-copies-outside-restored-record.md): Copies from before a restore were not repaired once their record was usable
- [bug-cpu-shortage](bug-cpu-shortage.md): A server that lacks CPU time delivers late
- [bug-crash-with-an-etcd-member-abandons-a-segment](bug-crash-with-an-etcd-member-abandons-a-segment.md): The crash of a host with an etcd member and a server abandoned a segment
- [bug-current-key-refused-after-restore](bug-current-key-refused-after-restore.md): The current key got 401 while a restore awaited servers
- [bug-cut-off-servers-serve-takedown](bug-cut-off-servers-serve-takedown.md): Servers that were cut off together kept serving a stream after its takedown
- [bug-damaged-copy-counts](bug-damaged-copy-counts.md): A damaged copy counted as a copy until it was read
- [bug-dashboard-figures-mislead](bug-dashboard-figures-mislead.md): Five figures of the dashboard were misleading
- [bug-delayed-playlist-matches-another-variant](bug-delayed-playlist-matches-another-variant.md): A delayed playlist gives a file to another variant (open)
- [bug-delayed-video-moves-segment-ends](bug-delayed-video-moves-segment-ends.md): Delayed video and low frame rates got wrong segment durations
- [bug-diverged-etcd-members](bug-diverged-etcd-members.md): etcd members with different histories served as one cluster
- [bug-documents-contradict-product](bug-documents-contradict-product.md): The documents contradicted the product
- [bug-drain-beside-disk-fault](bug-drain-beside-disk-fault.md): A drain beside a full disk stopped every broadcast
- [bug-drain-ends-players-of-long-segments](bug-drain-ends-players-of-long-segments.md): A drain did not wait for players of long segments
- [bug-drain-guards](bug-drain-guards.md): Concurrent drains, an idle viewer, a duplicate id and an unpublished drain
- [bug-drain-leaves-only-copy](bug-drain-leaves-only-copy.md): A drain reported success while the server had the only copy
- [bug-drain-waits-for-a-removed-holder](bug-drain-waits-for-a-removed-holder.md): A drain waited for a holder that a restore had removed
- [bug-drain-waits-for-taken-down-segments](bug-drain-waits-for-taken-down-segments.md): Taken-down segments blocked a drain while a restore awaited any server
- [bug-dropped-video-raises-part-target](bug-dropped-video-raises-part-target.md): Dropped video raised `PART-TARGET`
- [bug-drops-on-a-nearly-full-cluster](bug-drops-on-a-nearly-full-cluster.md): Drops and unanswered fetches on a nearly full cluster without a region
- [bug-duplicates-without-a-voter](bug-duplicates-without-a-voter.md): Duplicates of both holders gave two owners while the third server was down
- [bug-election-extends-restore-wait](bug-election-extends-restore-wait.md): Each election in etcd restarted the wait after a restore
- [bug-ended-broadcast-revived](bug-ended-broadcast-revived.md): An ended broadcast was live again
- [bug-ended-playlist-blocks-reload](bug-ended-playlist-blocks-reload.md): A blocking reload waited for a playlist that had ended
- [bug-ended-reload-times-out](bug-ended-reload-times-out.md): Blocking reloads timed out at the end of a broadcast
- [bug-endlist-after-holder-restart](bug-endlist-after-holder-restart.md): A restarted holder ends a playlist too early
- [bug-endlist-at-restart](bug-endlist-at-restart.md): An encoder's return stopped HLS players
- [bug-endlist-withdrawn](bug-endlist-withdrawn.md): A playlist lost its EXT-X-ENDLIST after the restart of both holders
- [bug-entry-list-of-full-fleet](bug-entry-list-of-full-fleet.md): The entry list of a full fleet shrinks to one server
- [bug-etcd-member-stalls](bug-etcd-member-stalls.md): An etcd member stayed out of the quorum long after its partition had healed
- [bug-etcd-remedies-fail](bug-etcd-remedies-fail.md): The manual's remedies for etcd fenced the right volume, or hung
- [bug-etcd-split-votes](bug-etcd-split-votes.md): Split votes prolong etcd's election (open)
- [bug-events-omitted-or-late](bug-events-omitted-or-late.md): Events were omitted, outdated or stuck at one sender
- [bug-exited-srt-caller-holds-stream](bug-exited-srt-caller-holds-stream.md): An SRT caller that had given up blocked its own reconnect
- [bug-expired-segments-repaired](bug-expired-segments-repaired.md): After both holders had restarted, expired segments counted as missing
- [bug-external-etcd-behind-a-proxy](bug-external-etcd-behind-a-proxy.md): A proxy hid the start of an external etcd
- [bug-failed-sync-counted-as-copy](bug-failed-sync-counted-as-copy.md): A record whose sync had failed counted as a copy
- [bug-false-alarms-of-the-black-box-check](bug-false-alarms-of-the-black-box-check.md): The black-box check reported three kinds of false violation
- [bug-false-answers-without-credit](bug-false-answers-without-credit.md): A viewer without repeat credit got a false 410 or 204
- [bug-fetch-answer-after-its-bound](bug-fetch-answer-after-its-bound.md): A fetch's 503 came just after the documented 2.5 s
- [bug-fetch-starved-by-repair](bug-fetch-starved-by-repair.md): After one crash, a fetch got 503 until its segment had expired
- [bug-fetches-delay-repair-of-ended-streams](bug-fetches-delay-repair-of-ended-streams.md): Window fetches delayed a repair that included ended streams
- [bug-fetches-expire-in-repair-of-many-streams](bug-fetches-expire-in-repair-of-many-streams.md): Fetches expire during the repair of many live streams (open)
- [bug-fetches-on-small-links](bug-fetches-on-small-links.md): Unanswered fetches on links of 2 Mbit/s
- [bug-ffmpeg-blocked-server](bug-ffmpeg-blocked-server.md): Named ffmpeg runs lost files if they restarted during a server's fault
- [bug-ffmpeg-directory-pause](bug-ffmpeg-directory-pause.md): A paused directory node lost or mixed ffmpeg's files
- [bug-ffmpeg-distant-etcd](bug-ffmpeg-distant-etcd.md): ffmpeg lost the first files of each run far from etcd's leader
- [bug-ffmpeg-false-rate-refusal](bug-ffmpeg-false-rate-refusal.md): An ffmpeg run that started during a fence got 429
- [bug-ffmpeg-fast-runs](bug-ffmpeg-fast-runs.md): Fast ffmpeg runs lost files
- [bug-ffmpeg-file-names](bug-ffmpeg-file-names.md): ffmpeg's file names were taken for other variants, or for one
- [bug-ffmpeg-files-beyond-the-key-waiters](bug-ffmpeg-files-beyond-the-key-waiters.md): Many ffmpeg runs that start in an etcd outage lose files
- [bug-ffmpeg-files-lost-in-an-etcd-outage](bug-ffmpeg-files-lost-in-an-etcd-outage.md): ffmpeg's files were lost around an etcd outage
- [bug-ffmpeg-fragment-predates-own-run](bug-ffmpeg-fragment-predates-own-run.md): An unnamed fMP4 run's own fragments got 409 after a clock step or a stall
- [bug-ffmpeg-key-unknown-at-next-server](bug-ffmpeg-key-unknown-at-next-server.md): Without etcd, an ffmpeg run stopped when its forwarding server failed
- [bug-ffmpeg-late-named-file](bug-ffmpeg-late-named-file.md): A very late file stopped a named ffmpeg run
- [bug-ffmpeg-persistent-connections-lose-files](bug-ffmpeg-persistent-connections-lose-files.md): With `-http_persistent 1`, a slow response loses ffmpeg's files
- [bug-ffmpeg-persistent-https-loses-its-end](bug-ffmpeg-persistent-https-loses-its-end.md): With HTTPS and `-http_persistent 1`, ffmpeg loses its last file
- [bug-ffmpeg-recent-input](bug-ffmpeg-recent-input.md): An unnamed restart got a killed run's section
- [bug-ffmpeg-record-after-restore](bug-ffmpeg-record-after-restore.md): After a restore, an unnamed fMP4 run got an older run's section
- [bug-ffmpeg-restart-behind-paused-proxy](bug-ffmpeg-restart-behind-paused-proxy.md): An unnamed fMP4 run that restarted behind a paused proxy got the killed run's section, or was rejected
- [bug-ffmpeg-restart-during-fence](bug-ffmpeg-restart-during-fence.md): An unnamed restart during a fence continued the killed run without a discontinuity
- [bug-ffmpeg-runs](bug-ffmpeg-runs.md): Late ffmpeg files restarted or ended a broadcast
- [bug-ffmpeg-section-displaced-by-unverified-uploads](bug-ffmpeg-section-displaced-by-unverified-uploads.md): Uploads with unchecked keys displaced a waiting init.mp4
- [bug-ffmpeg-section-lost-at-restore](bug-ffmpeg-section-lost-at-restore.md): An fMP4 run that started during a fence saved nothing after the restore
- [bug-ffmpeg-two-encoders](bug-ffmpeg-two-encoders.md): Two ffmpeg processes with one key took each other's place
- [bug-ffmpeg-variants-stop-after-restore](bug-ffmpeg-variants-stop-after-restore.md): After a restore and a crash of servers, fMP4 variants saved nothing more
- [bug-ffmpeg-variants-were-discarded](bug-ffmpeg-variants-were-discarded.md): Variants were discarded while ffmpeg reported success
- [bug-ffmpeg-waiting-fragment](bug-ffmpeg-waiting-fragment.md): Waiting fragments of a killed fMP4 run were saved in the next run
- [bug-ffmpeg-waits-for-refused-files](bug-ffmpeg-waits-for-refused-files.md): ffmpeg's files waited for files that could not be saved
- [bug-final-answers-without-evidence](bug-final-answers-without-evidence.md): Final answers rested on a cache, or on a pair that may be superseded
- [bug-first-files-out-of-order](bug-first-files-out-of-order.md): `vod` variants that started in an etcd outage lost files for the whole run
- [bug-first-files-split-between-servers](bug-first-files-split-between-servers.md): An ffmpeg run's first files reached different servers while starts were refused
- [bug-first-join-reports-timeouts](bug-first-join-reports-timeouts.md): A Go viewer that joins during a broadcast's first segment reports timeouts
- [bug-flaky-directory-fixture](bug-flaky-directory-fixture.md): `TestEntryServerRedirectsOneViewerAndHostsARaid` failed now and then
- [bug-flaky-ingress-and-site-tests](bug-flaky-ingress-and-site-tests.md): Tests of the ingress and the example site failed on busy cores
- [bug-flaky-player-and-entry-tests](bug-flaky-player-and-entry-tests.md): Three end-to-end tests read a state at the wrong time
- [bug-flaky-stock-viewer-check](bug-flaky-stock-viewer-check.md): The check of stock viewers ignored a valid marker
- [bug-flaky-unit-tests](bug-flaky-unit-tests.md): The race detector crashed in a synctest bubble, and two tests of ffmpeg's uploads failed now and then
- [bug-fmp4-initialization](bug-fmp4-initialization.md): fMP4 segments were saved with another run's initialization section
- [bug-foreign-input](bug-foreign-input.md): `bitlark publish` exited 0 after input that is not MPEG-TS
- [bug-former-holders-forgotten](bug-former-holders-forgotten.md): Intact copies were forgotten after eight changes of holder
- [bug-former-source-sends-expired-copies](bug-former-source-sends-expired-copies.md): A former source sent its whole queue
- [bug-fresh-segment-skipped-before-a-long-one](bug-fresh-segment-skipped-before-a-long-one.md): A fresh segment was skipped if a long one followed it
- [bug-full-backup-never-expires](bug-full-backup-never-expires.md): A full backup never expired its window
- [bug-full-external-etcd-and-plain-log-lines](bug-full-external-etcd-and-plain-log-lines.md): A full external etcd raised no alert, and some log lines were not JSON
- [bug-full-region-holds-another](bug-full-region-holds-another.md): One full server stopped the joins of an idle region
- [bug-go-viewer-renditions-and-parts](bug-go-viewer-renditions-and-parts.md): The Go viewer exited at a broadcast without its rendition, and called `OnPart` between calls
- [bug-health-calls-live-stream-offline](bug-health-calls-live-stream-offline.md): Health called a running broadcast offline
- [bug-health-omits-silent-nodes](bug-health-omits-silent-nodes.md): A stream's health omitted silent nodes without saying so
- [bug-hedge-delay-exceeds-request](bug-hedge-delay-exceeds-request.md): A publisher never left a silent owner after a late refusal
- [bug-held-files-lost-within-the-hold-time](bug-held-files-lost-within-the-hold-time.md): Held ffmpeg files were lost within the 2 minutes of an etcd outage
- [bug-held-files-overtaken-at-another-server](bug-held-files-overtaken-at-another-server.md): Files at another server overtook the held files of a run
- [bug-higher-rendition-than-requested](bug-higher-rendition-than-requested.md): A viewer got a higher rendition than it had asked for
- [bug-hls-hides-loss-of-one-rendition](bug-hls-hides-loss-of-one-rendition.md): HLS had no marker for the loss of one rendition
- [bug-hls-playlist-continuity](bug-hls-playlist-continuity.md): HLS playlists skipped saved segments, moved back or shrank
- [bug-hls-redirect-cycles](bug-hls-redirect-cycles.md): HLS players were redirected in cycles
- [bug-hls-waits-lose-slot](bug-hls-waits-lose-slot.md): An HLS player lost its slot while the server made it wait
- [bug-hlsjs-stalls-at-its-start](bug-hlsjs-stalls-at-its-start.md): hls.js stalled for 26 s at half of its joins
- [bug-holder-restart-during-fence](bug-holder-restart-during-fence.md): A holder that restarts during a fence stops its broadcasts
- [bug-holders-one-epoch-behind-backup](bug-holders-one-epoch-behind-backup.md): After a restore, retries got 409 if the holders had crashed while ending the broadcast
- [bug-http-framing-and-cookies](bug-http-framing-and-cookies.md): Ambiguous framing kept its connection, and cookies cost a goroutine
- [bug-idle-broadcast-stays-live](bug-idle-broadcast-stays-live.md): A stream stayed live without a publisher
- [bug-idle-server-delays-takeovers](bug-idle-server-delays-takeovers.md): An idle server delayed takeovers when two regions had silent servers
- [bug-ingress-replaces-own-broadcast](bug-ingress-replaces-own-broadcast.md): The ingress took its own next broadcast for another encoder
- [bug-ingress-spins-after-interruption](bug-ingress-spins-after-interruption.md): A connection of the ingress spun forever after both holders hung
- [bug-initial-window-replaces-route](bug-initial-window-replaces-route.md): The script for the initial window deleted a default route
- [bug-interim-copy-never-repaired](bug-interim-copy-never-repaired.md): A window that survived only as an interim copy stayed on one server
- [bug-interleaved-runs-move-segment-ends](bug-interleaved-runs-move-segment-ends.md): Tracks that arrived in runs got wrong segment durations
- [bug-join-gets-previous-segment](bug-join-gets-previous-segment.md): A join could get the previous segment
- [bug-jump-discontinuity](bug-jump-discontinuity.md): A jump of the numbers had no HLS discontinuity
- [bug-key-logged-as-name](bug-key-logged-as-name.md): A misplaced key was logged as a stream's name
- [bug-key-not-cached](bug-key-not-cached.md): Running broadcasts stopped for lack of a cached key
- [bug-key-write-back-delays-broadcasts](bug-key-write-back-delays-broadcasts.md): Running broadcasts waited for a check of every retained key after a restore
- [bug-keys-wrong-after-late-start](bug-keys-wrong-after-late-start.md): Keys were wrong at first if servers started over 315 s after a restore
- [bug-lab-misjudged-offline-answers](bug-lab-misjudged-offline-answers.md): The lab counted true 404s as errors, and false ones as no violation
- [bug-lag-ignores-hls-and-parts](bug-lag-ignores-hls-and-parts.md): The lag metric ignored HLS players and viewers of parts
- [bug-lagging-rendition-with-long-segments](bug-lagging-rendition-with-long-segments.md): A lagging rendition with segments above 6 s counts as silent
- [bug-last-slot-not-offered](bug-last-slot-not-offered.md): After one redirect, a directory node stopped offering a server's last slot
- [bug-late-call-makes-stream-public](bug-late-call-makes-stream-public.md): A late call made a private stream public
- [bug-late-fence](bug-late-fence.md): Nodes with empty disks trusted a wiped etcd, and reused number 1
- [bug-late-joiner-follows-raid](bug-late-joiner-follows-raid.md): A viewer that joined after a raid's instant was sent to its target
- [bug-late-parts-multiply-handshakes](bug-late-parts-multiply-handshakes.md): Late parts multiplied the publishers' handshakes
- [bug-late-repair-on-full-fleet](bug-late-repair-on-full-fleet.md): On a full fleet, two disk losses 65 s apart lost acknowledged segments
- [bug-late-resume](bug-late-resume.md): The Go viewer can resume late (partly open)
- [bug-late-writes](bug-late-writes.md): Late copies of writes undid restores, takedowns and cancellations
- [bug-leave-at-a-starting-node](bug-leave-at-a-starting-node.md): A starting node refused a leave
- [bug-leave-resets-credit](bug-leave-resets-credit.md): A leave reset the limits of a token
- [bug-listings-delay-saves](bug-listings-delay-saves.md): Window listings without a key delayed the saves of other streams
- [bug-long-or-large-segments-overload-link](bug-long-or-large-segments-overload-link.md): Long or large segments overloaded the link, and other streams' viewers were dropped
- [bug-loss-before-a-distant-keyframe](bug-loss-before-a-distant-keyframe.md): One loss disconnected an encoder with a long keyframe interval
- [bug-lost-host-behind-one-name](bug-lost-host-behind-one-name.md): A lost or isolated host behind one name stopped clients
- [bug-lost-http2-connection](bug-lost-http2-connection.md): Retries kept using a lost HTTP/2 connection
- [bug-lost-peer-connection-noticed-late](bug-lost-peer-connection-noticed-late.md): The loss of one connection with a peer was noticed late or never
- [bug-lost-route-after-a-rollback](bug-lost-route-after-a-rollback.md): A route from a lost history kept a stream at 503
- [bug-media-parser-cost](bug-media-parser-cost.md): A small upload exhausted a server's memory or a core
- [bug-metadata-exit-status](bug-metadata-exit-status.md): A metadata node sometimes exited with 1 after SIGTERM
- [bug-missed-takedown-after-etcd-loss](bug-missed-takedown-after-etcd-loss.md): A holder served a missed takedown after a loss of etcd's data
- [bug-move-into-a-partition](bug-move-into-a-partition.md): A viewer was moved into a partition, and refused there
- [bug-move-looks-like-growth](bug-move-looks-like-growth.md): A moving viewer made an audience look as if it grew
- [bug-moves-counted-wrongly](bug-moves-counted-wrongly.md): A moving viewer counted twice, and a kept URL counted as a return
- [bug-moves-lengthen-redirect-chain](bug-moves-lengthen-redirect-chain.md): Each move added a redirect, and VLC stopped at the third
- [bug-new-epoch-doubles-repair-rate](bug-new-epoch-doubles-repair-rate.md): A new epoch doubled the rate of a repair, which evicted viewers
- [bug-nginx-excludes-running-nodes](bug-nginx-excludes-running-nodes.md): nginx excluded all running directory nodes for 10 s
- [bug-nginx-logs-credentials](bug-nginx-logs-credentials.md): The shipped nginx settings logged tokens and signatures
- [bug-no-upload-urls-after-restore](bug-no-upload-urls-after-restore.md): An acknowledgement just after a restore had no upload URLs
- [bug-node-cut-off-from-holders](bug-node-cut-off-from-holders.md): A node that is cut off from both holders saves no upload
- [bug-old-takedown-ends-live-stream](bug-old-takedown-ends-live-stream.md): An old takedown told viewers that a running broadcast had ended
- [bug-one-address-takes-all-connections](bug-one-address-takes-all-connections.md): One address took all connections of a node, or all forwarding slots
- [bug-open-segment-retains-log-files](bug-open-segment-retains-log-files.md): One open segment kept the expired data of all streams on disk
- [bug-outdated-holder-ends-broadcast](bug-outdated-holder-ends-broadcast.md): After a restore, a server that had long been stopped ended running broadcasts
- [bug-outdated-initial-cluster](bug-outdated-initial-cluster.md): Two of five etcd members started a cluster of their own
- [bug-outdated-record-after-restore](bug-outdated-record-after-restore.md): After a restore, a crashed former owner's record won
- [bug-owner-gets-no-large-packets](bug-owner-gets-no-large-packets.md): An owner whose large packets were dropped kept its stream
- [bug-owner-without-etcd](bug-owner-without-etcd.md): An owner without etcd blocked the next broadcast
- [bug-parameter-sets-are-dropped](bug-parameter-sets-are-dropped.md): The ingress dropped parameter sets
- [bug-part-durations-with-b-frames](bug-part-durations-with-b-frames.md): Part durations with B-frames froze Shaka Player
- [bug-parts-dropped-behind-a-lossy-proxy](bug-parts-dropped-behind-a-lossy-proxy.md): Parts were dropped now and then behind a lossy proxy
- [bug-parts-overtake-their-predecessor](bug-parts-overtake-their-predecessor.md): A drain closed viewers of parts at other servers
- [bug-pattern-withdrawal-lacked-a-removal](bug-pattern-withdrawal-lacked-a-removal.md): The withdrawal of a lost server's pattern lacked its first step
- [bug-paused-holder-reuses-numbers-after-a-rollback](bug-paused-holder-reuses-numbers-after-a-rollback.md): A paused holder reused numbers after an undetected rollback
- [bug-paused-node-hangs-client](bug-paused-node-hangs-client.md): One paused node hung a client although others ran
- [bug-paused-viewer-reports-a-slow-link](bug-paused-viewer-reports-a-slow-link.md): A paused Go viewer reports a slow link (open)
- [bug-pem-and-sighup](bug-pem-and-sighup.md): A damaged chain replaced a working one, and SIGHUP killed nodes
- [bug-pes-packet-is-not-a-picture](bug-pes-packet-is-not-a-picture.md): The demultiplexer took each PES packet for one picture
- [bug-pipes-use-reserved-files](bug-pipes-use-reserved-files.md): Cached pipes could take all files that the connection limit reserves
- [bug-playbin3-aborts-at-a-filler](bug-playbin3-aborts-at-a-filler.md): `playbin3` aborted at a jump that lost no time
- [bug-players-late-after-a-backlog](bug-players-late-after-a-backlog.md): HLS players of a full server stayed late after a stall
- [bug-players-stop-at-a-jump](bug-players-stop-at-a-jump.md): `playbin3` stopped, and Shaka Player paused, at a jump of the media sequence numbers
- [bug-playlist-after-a-new-default-rendition](bug-playlist-after-a-new-default-rendition.md): A playlist fails when its rendition becomes the default one after a restart
- [bug-previous-voters-stay](bug-previous-voters-stay.md): A change of voters never ended
- [bug-private-stream-plays-unsigned](bug-private-stream-plays-unsigned.md): A private stream played without a signature
- [bug-probe-replay-exhausts-memory](bug-probe-replay-exhausts-memory.md): 8 MB from one broadcaster crashed the ingress
- [bug-program-tables-occupy-ingress](bug-program-tables-occupy-ingress.md): One SRT caller's program tables took all processors or 1 GB
- [bug-proxy-keeps-cut-off-node](bug-proxy-keeps-cut-off-node.md): A proxy kept sending ffmpeg's files to a directory node that was cut off
- [bug-pruning-hides-rollback](bug-pruning-hides-rollback.md): Pruning the writer keys could hide a rollback of etcd
- [bug-quadratic-key-listing](bug-quadratic-key-listing.md): A listing of stream keys cost etcd quadratic time
- [bug-quorum-returns-late](bug-quorum-returns-late.md): etcd's quorum returned 5 s late if a member started just after the leader's crash
- [bug-raid-lost-at-rejoin](bug-raid-lost-at-rejoin.md): The watch page lost a raid when it had to join again
- [bug-raid-to-unavailable-target](bug-raid-to-unavailable-target.md): Followers left a healthy source for a target that could not be served
- [bug-rate-limit-reset](bug-rate-limit-reset.md): A new broadcast ID reset the rate limit
- [bug-reconnect-refused-as-another-encoder](bug-reconnect-refused-as-another-encoder.md): An encoder's reconnect was refused as another encoder
- [bug-record-from-before-takedown](bug-record-from-before-takedown.md): Directory nodes routed viewers by a record from before a takedown
- [bug-recorder-exit-status](bug-recorder-exit-status.md): A recorder exited with 0 although segments had expired unrecorded
- [bug-recorder-omits-segments](bug-recorder-omits-segments.md): The recorder omitted segments, and exited with 0
- [bug-recorder-stops-after-a-moved-recording](bug-recorder-stops-after-a-moved-recording.md): A recorder stored no later broadcast once its newest recording was moved or deleted
- [bug-refusal-hides-takedown](bug-refusal-hides-takedown.md): A refusal hid a takedown
- [bug-refusals-with-cut-off-directory-nodes](bug-refusals-with-cut-off-directory-nodes.md): Admitted viewers were refused while all directory nodes were cut off
- [bug-refused-upload-starts-broadcast](bug-refused-upload-starts-broadcast.md): A first upload that got 401 left an empty live broadcast
- [bug-region-release](bug-region-release.md): A partitioned region released all of its viewers at once
- [bug-rejected-encoders-leak-connections](bug-rejected-encoders-leak-connections.md): Each rejected encoder leaked a connection to a directory node
- [bug-release-budget-refuses-on-idle-network](bug-release-budget-refuses-on-idle-network.md): The budget of redirects refused viewers on an idle network
- [bug-removal-of-moved-server](bug-removal-of-moved-server.md): `bitlark remove` accepted a running server that had moved since the backup
- [bug-removal-of-running-awaited-server](bug-removal-of-running-awaited-server.md): `bitlark remove` accepted a running server after a restore
- [bug-removed-member-panics](bug-removed-member-panics.md): A removed etcd member panicked before its exit
- [bug-removed-playback-secret](bug-removed-playback-secret.md): A server accepted a removed playback secret after a restore
- [bug-rendition-lost-in-a-move-or-resume](bug-rendition-lost-in-a-move-or-resume.md): A move or a resume lost the slot's rendition
- [bug-rendition-taken-for-broadcast](bug-rendition-taken-for-broadcast.md): One rendition's state was taken for the broadcast's
- [bug-repair-follows-fastest-write](bug-repair-follows-fastest-write.md): A repair slowed to one segment for each commit
- [bug-repair-gives-new-server-taken-down-window](bug-repair-gives-new-server-taken-down-window.md): A new server served a taken-down window after a restore
- [bug-repair-of-a-full-link](bug-repair-of-a-full-link.md): A window that needs 50 to 54 s of the link was not repaired in 60 s
- [bug-repair-of-short-segments](bug-repair-of-short-segments.md): The repair of short segments from a distant source took over 60 s
- [bug-repair-outruns-its-receiver](bug-repair-outruns-its-receiver.md): Repairs outran the disk and the link of their receiver
- [bug-repair-resends-long-segments](bug-repair-resends-long-segments.md): The repair of long segments discarded what arrived, and asked again
- [bug-repeated-refusals](bug-repeated-refusals.md): Repeated refusals added load
- [bug-replaced-servers-lose-revocations](bug-replaced-servers-lose-revocations.md): A restore revived revoked keys after all servers were replaced
- [bug-replacement-gives-two-owners](bug-replacement-gives-two-owners.md): A replacement with the id of a cut-off holder gave a stream two owners
- [bug-replica-queues-and-late-streams](bug-replica-queues-and-late-streams.md): Three errors in the handling of slow sources
- [bug-replica-start-and-copy-limits](bug-replica-start-and-copy-limits.md): Copies beyond a source's capacity, and joins without directory nodes
- [bug-restart-gives-slots-to-new-viewers](bug-restart-gives-slots-to-new-viewers.md): A restart of all nodes gave admitted viewers' slots to new ones
- [bug-restart-loses-named-mp4-variants](bug-restart-loses-named-mp4-variants.md): The restart of a server lost files of ffmpeg's named fMP4 variants
- [bug-restore-awaited-the-servers-of-a-wrong-backup](bug-restore-awaited-the-servers-of-a-wrong-backup.md): A repeated restore awaited the servers of the wrong backup
- [bug-restore-cuts-off-key-write-back](bug-restore-cuts-off-key-write-back.md): A restore cut off the write-back of keys and takedowns
- [bug-restore-drops-tail](bug-restore-drops-tail.md): A restore dropped the newest segment, and its retry got a second number
- [bug-restore-freezes-watch-page](bug-restore-freezes-watch-page.md): The jump of a restore froze the watch page
- [bug-restore-ignores-awaited-servers](bug-restore-ignores-awaited-servers.md): A restore's wait for its servers ended too early or was ignored
- [bug-restore-lost-a-first-key-in-use](bug-restore-lost-a-first-key-in-use.md): A restore lost a first key that was in use
- [bug-restore-merged-the-backup-of-another-cluster](bug-restore-merged-the-backup-of-another-cluster.md): A restore merged the backup of another cluster
- [bug-restore-removed-running-plaintext-servers](bug-restore-removed-running-plaintext-servers.md): A restore removed running servers that had peer-plaintext
- [bug-restore-rereads-files](bug-restore-rereads-files.md): A restore made nodes load the certificate that they had rejected
- [bug-restore-revives-keys](bug-restore-revives-keys.md): A restore revived revoked keys and rejected current ones
- [bug-restore-wait-never-ends-before-upgrade](bug-restore-wait-never-ends-before-upgrade.md): The wait after a restore never ended with servers of 074a7c2
- [bug-resubscription-starves-viewers](bug-resubscription-starves-viewers.md): A returning server's subscriptions starved other streams' viewers
- [bug-resume-in-a-first-body](bug-resume-in-a-first-body.md): A resume in a first body waited 2.1 s for a replica
- [bug-resumed-player-refused-after-a-move](bug-resumed-player-refused-after-a-move.md): A full cluster refused an HLS player that had resumed earlier and was then moved
- [bug-retry-around-a-restore](bug-retry-around-a-restore.md): A retry got a second number or 409 around a restore
- [bug-retry-expires-early](bug-retry-expires-early.md): After a restart, a retried upload expired 265 s after its first acknowledgement
- [bug-retry-forgets-init-section](bug-retry-forgets-init-section.md): A retried fMP4 file without a playlist lost its initialization section
- [bug-retry-rejected-without-observers](bug-retry-rejected-without-observers.md): The retry of a saved upload got 409 after a jump
- [bug-revocation-acknowledged-before-sync](bug-revocation-acknowledged-before-sync.md): A takedown or a new key was acknowledged before any server had it on disk
- [bug-revocation-behind-rejecting-firewall](bug-revocation-behind-rejecting-firewall.md): A revoked key saves behind a rejecting firewall
- [bug-revoked-key-saves](bug-revoked-key-saves.md): A revoked key kept saving at an owner without etcd
- [bug-revoked-keys-save-after-restore](bug-revoked-keys-save-after-restore.md): Revoked keys saved segments if the servers started after a restore
- [bug-rewind-after-holder-restart](bug-rewind-after-holder-restart.md): After a holder's restart, rewind playlists listed expired segments and moved back
- [bug-rollback-revives-raid](bug-rollback-revives-raid.md): A canceled raid returned with an old copy of etcd
- [bug-rolling-restart-concentrates-streams](bug-rolling-restart-concentrates-streams.md): A rolling restart concentrated streams on one server
- [bug-rolling-restart-forgets-servers](bug-rolling-restart-forgets-servers.md): A rolling restart continued after a bad batch
- [bug-run-with-variants-stays-live-with-a-slow-etcd](bug-run-with-variants-stays-live-with-a-slow-etcd.md): A finished ffmpeg run with variants stayed live while etcd was slow or down
- [bug-running-broadcast-refused-as-a-start](bug-running-broadcast-refused-as-a-start.md): An overloaded server refused running broadcasts as starts
- [bug-running-server-removed](bug-running-server-removed.md): `bitlark remove` removed a running server
- [bug-saves-collapse](bug-saves-collapse.md): Saves never recovered from a partition of 10 s
- [bug-second-ingress-shares-srt-port](bug-second-ingress-shares-srt-port.md): A second ingress shared an SRT port that was in use
- [bug-second-restore-revokes-old-key](bug-second-restore-revokes-old-key.md): A second restore revokes a valid key of 074a7c2
- [bug-second-session-ends-the-restart-reserve](bug-second-session-ends-the-restart-reserve.md): A second report session ended the reserve of a server with an empty disk
- [bug-second-start-skips-takedown-recovery](bug-second-start-skips-takedown-recovery.md): A second start skipped the takedown recovery
- [bug-settings-misread](bug-settings-misread.md): Settings and secrets were silently misread
- [bug-shaka-cannot-start-low-latency-mp4](bug-shaka-cannot-start-low-latency-mp4.md): Shaka Player could not start `low-latency.m3u8` with fMP4
- [bug-short-calls-lose-bodies](bug-short-calls-lose-bodies.md): A Go viewer with short calls got no segment
- [bug-slow-disk-alert](bug-slow-disk-alert.md): `BitlarkDiskSlow` fired at 150 ms
- [bug-slow-etcd-started-no-broadcast](bug-slow-etcd-started-no-broadcast.md): No broadcast started if each call to etcd took over 3 s
- [bug-slow-inbound-link](bug-slow-inbound-link.md): A server with a slow inbound link refused its viewers
- [bug-slow-ramp-up-of-repair](bug-slow-ramp-up-of-repair.md): A window of 39 s took 68 s to repair at a round trip of 600 ms
- [bug-slow-server-gets-new-broadcasts](bug-slow-server-gets-new-broadcasts.md): A slow server got new broadcasts
- [bug-small-raid-loses-replica](bug-small-raid-loses-replica.md): A small raid loses a replica while it grows
- [bug-small-segment-slow-link](bug-small-segment-slow-link.md): An outage during a small segment got a fast link refused (partly open)
- [bug-small-uploads-cost-much](bug-small-uploads-cost-much.md): Small uploads cost a holder much memory, and etcd much space
- [bug-source-change-waits-for-a-redial](bug-source-change-waits-for-a-redial.md): A source change waited for the redial of a dead server
- [bug-source-changes-sustain-full-link](bug-source-changes-sustain-full-link.md): Source changes kept a server's inbound link full
- [bug-spliced-renditions](bug-spliced-renditions.md): A viewer could join the bytes of two renditions
- [bug-srt-pacing-blocks-acknowledgements](bug-srt-pacing-blocks-acknowledgements.md): Pacing blocked the acknowledgements of SRT
- [bug-srt-timeout-ends-broadcast](bug-srt-timeout-ends-broadcast.md): A broken SRT link ended the broadcast
- [bug-stalled-disk-and-slow-backup](bug-stalled-disk-and-slow-backup.md): A stalled disk hung fetches, and a slow backup cost uploads
- [bug-stalled-disk-blocks-exit](bug-stalled-disk-blocks-exit.md): A server with a stalled disk did not exit
- [bug-stalled-fetches-block-window](bug-stalled-fetches-block-window.md): One client that did not read its responses blocked every window fetch of a server
- [bug-stalled-host-left-failures-undecided](bug-stalled-host-left-failures-undecided.md): One stalled host made a run with faults invalid
- [bug-standby-shares-collapse-in-a-partition](bug-standby-shares-collapse-in-a-partition.md): A partitioned region sent its viewers to one or two distant regions
- [bug-state-file-bit-flip](bug-state-file-bit-flip.md): One flipped bit in a state file fenced the whole cluster
- [bug-stock-client-limits](bug-stock-client-limits.md): Stock clients get late or wrong outcomes (partly open)
- [bug-stored-takedown-keeps-key](bug-stored-takedown-keeps-key.md): A restore revived the key of a takedown that every server had on disk
- [bug-stream-list-incomplete-after-restore](bug-stream-list-incomplete-after-restore.md): The stream list omitted live streams after a loss of etcd's data
- [bug-switch-gives-up-slot](bug-switch-gives-up-slot.md): A switch, raid or move gave up the slot before it had succeeded
- [bug-switch-keeps-the-default-rendition](bug-switch-keeps-the-default-rendition.md): A channel switch at a broadcast's start kept the default rendition
- [bug-takedown-after-restore](bug-takedown-after-restore.md): A takedown just after a restore left the window
- [bug-takedown-forgets-ended-broadcast](bug-takedown-forgets-ended-broadcast.md): A takedown around a restore forgot an ended broadcast
- [bug-takedown-on-one-disk](bug-takedown-on-one-disk.md): One disk confirmed a takedown
- [bug-takedown-plays-without-etcd](bug-takedown-plays-without-etcd.md): A replica without etcd kept delivering a taken-down stream
- [bug-takedown-poll-never-ends](bug-takedown-poll-never-ends.md): A distant server stayed `recovering` although all servers ran
- [bug-target-duration-falls](bug-target-duration-falls.md): An HLS session's target duration can fall after a crash (partly open)
- [bug-timeouts-far-from-etcd](bug-timeouts-far-from-etcd.md): Takedowns and joins of offline streams kept getting 503 far from etcd
- [bug-timestamp-error-counts-as-reordering](bug-timestamp-error-counts-as-reordering.md): One early timestamp counted as a B-frame
- [bug-timestamp-outlier-desynchronizes-tracks](bug-timestamp-outlier-desynchronizes-tracks.md): One timestamp that was too high desynchronized the tracks
- [bug-token-holds-several-slots](bug-token-holds-several-slots.md): One token held several slots, and an expired one kept its rank
- [bug-token-loses-rank-at-restore](bug-token-loses-rank-at-restore.md): Stock viewers that had waited for over 30 s lost their priority at a restore
- [bug-track-clocks-destroy-media](bug-track-clocks-destroy-media.md): Tracks that did not start or run together lost their frames
- [bug-transient-read-error](bug-transient-read-error.md): A read error of 3 s deleted the only copy of a window
- [bug-two-owners-in-a-partition](bug-two-owners-in-a-partition.md): A partition gave a stream two owners
- [bug-unbounded-peer-input](bug-unbounded-peer-input.md): Peers could take unbounded memory, dials and retries
- [bug-unclean-admin-path](bug-unclean-admin-path.md): `DELETE /v1/admin/streams//raid` took down the stream `raid`
- [bug-unit-start-without-payload](bug-unit-start-without-payload.md): GStreamer's constant-bitrate MPEG-TS had false losses
- [bug-unknown-region](bug-unknown-region.md): An unknown region blocked a drain and passed the admission hold
- [bug-unreadable-disk-keeps-streams](bug-unreadable-disk-keeps-streams.md): A disk that failed reads kept its streams
- [bug-unrepaired-count](bug-unrepaired-count.md): The unrepaired count was 0 with one copy, and positive with two
- [bug-untraced-observations](bug-untraced-observations.md): Faults that were seen and never traced
- [bug-untrue-admin-answers](bug-untrue-admin-answers.md): Three admin answers were untrue
- [bug-unusable-certificates](bug-unusable-certificates.md): Unusable certificates were taken into use, and got redirects
- [bug-uploads-lost-at-a-stop-or-restore](bug-uploads-lost-at-a-stop-or-restore.md): A stop or a restore lost ffmpeg's files
- [bug-usage-forgets-losses](bug-usage-forgets-losses.md): Usage forgot that a server's share was lost
- [bug-usage-is-wrong](bug-usage-is-wrong.md): Usage counted viewers twice, and called lossy minutes final
- [bug-variables-with-digits](bug-variables-with-digits.md): Variables of flags with digits were ignored
- [bug-variant-files-in-another-directory](bug-variant-files-in-another-directory.md): Variants whose files are in another directory than their playlists save nothing (open)
- [bug-variants-differ-in-discontinuity-sequence](bug-variants-differ-in-discontinuity-sequence.md): Variants began one discontinuity sequence at different segments
- [bug-viewer-misses-discontinuity](bug-viewer-misses-discontinuity.md): The Go viewer delivered a gap or another channel without a marker
- [bug-viewer-retries](bug-viewer-retries.md): The viewer's retries sustained a packet queue
- [bug-viewers-sent-to-recovering-server](bug-viewers-sent-to-recovering-server.md): Viewers were sent to a server that refused all playback
- [bug-watch-ignores-signals](bug-watch-ignores-signals.md): `bitlark watch -o -` ignored signals while its reader was paused
- [bug-watch-page-freezes-at-offset-restart](bug-watch-page-freezes-at-offset-restart.md): The watch page froze for 3 s at some fMP4 restarts
- [bug-watch-page-replays-previous-broadcast](bug-watch-page-replays-previous-broadcast.md): The watch page replayed the previous broadcast's last segment
- [bug-watch-page-seeks-back](bug-watch-page-seeks-back.md): The watch page replayed video at the end of a broadcast
- [bug-watch-page-shows-false-states](bug-watch-page-shows-false-states.md): The watch page showed false states, and some needed a reload
- [bug-watch-page-skips-first-fmp4-segment](bug-watch-page-skips-first-fmp4-segment.md): The watch page omitted the first segment of a restarted fMP4 broadcast
- [bug-watch-page-stays-behind](bug-watch-page-stays-behind.md): The watch page stayed behind after a segment of 24 s or more
- [bug-watch-page-waits-while-offline](bug-watch-page-waits-while-offline.md): The watch page stayed at "Buffering" if the browser reported offline
- [bug-watch-page](bug-watch-page.md): The watch page and the dashboard
- [bug-webhook-takeover-loop](bug-webhook-takeover-loop.md): Webhook senders kept taking over from each other
- [bug-wiped-witness-closes-range](bug-wiped-witness-closes-range.md): A wiped witness that restarted once more closed an unresolved range
- [bug-write-back-never-ends](bug-write-back-never-ends.md): After a restore, a server far from etcd's leader never started its ingest
- [bug-wrong-offline-statuses](bug-wrong-offline-statuses.md): `no-capacity` for an unknown stream, and 404 for a taken-down one
