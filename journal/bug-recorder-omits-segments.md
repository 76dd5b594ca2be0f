# The recorder omitted segments, and exited with 0

**Found by** independent, model-run tests of the site's API, of encoders and of formats.

| How it showed | Cause | Fix |
|---|---|---|
| A clip lacked its end after an encoder's pause of 22 s, or with segments of 25 s | It stopped 15 s after `--end` by its own clock | It stops once a segment reaches the end. Otherwise the listing's `time` and `live` must show that no such segment can come |
| After the loss of both holders and a stop of 60 s, saved segments had expired | It held back the successors of a hole for 285 s | It stores them at once behind a gap marker, and inserts what appears later |
| A PUT that got 504 was applied later, and truncated the playlist | Unconditional writes | Playlists and the index use `If-Match` and `If-None-Match` |
| A proxy's 404 started the archive afresh | minio-go invents `NoSuchKey` for any 404 | Only an S3 error document counts, and only a success with an ETag |
| A transient error advised deleting the index | One message for all errors | Only an absent or malformed playlist gets that advice |
| Audio that began in a later segment stopped hls.js, and ffmpeg dropped it | Only the container was compared | A change of tracks begins a recording |
| ffmpeg decoded 300 of 360 frames of two MP4 broadcasts with the same tracks. The check of these fixes showed that | It omits frames after a restart of the timestamps | That begins a recording too |
| The first segments of a new cluster were omitted | It was detected only while its numbers were lower | A stored number with another date shows it too |

The exit status is now 0 only if no gap remains and the end is known. A recorder that is stopped polls once more, for up to 10 s.

## Options

Compared by reasoning.

| Question | Option | Verdict |
|---|---|---|
| Successors of a hole | Store their files, and delay the playlist | A restart would need a listing of the store, and the dates are only in the playlist |
| | Insert into the playlist | Chosen. The gap markers are the list of what to fetch, also in archives of 0.7.0. The index names the earlier recordings of the window in comments |
| The end of a clip | 90 s without a new segment | Each clip beyond the end of a broadcast would take that long, and an end in the future still needs a clock |
| | The cluster's clock and the broadcast's state | Chosen. The wait is 15 s without a broadcast, and 105 s during a silent one |
| A store without conditional writes | Refuse it | It worked before |
| | Write unconditionally after a 501, and read the archive again every 15 s while the window has nothing new | Chosen. That restores a truncated playlist while its segments are in the window |
| A track without packets in one segment | Always begin a recording | A short segment at a packet loss, or audio that ends first, would split a show |
| | Only if the tables drop it, or at a discontinuity in a segment of at least 1 s | Chosen |

AWS documents both conditions for PutObject. SeaweedFS 4.18 honors them, which the test of real processes checks.

**A wrong guess.** At first only segments inside a gap marker were inserted. With a store that ignores conditions, a late write then truncated an earlier recording for good, which `TestLateWriteTruncatesNoRecording` showed.

**Cost.** A closed gap takes two writes of the playlist. A show whose tracks change has several recordings, and the index plays the last. In MP4 that includes a new resolution, because ffmpeg ignores a second `moov` box.

**Measured.** One run of four streams on real processes had two kills, a pause, a partition and an empty disk of holders, a restore of etcd, and two kills of the recorder.
All 410 acknowledged segments were recorded without a marker, and four clips of its first 70 s exited with 0.

**Tests.** `TestRecordClipIsWholeOrFails` and the others of `internal/archive`.
