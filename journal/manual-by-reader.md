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

## A model-run trial of the shortened manual

A model followed the manual as a new operator, and read no source before it had published, restored and drained. The three hosts were network and mount namespaces on one machine.
systemd did not run there, so a shell loop ran each unit's `ExecStart` as its `User`, and the units' sandbox settings stayed untested.

These worked at the first try: the README's commands and the raid; OBS 29.0.2 under Xvfb over RTMP and SRT, played by ffmpeg over HLS; installation, HTTPS and RTMPS; a private stream, a takedown, a clip, the event feed and a drain.
So did two restores after the loss of two of three etcd disks, with a server down: one set all data aside and started that server, and the other replaced a member and removed the server.
After the first, all 51 acknowledged segments of a running stream were listed, and keys, privacy and a takedown held. An early segment kept its SHA-256 through both.

| What failed or needed a guess | Change |
|---|---|
| The check of step 3, run straight after `bitlark etcd init`, got 503 and an empty key. `bitlark watch --wait` then never returned | The check waits for `/healthz`, and the watch has a timeout. It passed on a second installation |
| The ingress's `curl` ran before the listener was open | It retries |
| The priority listener's example gave both roles of a host port 8443, and the server exited | It names 8444 for the server |
| Numbers had 16 digits after a restart of all hosts, where the page shows `segment 1` | The page says so |
| `ingress-urls` and `playback-secret-file` need a restart, and no page said how to create that secret | Both are stated |
| A "healthy" etcd member was undefined, and one with empty data is healthy | Step 1 of the restore defines it |
| `--check` warns of the congestion window, a namespace refuses `rmem_max`, and the ingress's user must read its TLS files | One sentence each |

The Home and End keys, the fields `links` and `loss`, a drain during a restore and the conditions of `bitlark remove` are back, because users act on them.

`test/deployment/run.sh` had hidden the first failure, because it waited for the nodes itself. It now runs the check straight after `init`.
