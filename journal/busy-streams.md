# When a stream is busy

## Problem

On separate machines, the contract check got 409 `stream-busy` 1.1 s after the acknowledgement of a broadcast with 0.5 s segments,
where the API allows 1 s. The run's logs were not available, so the cause was sought in the code. One timestamp served both the
90 s timeout and the busy time, and three events moved it past the last upload:

| Event | Reproduction |
|---|---|
| A stall of the owner of over 0.3 s was added to it | A 0.5 s `SIGSTOP` of a real server gives the same 409. This is the likely cause |
| A server that had held no role set it to the start of its epoch | A restart of both holders |
| A node's late repetition of a saved request counted as an upload | Two requests with one ID |

## Options

| Option | Result |
|---|---|
| Count from the last upload alone | After a pause or a takeover, a competitor can replace a broadcast whose upload is still in a socket buffer |
| 503 while that is possible | Correct, but a publisher waits for a whole `Retry-After` after a stall of 0.3 s |
| **409 only after an upload that arrived; otherwise the competitor waits until the answer is definite** | 201 after at most the length of the stall, or 409 as soon as the current broadcast uploads. A wait of over 4 s gets 503 |
