# Uploads with unchecked keys displaced a waiting init.mp4

**Found by** an independent, model-run test of [the fix for sections at a restore](bug-ffmpeg-section-lost-at-restore.md), which had caused it.

**How it showed.** During an etcd outage, 40 `.mp4` uploads with wrong keys and 256 MiB waited at a server. An fMP4 run whose key was not cached started there, and saved nothing after the outage (2 of 2).

**Cause.** The server read each whole body before it could check the key. Complete bodies cannot be aborted, so they held the memory for unverified uploads, and the section got 503.

**Fix.** The server reads only as much as a section can have, 64 KiB, outside that memory. The 256 requests that may wait for a key bound the sum.
The original case passed in one run, with a resident size of 41 MB instead of 304 MB.

**Open.** 256 waiting requests of any size still make a server refuse the section, as before both fixes. Without etcd it cannot tell which key is right, and anyone can send one, so some limit must remain.
By reading, a directory node refuses it too while its memory for unverified uploads is full.

**Tests.** `TestLargeUnverifiedUploadsDoNotDisplaceASection` and `TestLargeUnverifiedFileIsSavedWholeOrRejected`. `TestAnyNumberOfUnverifiedUploadsDoesNotDisplaceASection` is the expected failure.
