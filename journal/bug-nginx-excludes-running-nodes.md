# nginx excluded all running directory nodes for 10 s

**Found by** an independent, model-run test of the connectors, at 074a7c2.

**How it showed.** Three joins with a query of 4,200 bytes, or a quick rolling restart, made nginx answer 502 to everything for 10 s. ffmpeg ignores responses, so
its files of every stream were lost: 3 to 6 of 20.

**Cause.** By default nginx excludes an upstream for 10 s after one failure, even the last one. A redirect repeats the query, and one above nginx's buffer of 4 KiB counted as a failure.

**Fix.** `deploy/nginx.conf` sets `max_fails=0`, so a failure moves only its own request to the next node, and its buffer holds any redirect.

**Cost.** While a directory node's host is unreachable, each request that nginx sends there first waits for `proxy_connect_timeout`, 1 s. With all packets of one of three nodes dropped
for about 80 s, eight streams with two restarts each saved 359 of 360 files, in order and with their sections. The lost one was sent at the start of the cut.

**Test.** `TestNginxExcludesNoRunningDirectoryNode`.
