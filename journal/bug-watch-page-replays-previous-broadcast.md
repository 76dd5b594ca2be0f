# The watch page replays the previous broadcast's last segment (open)

**Found by** an independent, model-run test of the watch page.

**How it shows.** With segments of 10 s, 6 of 11 pages that had played a broadcast to its end went back by 9 to 10 s when the next one started. With 2 s, none of 10 did.

**Cause.** `waitForStart` gives up after 8 s, and starts the session in the previous broadcast. By reading, the page has forgotten its position by then, and takes the last segment but one.

No fix was tried. `TestJoinOfABroadcastWithLongSegmentsOmitsThePreviousBroadcast` is the expected failure. It shows the server's part, without a browser.
