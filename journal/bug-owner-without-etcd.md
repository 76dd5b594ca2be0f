# An owner without etcd blocked the next broadcast

**Found by** an independent, model-run test of the clients.

**How it showed.** One server lost only its link to etcd. Its 10 streams saved nothing of their next broadcasts, although their backups reached etcd.

**Cause.** Only the owner starts the epoch of a broadcast. It still answered pings, so its backup saw no failure.

**Fix.** An owner that needs an epoch and has not renewed its lease for 7 s says so in its pongs. A backup that has had its own lease for 10 s then takes over.
A shorter wait for the owner was rejected, because a slow etcd would then get a second swap for each stream.

**Test.** `TestBackupSucceedsAnOwnerThatLacksTheMetadataStore`.
In the reproduction, all nine streams of `bitlark publish` now save. Three of nine from ffmpeg still did not with this fix alone: their receiving server was the one without etcd.

**ffmpeg.** The server that receives a file starts the run itself. A directory node now sends ffmpeg's files first to servers that hold their leases, and repeats a waiting file at
such a server when the lease of the first expires. `TestFileGoesToAServerThatReachesEtcd` shows it.
