# Regressions at becdeae6 (open)

**Found by** three independent, model-run tests of the latest fixes, on real processes. None has a test yet. "Tried" means in a scratch build.

| Commit | How it shows | Cause | Proposed fix |
|---|---|---|---|
| a6bd7a09 | On a link with a burst every 3.3 s at 60% of the bitrate, 11 of 62 deliveries to Go viewers took over 6 s, and none was refused. Before: 0 of 90, and 29 refusals | `recordRead` omits every gap of over 2.9 s | Undo it. Tried: 1 of 91. A paused viewer then gets `slow-link` again |
| 1a9cc554 | After a mass departure and a region's kill in a raid on a full fleet, 77 to 138 of 470 displaced viewers stayed unserved, against 60 to 94 (five seeds) | `getTurnoverBps` counts the departure as turnover | Undo it, or cap it by the earlier rate of joins |
| 9f8ad915 | 3,200 broadcasts on six servers that share one core had 10,226 and 9,061 late saves, against 4,754 and 413 at 29b35bf1. Most runs were invalid | By reading, `computeStartRate` takes the other servers' share of the core for spare time | Use `cautiousStartRate` if the share was low at the last overload. Tried: 2,927 |
| 38f67529 | A resume at a full server is lowered if a new broadcast has other renditions | `deferRise` applies the token's old index to the new list | Sign the bitrate instead |
