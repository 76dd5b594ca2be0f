# A new broadcast ID reset the rate limit

**Found by** an independent, model-run test of ingest.

**How it showed.** With a new ID for each segment, one key saved 296 MB in 2.3 s and filled every disk. Each start also enlarged the stream's record.

**Cause.** The limit belonged to the broadcast, and starts had none.

**Fix.** A second limit covers all broadcasts of a stream, at `max-bitrate-mbps`. A stream may start 64 broadcasts at once, and then one every 5 s. Both answer 429.
Carrying the first limit over was rejected: an encoder that restarts with a lower bitrate or shorter segments would wait for its predecessor's bytes.

**Tests.** `TestNewBroadcastsShareTheStreamsRateLimit`, `TestBroadcastStartsAreLimitedAndEndedOnesStayEnded`. The reproduction now saves 112 MB in 15 s, of 125 MB permitted.
