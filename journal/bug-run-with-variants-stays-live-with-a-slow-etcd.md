# A finished ffmpeg run with variants stayed live while etcd was slow or down

**Found by** an independent, model-run test of HLS ingest, with a round trip of 3.5 s to etcd.

**Cause.** If the write of a playlist's end failed or took over 2 s, the end was kept in the cached record, which the next playlist's update replaced.

**Fix.** The server keeps the ends apart from that record. `TestRunWithVariantsEndsWhileEtcdIsSlowOrDown` shows it. In one run with ffmpeg, the
stream ended 17 s after ffmpeg's exit, and without the fix it was live after 50 s.

**Cost and limit.** One map for each run. Without a write to etcd, all final playlists must still reach one server.
