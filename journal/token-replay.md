# One token, one slot

## Problem

A token gives its holder the rank of a displaced viewer. Keying slots by viewer ID stops a replay from
taking a second slot on one server. Three ways to multiply it remain: many requests on one slot,
switching channel in a loop, and presenting the token to other servers. The choices below come from
reasoning and unit tests, not from lab runs.

## Many requests on one slot

| Option | Why not |
|---|---|
| One request at a time; a new one ends the old | Does nothing against a loop that repeats `after=n-1`, and an HLS player needs concurrent requests |
| Refuse a repeated segment | A client whose connection broke in mid-body has to repeat it |
| A byte bucket at the declared bitrate | It must admit the 15 s backlog that ingest allows, so it needs slack that a replay can use all the time |
| **Each new segment is free; repeats and switches cost credit** | Chosen |

Without credit the request is not refused. It waits for the next segment and gets a gap marker, which
is a valid answer. In `TestReplayedTokenDoesNotMultiplyBandwidth`, 50 concurrent replays for 20 s get at
most 15 segments where one viewer gets 11.

## Other servers

A table of viewers in the directory would put state on the join path. Instead the new server tells the
token's server, which drops its slot and remembers where it went. A third server's claim is passed on to
the second, so replays converge on one slot.

The last claim wins. If the first won, a viewer whose new server died before its first response would be
sent back to that dead server. The claim is sent only with a first successful response, so a server that
wakes from a pause with old requests and stale replicas evicts nobody.

If the token's server is down, no one arbitrates, and a replay can hold one slot on each server that it
reaches within the token's 30 s. [bug-token-holds-several-slots.md](bug-token-holds-several-slots.md) adds a second arbiter for that.

## Expiry and clocks

Expiry needs a wall clock, which can be stepped. A live slot is the authority: an expired token keeps its
slot, and loses only its rank elsewhere. This also lets a stock HLS player keep one URL for hours.

## Steps of the wall clock

In the independent check on separate machines, servers whose clocks had just been stepped by 7 minutes took tokens of 12 to 23 s for expired. An expired token still works
for its own slot, but a displaced viewer would have ranked as new there.

| Option | Result |
|---|---|
| Use only the wall time at the start plus monotonic time | Not built. A node that starts before its clock is corrected would stay wrong until its next restart |
| Agree on a time through heartbeats and summaries | Not built. It also covers a wrong clock at the start, but needs a field in three messages and a rule for partitions |
| **Keep both readings, and expire a token only by both** | Chosen. After a step, a former viewer can keep its rank for up to that step longer, at most 15 minutes. No promise forbids that |
