# Every large writer of a server's link is under its budget

An independent, model-run test of the core found three ways to drop admitted viewers without a fault. The release 03ac1ae5 has all of them.
The figures are measured on three servers of 50 Mbit/s, shaped to 54, with viewers of 1 Mbit/s. Each result after the fix is one run.

| Trigger | Cause | Viewers affected before | After | Longest lag after |
|---|---|---|---|---|
| 48 connections to each server download hls.js | Scripts bypassed the egress scheduler | 120 of 120 | 0. Of 722 downloads, 16 got no complete response | 2.4 s |
| One key repeats an upload of 4 MB that gets 429 | It was forwarded at the priority of a save | 99 to 100 of 120 | 0 | 4.4 s |
| Nine broadcasts of 6 Mbit/s start on full servers | A start was refused only for CPU time | 121 to 129 of 132 | 0. All starts are refused | 1.9 s |
| Three start on the only full server | | Not run | 0 of 44. All starts are accepted | 3.3 s |

## The writers

| Writer | Scheduler | Admission |
|---|---|---|
| Saves, and copies to replicas | Never wait | Declared bitrate. **A start must now fit** |
| Forwarded uploads that are saved | Never wait | **Now the bitrate of the latest one** |
| Forwarded uploads that get a 4xx or are repeats | **Now as window fetches**, beyond 15 s of the bitrate and then a quarter of it | As window fetches |
| Segments and parts for viewers | First, live or catch-up | Slots |
| Window fetches, clip segments, repair | Background share | Measured or required rate |
| Watch page, scripts, listings, clip playlists | **Now as window fetches** | None, so that page loads move and refuse no viewer |
| Uploads relayed in a partition, and reads for a replica | Never wait | None |
| Live playlists, initialization sections up to 64 KiB, errors, heartbeats, proofs, `/metrics` | None | The 3% that are never reserved |

## Decisions

- **A start is refused only if the viewers that it displaces cannot move.** The server asks the directory whether they fit elsewhere. A refusal by the server's own budget alone would fail a broadcaster that knows one
  server while others are idle. Another owner [does not help](bug-first-files-split-between-servers.md#the-first-version-dropped-viewers), because forwarding costs the same link. A server without viewers refuses nothing.
- **That lookup is a new viewer's.** The first version asked as for a planned move, which finds only the region's existing replicas. An independent, model-run test then had 10 of 10 uploads refused beside an idle region,
  and beside five idle servers. A displaced viewer's lookup finds those, but may use the reserve: nine simultaneous starts then disrupted 124 of 132 viewers, against none now.
- **It is one query without effects.** Up to 32 real lookups came first, and each charged a server as a redirect does. An independent, model-run test found that the retries of refused starts then refused joins.
  With three waiting ffmpeg runs and four free slots, 50 of 50 joins were refused, and none with the query (one run each). The directory sums the free capacity for whole viewers of the highest bitrate among those that would move.
- **An undeclared bitrate counts as that of the first upload.** It counted as `max-bitrate-mbps`, as in the record, so a full cluster refused a start of 100 kbit/s. That now gets 201, and no viewer of 84 was affected (one run).
  For concurrent starts it counts as the maximum, as its record will. At first it did not, and an independent, model-run test disrupted 87 and 86 of 132 viewers with nine simultaneous starts that rose to 5 Mbit/s.
  Now three start, and no viewer is affected (`TestUndeclaredStartCountsAsTheMaximumForAConcurrentStart`).
  A broadcast whose later segments are far larger can drop viewers, as can one that raises its declaration.
- **A forwarder judges a sender by the owner's answers.** A second copy of the owner's rate limit would miss repeats and 409s, and could refuse a valid backlog. Uploads in flight do not count, because
  concurrent renditions on a small link would lose their priority. An idle link refuses nothing.
- **Forwarded uploads reserve a bitrate, and not an average of their bytes.** With the average, which came first, a backlog would have reserved a multiple for 20 s. A [delegated run](bug-first-files-split-between-servers.md) reserves its declaration.
  `TestFullServerRepairsInTimeAndKeepsItsViewers` failed once in 17 runs with it, on overloaded cores, and in none of 16 without this change. That failure was not traced. The table above was measured with the average.
- **`/metrics` is not paced.** It would wait or fail exactly during an overload. A flood of scrapes can probably take a small link; that was not run.

## Cost

On an idle server the page and its scripts wait for nothing. On a full one they wait up to 10 s, and listings up to a hold, and then get 503.
Measured once on a full server of 50 Mbit/s: at four loads a second, the watch page took up to 20 s instead of 1.1 s.
A start on a server with viewers visits its streams once, and asks the directory only if it does not fit.

## What remains

An ingress opens a broadcast before it knows the bitrate, so that start still counts as `max-bitrate-mbps` (`TestOpeningFitsOnAFullLink`).
A check at its first upload instead was not built: it would refuse an encoder that has been accepted, and could no longer choose another owner.

By the code, and not run: a stream that still has holders starts its next broadcast without the check, and so does a failover.

Simultaneous starts at several servers count on the same room (`TestStartsAtTwoServersShareNoRoom`). In an independent, model-run test, 15 starts of 6 Mbit/s beside 16 free slots disrupted 80 to 127 of 248 viewers, and none if 0.7 s apart.
Charging a positive answer was not tried: a start that then finds no delegate would charge with each retry, and refuse joins again.

Tests: `TestDocumentsGetOnlyTheLinkTimeThatViewersLeave`, `TestIdleServerSendsThePageAndItsScriptsWithoutDelay`, `TestUploadsThatAreNotSavedLoseTheirPriorityAtTheForwardingServer`,
`TestSavedUploadsKeepTheirPriorityAndAreReservedAtTheForwardingServer`, `TestOnlyAStartIsRefusedForTheLink`, `TestSavesFitOnlyIfNoViewerIsDropped`,
`TestQueryForRoomCountsAllOtherServersAndChargesNone`.
