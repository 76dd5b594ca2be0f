# With HTTPS and `-http_persistent 1`, ffmpeg loses its last file

**Found by** an independent, model-run test of publishers. With fMP4, 4 of 5 files were saved, and the broadcast stayed live until its timeout.

**Cause.** It is in ffmpeg. `strace` shows one read of a TLS record after each request, which does not block, so ffmpeg stays behind the responses. It exits 2 ms after its last file, with responses unread.
The server then sees a reset before the body. That the kernel discards unsent data at that close is inferred.

**Check.** The server was Python's `http.server`, which answered 204 after 0 or 20 ms. Of eight HTTPS runs with ffmpeg 5.1 and 9, MPEG-TS and fMP4, five lacked the last file or the last playlist. All eight runs over plain HTTP were complete.

**Decision.** A server cannot make ffmpeg wait, and would have to withhold all responses to leave none unread, which other encoders and proxies need. The [manual](../docs/publish/ffmpeg.md) advises against the combination.
