# One long poll for each segment, or one streamed response

## Problem

A viewer sends one request for each segment. One response that streams every segment would save those requests. **The
streamed variant was not built**, so its figures below are estimates from measurements of the long poll.

## What a request costs

| Segments | Server CPU for one delivery | Share that the request can account for |
|---|---|---|
| 1.5 MB over TLS | About 1,200 µs (10.2 Gbit/s per core) | 3 to 5% |
| 1.5 MB, plain | About 380 µs (31.5 Gbit/s per core) | 9 to 15% |
| 1 kB, as in the lab | 125 to 280 µs | Perhaps half: it is one of two wake-ups |

The share takes a request to cost what a whole lookup does, 35 to 58 µs. In packets, the requests and their
acknowledgements are 10,700 of the 23,500 a second that a lab host sends ([scale-runs.md](scale-runs.md)), but two of over
1,000 for a real segment. A join is unchanged, since its first request is the same.

## Why the long poll stays

Streaming would mostly make the lab cheaper, and the lab would then measure another protocol than stock clients use. The
next request also does three jobs that a stream would need a return channel for: it confirms the last byte, which measures
the viewer's link; it keeps the slot alive; and it is the point at which a server can redirect with plain HTTP.
