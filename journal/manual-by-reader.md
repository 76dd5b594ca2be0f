# Which facts stand in the manual

## Problem

The manual had 290,274 bytes, and its limit is 200,000. Without the performance page and the known issues it had 250 KB.
Its sentences were already dense, so shorter wording would have made it worse. Many facts stood up to four times: in a task page, a design page, a reference
and a package comment. The Go client's page repeated `go doc`, and two pages repeated `--help`.

## Options

| Option | Estimate | Verdict |
|---|---|---|
| Move the lab's and the design pages beside the code | 56 KB | No. It removes no repetition, and is too little |
| Drop the generated references | 16 KB | No. Operators look up settings and metrics there |
| Give each fact one home, chosen by its reader | 78 KB, measured | Chosen |

## Decision

A fact stands in the manual if a user can act on it, or if a promise refers to it: the token's credit, a late repair, the lease group.
Waits, thresholds and the handling of irregular input stand in the comment of the package that implements them, and the page links there.
The wording of the promises, of the fault model and of the HTTP API was left as it was, because checkers and clients are written from it.

Eleven design pages became four, since each of the small ones summarized one package comment. OBS and SRT share the RTMP page, and recordings that of clips.

## Costs and wrong guesses

- About 18 KB moved to package comments instead of disappearing. The release archive has no source, so those links lead nowhere in it.
- The first draft cut the numbers of the credit and of a late repair. That made promise 5 less exact, so they are back.
- It also said that every listed player survives a move and a failover. Shaka Player and video.js are tested only for a crash.
