# A proxy kept sending ffmpeg's files to a directory node that was cut off

**Found by** an independent, model-run test of the connectors. With one of three directory nodes cut off from the cluster, nginx and HAProxy each lost 9 of 30 files, without end. A killed node cost none.

**Cause.** The node answered `/healthz` with 200. It held each file for 5 s and then answered 503, which nginx did not repeat and ffmpeg ignores.

**Fix.** `/healthz` fails while the roster has running servers and the node reaches none. After 5 s of that, a file from a proxy gets its 503 at once, and `deploy/nginx.conf` repeats it at the next node.
The time counts in ticks, because a node that resumes from its own pause must still hold the files that have waited for it. A file from ffmpeg itself is held as before: it has no other node.

The first version dropped the file after that 503. A further model-run test showed that an outage of all servers for 9.5 s then lost `init.mp4`, and with it the whole run.
The node now keeps trying after its answer, for as long as it would without a proxy.

**Cost.** A file can arrive twice, as after any retry by a proxy. Files that reach the node before the proxy avoids it are still lost. If all servers fail at once, every directory node is unhealthy until their leases expire.

**Tests.** `TestCutOffNodeLetsAProxyChooseAnother`, `TestNginxRepeatsAFileThatADirectoryNodeRefuses`.
