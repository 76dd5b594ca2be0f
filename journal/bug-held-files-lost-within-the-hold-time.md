# Held ffmpeg files were lost within the 2 minutes of an etcd outage

**Found by** an independent, model-run test of HLS ingest.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 3 variants of 1 s saved 37 of 80 files each after an outage of 70 s | Held files and playlists counted against the 256 uploads and the 192 tickets of a stream | Held requests count only as bytes. A small chunked body releases its 64 KiB buffer | `TestHeldFilesDoNotCountAgainstTheRequestLimitsOfAStream` |
| After a restart of ffmpeg during an outage, 5 of 24 streams lost their first run | A file with an unverified key has no ticket, and the key checks that span the outage end seconds apart | A verified request waits for the pending key checks of its run, and for the queued requests of earlier runs (`keyqueue.go`) | `TestFilesWithAnUnverifiedKeyKeepTheirOrderAcrossRuns` |

Tickets before the key check were rejected: any client could then allocate the state of an encoder for 5 minutes.

**Cost.** Each request takes one more mutex, and a chunked body below 32 KiB is copied once. After an outage, a later run starts only once
the earlier run's backlog is saved. These costs were not measured.

**Limits.** The 64 MiB of a stream still apply, with 64 KiB for each request, so about 1,000 small requests can be held. The queue is local to a server.

**Result with ffmpeg, one run each.** Two runs in an outage: 12 of 12 streams are whole. After 70 s, 5 variants of 2 s save 40 of 40 files each,
with one extra discontinuity. 3 variants of 1 s saved 59 of 80 each, for a third cause.

**The third cause.** A file whose key was verified just before its 15 s ended got another 15 s without a response, behind a backlog that the
owner's rate limit slows. The directory node sent it to a second server, where it overtook that backlog. The order of tickets without
a rendition was a wrong guess. The key wait now counts against the time until the response: `TestKeyWaitCountsAgainstTheResponseTimeOfAFileBehindABacklog`.
After outages of 70 s and 105 s, one run each, 3 variants of 1 s and 5 of 2 s are whole, with no extra discontinuity.
