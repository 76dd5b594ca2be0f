# Leads on a full cluster

Independent, model-run tests had each seen these once. They were sought with the same load generator and checkers: nine servers of 2 Mbit/s in three regions that are 20 ms apart, and more viewers than slots.

| Run | Version | Faults | Exchanges |
|---|---|---|---|
| 1 | 29b35bf1 | 7 kills and partitions of a region, and pauses of a server, of 15 s each | 58,691 |
| 2 | With the fixes of [stalled holders](bug-release-budget-refuses-on-idle-network.md) and [backlogs](bug-players-late-after-a-backlog.md) | The same kinds, with another seed | 58,413 |
| 3 | The same | 5 kills of a region for 22 s, with 320 viewers instead of 170 | 82,116 |
| 4 | The same | 7 pauses of a server for 10 s, with whole segments only | 38,091 |

| Lead | Result |
|---|---|
| Displaced viewers were refused for 12 to 17 s while new ones were admitted | Not reproduced. Displaced viewers were refused in each run, but none was outranked |
| Admitted HLS players got 503 for a segment | Not reproduced for whole segments. Their playlists were refused after the loss of their server, and 9 requests for parts during faults |
| Deliveries took 6.1 to 6.2 s, 11 s after a pause of the owner | Not reproduced. Three viewers were late: a plain one whose own server was paused, one whose rendition had stalled at its publisher, and one that was not traced |
| Window fetches got only 503 for 20 s | Reproduced: 26 fetches in run 3 and 12 in run 4. See below |

## Window fetches

Nearly all refusals say that the link is busy. The checker's fetches exceed the share that viewers leave on such small links, also without a fault.
After one kill in run 3, one region's servers each sent under 16 kbit/s of fetches for 23 s, and the other's about 300. That fits the 1% that new fetches keep while a repair needs the whole link; the repairs' rates were not recorded.
Saved data and admitted viewers outrank fetches by design, and a refused segment is kept for the retry. Nothing was changed: more for fetches would make the repair miss its deadline.
`TestWindowFetchesAreGrantedWhileARepairNeedsTheWholeLink` is an expected failure. In it, a fetch of 75 kB waits 30 s at 2 Mbit/s.

## Seen in passing

In run 4, 11 resumes had over four redirects before a refusal or an answer. In run 2, a viewer that closed its connection and asked a full standby was refused there, although its own server still had its slot.
The standby's lookup does not name that server, whereas a directory node would have sent the viewer back.
