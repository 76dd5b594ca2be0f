# Failover of Shaka Player and video.js

Both stopped for good when their server crashed, although both support content steering. Our manifest named its backup servers
in `PER-VARIANT-URIS`, which only hls.js reads. One run of each row, with Shaka 5.3.8, video.js 8.24.2 and hls.js 1.7.5 in Chromium:

| Attempt | Longest pause of Shaka | video.js |
|---|---|---|
| As it was | The test timed out after 45 s | The same run |
| Clones with `HOST` and an empty `PARAMS`, without which video.js throws | Stopped. It consults steering only for a variant with several URIs | Continued |
| That, and one listed backup variant | 0.4 s, but it stopped at the crash of that backup | 14.6 s |
| **That, with three listed backups** | 0.4 s, and 4.5 s when the first two backups crashed too | 14.5 s |

The wrong guess was that Shaka would follow clones once it had two variants. Its source does, but the compiled
build has renamed the properties `ID` and `HOST`, so no clone ever matches. hls.js paused for at most 1.5 s.

video.js notes the failure, but changes its pathway only when the next manifest arrives. A TTL of 5 s would bound that pause, and
would send the directory nodes 600,000 requests a second for 3 million players, instead of 150,000. It stays at 20 s.

ffmpeg downloads from every listed variant, which would move its slot from server to server. So only requests with a browser's
`User-Agent` and without `Range`, which marks Chromium's own player, get the further variants.
