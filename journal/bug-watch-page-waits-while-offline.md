# The watch page stayed at "Buffering" if the browser reported offline

**Found by** a model-run test in a network namespace that had only loopback.

**How it showed.** The page's server was killed. 45 s later the page still showed "Buffering" and named that server, although two others ran.

**Cause.** Chromium sets `navigator.onLine` to false on a machine without a LAN. After a network error, hls.js then waits for that value to change. It neither takes another pathway nor reports a fatal error.
The page's own stall timeout did not apply, because the video had reached the end of its last playlist.

**Fix.** A page whose host is `localhost` or a loopback address defines `navigator.onLine` as true. hls.js has no setting for this. By its code, `shouldRetry` would not suffice, because it waits again once no pathway is left.

**A regression of the first version,** which did so on every host. An independent, model-run test found that a viewer whose network was down lost the buffer within 1 to 3 s: hls.js failed all pathways at once, and the page joined again.
`TestWatchPageOfARemoteClusterPlaysItsBufferWhileOffline` played 1.8 s of a buffer of over 12 s with that version, and plays the required 10 s now.

**A link that really goes down** still cost the buffer, as at 074a7c2, which a later model-run test found. The pending reload times out instead of failing, and hls.js then reports a fatal error.
After such an error, an offline page now joins again only once it is online or its buffer has ended. A second case of that test loses one request. It played 2.4 s without this fix, and the required 10 s with it.

The page's own reload of an ended playlist lacked that rule, which a further model-run test found: it played 3 to 5.5 s of a buffer of 25 s. `TestWatchPagePlaysTheBufferOfAnEndedBroadcastWhileOffline` covers it.

**Cost.** A page that reaches loopback under another name still waits, and so does one with plain hls.js. For a remote cluster the behavior is that of before the fix:
in both runs of that test, the page stood still for 15 s after the network had returned. The cause of that pause was not examined.

**Test.** `TestWatchPageLeavesACrashedServerWhileTheBrowserReportsOffline` sets the value through the DevTools protocol, so it does not depend on the machine's network.
