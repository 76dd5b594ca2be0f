# The watch page stayed at "Buffering" if the browser reported offline

**Found by** a model-run test in a network namespace that had only loopback.

**How it showed.** The page's server was killed. 45 s later the page still showed "Buffering" and named that server, although two others ran.

**Cause.** Chromium sets `navigator.onLine` to false on a machine without a LAN. After a network error, hls.js then waits for that value to change. It neither takes another pathway nor reports a fatal error.
The page's own stall timeout did not apply, because the video had reached the end of its last playlist.

**Fix.** The page defines `navigator.onLine` as true. hls.js has no setting for this. By its code, `shouldRetry` would not suffice, because it waits again once no pathway is left.

**Cost.** A device that really is offline shows "Reconnecting", and tries again every 8 to 10 s. Another page with plain hls.js still waits.

**Test.** `TestWatchPageLeavesACrashedServerWhileTheBrowserReportsOffline` sets the value through the DevTools protocol, so it does not depend on the machine's network.
