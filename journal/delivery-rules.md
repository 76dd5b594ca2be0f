# Delivery in six rules

## Problem

Commit 1924d69 inferred a viewer's link from the time between its requests, and each wrong guess had gained a rule. Measured there:

| Case | Result |
|---|---|
| A fast viewer waits 5.5 s after its first segment | 503 `slow-link` on an idle cluster |
| Links of 0.15 to 0.3 times the bitrate | Up to 14 s past a save without video, a refusal or a real redirect |
| One viewer at 0.95 times the bitrate, and a publisher that stalls | [Every viewer 58 s behind](prompt-saves.md) |

The package had 60 numeric constants, 54 of them independent, and every delivery took one global lock several times.
With `selection` and `timeouts` it now has 31, of which 11 are independent.

## What was removed

1924d69 has each of these.

| Mechanism | Why it lost |
|---|---|
| Delivery queries, overload reports, the flush | They existed to delay saves |
| Samples from request times, their four kinds, bounds from a token's age, ambiguous links | A pause and a slow link look the same. The kernel's busy time (`tcpi_busy_time`) excludes pauses and the server's own queueing |
| `remeasure` and the redirect to the same server | It met the predicate and brought no segment sooner |
| Five deadlines in `Bitlark-Deadline`, `Bitlark-Wait`, three budgets | They served last-moment resumes, which the [corrected promises](corrected-promises.md) give up |
| Tokens that outlast a slow first body | A first body now ends after 5 s |
| Early skips, and the resume's backlog limit | The egress backlog is now one term of "in time" |
| The expiry of a slow estimate | A refusal discards the estimate |
| Up to 16 backfill fetches for a request | Only the successor can be sent, so only it is fetched |
| Polling for a proof every 50 ms | The replica already signals a proof that follows an outdated one |

## Where the rules needed more

- **"If even the newest is not in time, refuse" drops a fast viewer** that pauses while the broadcast stalls or ends. A link that may be adequate gets the
  newest with a later deadline. The first version also let that body wait until the later deadline, which could have made it late.
- **Time for the newest, counted to its 5 s, skips owed segments.** Three segments saved at once take 5.5 s at 1.1 times the bitrate, yet the second is owed. It now counts
  to 6 s, and only on an adequate link.
- **Refusing a link of half the bitrate whenever the newest is over 1 s old** would refuse it every few segments. It waits for the next one until its marker is due.
- **A reset does not reach the next server.** A plain client goes to a directory node, which sends it to a server without a measurement, and so on without a refusal.
  Asking the previous server would delay every resume after a pause. Instead the resetting server tells its region. A viewer without a token is known only by
  address and stream, so one other viewer behind that address may be refused once. A tokenless viewer on loopback, or one that rejoins in another region, still
  gets a second body: no server can identify it.
- **The client cannot always measure.** At 40 kbit/s a TLS record takes 3.3 s, so a body yields at most one read. The black-box check found segments 9 and 11 s late.
  The kernel now measures whenever the report is empty.
- **A marker waited for spare capacity with its body**, 6.0 to 7.1 s after the save in 15 of 282,000 exchanges. It now has the skipped segment's deadline.
- **The whole egress backlog, added to a slow transfer,** skipped segments that would have arrived at 3.7 to 4.0 s. The queue is ordered by latest start, so the larger of the two counts.
- **An estimate from the previous server says nothing about slow start on a distant path.** Redirected viewers got a successor with 0.5 s left, and were reset. A new server now allows 1 s.
- **A paused server announced its overdue resets when it woke,** and viewers that had long resumed were refused. A server that has the viewer's slot now ignores the notice.

## Evidence

All measured, one run each unless stated.

| Check | Result |
|---|---|
| `TestViewersOnShapedLinksMeetEveryDeadline -schedules 200`: 11 links, 3 kinds of client, stalls of up to 15 s, virtual time | No violation |
| Black-box check on `tbf` links with slow, very slow, visiting, pausing, stalled and lying viewers, and a 12 s stall | No violation. Longest lag from the encoder 12.10 s, against 12.04 s on a control stream |
| A full cluster of 6 servers and 6,300 viewers loses a server for 25 s | Its 1,141 viewers wait 30.7 s at most. 1924d69 made some wait 74 s in such a test |
| `raid-click --scale 0.005 --hls-share 1` | Raid join p50 267 ms, of which the two playlists are 48. The p99 of 1,509 ms is viewers that spill from a full region |

## Open

On a 20 Mbit/s server a body has several grants, and with a backlog they can stretch it to 3 s. The client then reports the server's rate as its link's,
and skips a segment that was owed. The black-box check saw that twice in 282,000 exchanges.
