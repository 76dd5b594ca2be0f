# Held ffmpeg files were lost within the 2 minutes of an etcd outage

**Found by** an independent, model-run test of HLS ingest.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 3 variants of 1 s saved 37 of 80 files each after an outage of 70 s | Held files and playlists counted against the 256 uploads and the 192 tickets of a stream | Held requests count only as bytes. A small chunked body releases its 64 KiB buffer | `TestHeldFilesDoNotCountAgainstTheRequestLimitsOfAStream` |
| After a restart of ffmpeg during an outage, 5 of 24 streams lost their first run | A file with an unverified key has no ticket, and the key checks that span the outage end seconds apart | A verified request waits for the pending key checks of its run, and for the queued requests of earlier runs (`keyqueue.go`) | `TestFilesWithAnUnverifiedKeyKeepTheirOrderAcrossRuns` |

Tickets before the key check were rejected: any client could then allocate the state of an encoder for 5 minutes.

**Cost.** Each request takes one more mutex, and a chunked body below 32 KiB is copied once. After an outage, a later run starts only once
the earlier run's backlog is saved. These costs were not measured.

**Limits.** The queue is local to a server.

**Result with ffmpeg, one run each.** Two runs in an outage: 12 of 12 streams are whole. After 70 s, 5 variants of 2 s save 40 of 40 files each,
with one extra discontinuity. 3 variants of 1 s saved 59 of 80 each, for a third cause.

**The third cause.** A file whose key was verified just before its 15 s ended got another 15 s without a response, behind a backlog that the
owner's rate limit slows. The directory node sent it to a second server, where it overtook that backlog. The order of tickets without
a rendition was a wrong guess. The key wait now counts against the time until the response: `TestKeyWaitCountsAgainstTheResponseTimeOfAFileBehindABacklog`.
After outages of 70 s and 105 s, one run each, 3 variants of 1 s and 5 of 2 s are whole, with no extra discontinuity.

## The fourth cause: the 64 MiB of a stream

Held bodies counted against the limit of a stream's running uploads, with buffers of up to twice their size. In an outage of 97 s, two runs of ffmpeg at 8.6 Mbit/s
saved 24 and 31 of 50 files each.

A held body now leaves that limit, and has no spare capacity. The upload budget has the one account of held memory, instead of three semaphores: half of its 1 GiB, of which
a stream may hold as much as it leaves free, and at least 64 MiB if that fits. A body that was held for its key is no longer read a second time. Both runs save 50 of 50,
without a discontinuity (one run). A first check 50 s after the outage found only 47, because the owner's rate limit was still pacing the backlog.

**Cost.** A chunked body with over an eighth of spare capacity is copied once more.

**Limits.** By calculation, 2 minutes fit for one stream of 17 Mbit/s, or three of 8.5. A key that is neither verified nor signed still has 64 MiB. More would need the disk.

**Tests.** `TestFilesOfAHighBitrateAreHeldForTheWholeHoldTime`, `TestOneStreamHoldsAtMostHalfOfTheHeldMemory`.
