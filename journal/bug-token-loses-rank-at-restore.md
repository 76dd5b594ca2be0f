# Stock viewers that had waited for over 30 s lost their priority at a restore

**Found by** the black-box check, as `overload/expired-token-outranked` after `wipe-etcd-in-restart`.

**How it showed.** Viewers repeated one token through a fence of 30 s. After the restore, servers refused them for capacity while they admitted new viewers.

**Cause.** A directory node renews such a token in its redirect, but did so only if it judged the token expired. After its restart it assumes an outage of 5 minutes, so it passed the token on unchanged. The server knew its own, shorter outage.

**Fix.** The directory node renews every token that it accepts after the token's own expiry. Seed 1 for 150 s had 10 violations before and none after, in one run each.

**Cost.** In a directory node's first 30 s, a token that expired up to 5 minutes earlier regains its rank through a redirect. It already did through a refusal.

**Test.** `TestTokenThatOnlyTheDirectoryNodesOutageKeepsValidHasItsRankAtTheServer`.

## HLS joins

A later independent, model-run test found that only `/v1/streams/{stream}/live` renewed such a token. A join at `index.m3u8` or `rewind.m3u8` was refused after 7.6 s by a server that was full for new viewers.
These renew it too now, and the same test covers them. A token in the path of a session is still not renewed.
