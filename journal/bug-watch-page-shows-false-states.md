# The watch page showed false states, and some needed a reload

**Found by** independent, model-run tests of the watch page. Each test below fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| On a busy machine, one first load in five of an offline or private stream said that the browser cannot decode it | After `sourceopen`, the page revoked the element's current URL, which could be that of the next source | It revokes the source's own URL. The test forces that order; the rate was not measured again | `TestWatchPageRevokesOnlyTheURLOfTheSourceThatHasOpened` |
| "Private" stayed after the stream became public | A 401 or 403 ended all requests | The page asks again every 3 s, as for an offline stream, and keeps its position and pause | `TestWatchPageResumesWhenItsStreamIsPublicAgain` |
| A takedown left the last frame for 10 s | Its 410 is that of any end, and the page checked the last segment only with over 4 s buffered | It always checks. Only a 4xx counts, so a 503 moves no audience | `TestWatchPageRemovesItsFrameAndItsClipLinkAfterATakedown` |
| The clip link outlasted a takedown | Nothing removed it | The page checks the link every 2 s, and removes it after a 4xx | The same |
| The page fell to audio without a notice | Only missing audio had one | Either missing track has one | `TestWatchPageThatIsRewoundChangesToAudioAndReportsThat` |
| A rewound page stayed at "Buffering" | A change of tracks waited for the end of a seek, and a seek to the end of the media never ends | One predicate, `isExhausted`, ends a source and a broadcast | The same |
| "Live" 4.7 s behind, with "Go live" disabled | A stall widens the buffer by up to 4 s, for 20 s or more | If a join would be 1.5 s nearer, the status is "Live, with a delay", and the button works | `TestWatchPageOffersToGoLiveWhileItIsDelayed` |
| A rewound viewer's choice of quality applied after 32 s | Up to 60 s of the window were buffered | The choice loads the position again | `TestWatchPageAppliesTheChosenQualityToItsBufferWhileRewound` |
| "Offline" during a broadcast's first segment | Only media cleared the status | A 204 changes it to "Waiting for the broadcaster" | `TestWatchPageJoinsAStartingBroadcastThroughAHeldRedirect` |
| "The server does not answer" without end, if two nodes hold a join for 1.6 s each | One timeout of 2.9 s covers a request and its redirects | It doubles after two timeouts without a success | The same |

The [earlier observation](bug-untraced-observations.md) of "Buffering" has no trace, so the seek is a reproduced cause of that symptom, and not proved to be the cause of that run.

## Options that lost

- **Remove the clip link when the stream goes offline.** A clip of an ended broadcast plays for five more minutes, and a later takedown changes no status.
- **Do not widen the buffer after one stall.** A link that stalls repeatedly [needs that](watch-page-latency.md).
- **A timeout for each redirect.** `fetch` hides redirects between origins. A longer first timeout would delay each resume from a paused server.

## The start with OBS's default keyframes

The [starts after 14 to 26 s](independent-broadcaster-test.md) were those of the earlier page, which played HLS. In one run with OBS and keyframes every 8.3 s, the present page played
10.8 s after OBS was launched, 0.2 s after the first whole segment, and was 0.6 s behind a second later. A join needs a whole segment, so the first 8.3 s remain.

## The lab's HLS player

It also had one timeout of 3 s for a playlist request with its redirects. hls.js waits 10 s for them (`playlistLoadPolicy`), so the lab dropped viewers that a stock player keeps.
Each redirect now restarts the 3 s, up to 10 s in all. A silent server is left as soon as before. `TestRedirectRestartsThePlaylistTimeout`. The lab's partition was not run again.

## Cost

A refused page sends one request in 3 s. For 10 s after the end of a broadcast, each page sends one more `HEAD` a second. A page with a clip link sends one in 2 s, for up to five minutes.
After two timeouts in a row, each further silent node costs 5.8 s instead of 2.9. A page whose last segment is a gap in its rendition shows "offline" without playing the rest of its buffer.
