# Many ffmpeg runs that start in an etcd outage lose files

**Found by** an independent, model-run test of publishers. Two runs that started in a pause of etcd each lost one file, without the log line "HLS ingest rejected a file". Their logs were not kept, so only that symptom links them to this bug, which is open.

**Reproduction.** 48 runs with segments of 1 s started during a pause of 30 s, on three servers. In each of two trials, 13 lost one file or more.
One `vod` run lost a whole variant, whose later files got 400 as "a second variant". A build that logs each refusal showed all 13 runs of the second trial at one server.

**Cause.** A request waits for its key check for 15 s before it is held, and `maxKeyWaiterCount` admits 256 such requests per server and pool. A further one gets 503 after its first check of 5 s.
`authorizeFile` holds only a request that has waited 15 s, so that 503 is final. The [limits](../docs/reference/limits.md) name the number, but the [manual](../docs/publish/ffmpeg.md) promises the save.
By arithmetic, 26 requests a second fill a pool: 26 runs with one variant and segments of 2 s. Only runs whose key the server has not verified count.

`serveFile` returns before its own log line. "upload rejected" is logged only for a stream's first rejection in 30 s, which is usually the 503 of a held file.

**Check.** With a limit of 900, the same 48 runs saved all 2,042 files, in one trial. That only moves the limit. Holding a refused request at once, within the memory for held files, was not tried.

**A false alarm.** After a pause of 70 s, five runs with two variants lacked up to 35 of their last files 15 s after ffmpeg's exit, in two trials. They were still saving their backlog: after 60 s, all 2,304 files were saved.

**Test.** `TestFilesOfManyRunsOutlastAnOutage`, an expected failure: 256 of 257 files are saved.
