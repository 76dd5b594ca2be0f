# Viewers were sent to a server that refused all playback

**Found by** an independent, model-run test of the [takedown recovery](bug-missed-takedown-after-etcd-loss.md), which had caused it.

**How it showed.** Three of six hosts were stopped, etcd was restored, and one server restarted. It awaited a majority, but its `/healthz` was 200, so a rolling restart went on.
In three runs, 10 to 26 of 48 admitted viewers and 15 to 27% of the joins got its 503.

**Cause.** Only the playback routes knew of the recovery.

**Fix.** Such a server has the state `recovering`, fails `/healthz`, and logs and shows a warning. It reports that it accepts no connections, and within 250 ms sets `certificate_unusable` in its registration, which every choice of a viewer's server already obeys.
An ordinary start has no pending recovery, so its first report offers its capacity.

**Result.** No request got that server's 503 in seven runs of the reproduction. Six ignored `/healthz` and stopped a second server, which left one for all viewers.
At 1,000 Mbit/s, all three runs had `no-capacity` refusals, and two of them refused admitted viewers, with 8 and 3 gaps. At 10,000 Mbit/s, three runs had none.
The likely cause, not traced, is that the reproduction's abandoned joins hold about 500 slots.

**Cost.** A rolling restart pauses at such a server until more hosts start, the stopped ones are removed, or 315 s have passed since the restore.

**Test.** `TestOnlyRemainingHostServesItsWindowAfterALossOfEtcd`.
