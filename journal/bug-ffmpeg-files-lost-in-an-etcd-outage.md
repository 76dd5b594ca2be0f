# ffmpeg's files were lost around an etcd outage

**Found by** model-run reviews of the fault model, and an independent, model-run check in which it caused 48 of 52 violations.

**Symptoms.** A run that started in an outage lost each file that had waited 15 s. With `-var_stream_map` it then saved one variant, and repeated a segment. A file could get a false 429.

**Cause.** A file lived only as long as its request. Only a variant's first file stored the variants. The rate limiter also fails for a context that is past its deadline.

**Fix.** Each call that fails for lack of etcd or of the holders starts the file's 15 s again, for up to 2 minutes. The response still comes after 15 s.
That covers a key that etcd must verify, and a failover that waits for etcd. Any file of a run that has saved nothing stores the variants. The limiter is asked for its tokens first.

| Option, by reasoning | Result |
|---|---|
| Keep the request open | The directory node sends it to another server after 20 s, and keeps the bodies of all its streams |
| Answer 202 | A program that takes any 2xx for a save would not repeat the file |
| **Answer 503, and continue** | Chosen. That status already means an unknown outcome, and a repetition keeps its number |

Held files have their own limits, 256 MiB and 128 MiB for unverified keys, so they cannot take the memory of running broadcasts.

**Failures on the way,** in virtual time:

- A backlog of 60 files gave one of two renditions 23 to 28 gaps, because the other got 32 numbers ahead. A held file now keeps its turn for 100 ms after its save.
- With fMP4, the first variant waited for the declaration of the second, whose file was queued behind it. A file now joins the queue of its rendition before it is declared.

**Tests.** `TestFirstFileOutlastsAShortEtcdOutage`, `TestVariantsThatStartInAnEtcdOutageStayRenditions`, `TestVariantsStayRenditionsAfterTheLossOfTheirFirstFiles`,
`TestFilesOutlastAnOutageInWhichTheirKeyIsUnverified`, `TestRunKeepsItsFilesWhileItsFailoverWaitsForEtcd`, `TestHeldFilesAreBounded` and `TestRequestPastItsDeadlineIsNotRefusedForItsRate`.

**Changed test.** `TestFirstFilesAreRefusedWhileEtcdAnswersNoCall` asserted the loss. Its successor asserts the same 503 and the save, and another test the loss after 2 minutes.

**Measured** with ffmpeg, a directory node and 28 fMP4 files that began in an outage of 45 s. With a killed etcd, 0.7.0 saved 13 files, and this release 28. With a paused one and two variants, it was 13 and 28 of each. One run each.

**Cost.** After an outage, viewers get the backlog before the live edge. The rate limit made that take 11 s for one variant, and 27 s for two with measured bitrates. A longer outage still loses the oldest files, as [any finite memory must](remaining-ffmpeg-losses.md#limit-an-etcd-that-does-not-answer).

## Still open

Neither was attempted in code.

- **Sections with wrong keys displace that of an unsigned key.** Only a copy of all key digests at every node can tell the two apart. A filter would need about 32 bits for each key, because a client can probe it for false matches. A [share for each address](bug-one-address-takes-all-connections.md) would help only against another address. In the test, all requests come from one.
- **A file that arrives over 2 s after its successor is lost.** The fault model called that a limit, but 2 s is a choice, so it is a known issue again. A longer wait would stop the stream for as long after each file that is really lost.
