# A proxy kept sending ffmpeg's files to a directory node that was cut off

**Found by** an independent, model-run test of the connectors. With one of three directory nodes cut off from the cluster, nginx and HAProxy each lost 9 of 30 files, without end. A killed node cost none.

**Cause.** The node answered `/healthz` with 200. It held each file for 5 s and then answered 503, which nginx did not repeat and ffmpeg ignores.

**Fix.** `/healthz` fails while the roster has running servers and the node reaches none. After 5 s of that, a file from a proxy gets 502 at once, and `deploy/nginx.conf` repeats it at the next node.
The time counts in ticks, because a node that resumes from its own pause must still hold the files that have waited for it. A file from ffmpeg itself is held as before: it has no other node.
An `init.mp4` is refused and also held, because the other nodes may be cut off too.

| Earlier version | What a further model-run test showed |
|---|---|
| Answer 503, drop every file, and let nginx repeat any 503 | An outage of all servers for 9.5 s lost `init.mp4`, and with it the whole run |
| Also keep forwarding every file after that answer | After such an outage up to three copies of each file arrived, and passed for a restart: files 0 to 2 were saved twice in 11 of 17 runs |
| Decide only at a request's arrival | An `init.mp4` from the first 5 s of a cut was held without an answer, so nginx tried no other node |
| Let HAProxy use only healthy nodes | For 3 s after such an outage it had none, and refused `init.mp4` itself. It now falls back to all nodes |

**Cost.** Files that reach the node before the proxy avoids it are still lost. If all nodes are cut off for over 5 s, the files of the last 5 s are no longer held for their return.
If all servers fail at once, every directory node is unhealthy until their leases expire.

**Tests.** `internal/placement/directory/reachability_test.go` and `test/e2e/proxy_refusal_test.go`.
