# Announced raids

**Problem.** A site knows of a raid seconds ahead, and could not say so. The first copy into each region was on the path of the switch,
and an HLS viewer that loaded another channel held two slots. 9f5733a added the announcement and the HLS switch.

## Decisions

- **The announcement is in etcd.** A message to the audience's servers misses one that restarts or gains viewers later, and needs retries and an
  order with cancellations. A field in the source's proofs needs state that survives a failover. Neither was built. The price is two watch events
  on every server for each raid, and 503 without etcd.
- **A raid applies to viewers that entered before its switch.** That one rule leaves later joins alone, permits chains and ends cycles.
- **Each slot's hold ends once.** The first rule ended only holds that had begun before the switch. A viewer that was receiving a body then
  would have learned of the raid a whole hold later. Ending every hold would make a client that ignores raids spin.
- **A prefetched replica ignores drains.** The planner counts replicas that wait for their audience as a surplus. In one measured countdown of 52 s on
  10 servers, it moved the target's own 60 viewers from 10 servers onto 2. With the rule they stayed on all 10. The stream's status can still show
  such a replica as draining.

## Measurements

`bitlark-lab run workloads/raid-announced.yaml --scale 0.002 --seed N --hls-share 0|1`, with TLS, on one virtual machine of 8 cores: 3 servers,
6,000 viewers, 796 switches. After is fb57063. Before is the parent of 9f5733a, run once, so the difference includes the warm gateways of 6cc2b8a.

| Viewers | Version | p50, ms | p99, ms | Rise in slots |
|---|---|---|---|---|
| Native | Before, seed 1 | 230 | 458 | 0 |
| | After, seeds 1 to 3 | 232, 222, 224 | 350, 232, 265 | 0, 38, 29 |
| HLS | Before, seed 1 | 188 | 474 | 854 |
| | After, seeds 1 to 3 | 185, 188, 187 | 269, 279, 330 | 144, 81, 41 |

No run after the change violated a promise. About 100 of the remaining HLS slots are expected from background viewers that leave silently.
**The target of 250 ms is met in one run of six:**

- The lab switches each viewer at its own scheduled time, which cancels its open request and costs a new connection. Its native floor is therefore the
  221 ms of a join. A viewer that follows the headers keeps its connection; [raid-tails.md](raid-tails.md) times that case.
- An HLS viewer that is interrupted pays the same handshake and two playlists, about 265 ms. More than 1% are. An entry that returns the media playlist
  at once would save one round trip, and lose content steering. It was not tried.
- In the three runs with 265 to 402 moves, the slowest switches had the round trips of another region. Those viewers had probably spilled during the warm-up.

At `--scale 0.005` that machine collapsed in an 18 s warm-up, before the raid. On 8 cores of a busy host that scale gave a p99 of 299, 384, 401 and 503 ms
for native viewers (293 before), and 279, 341 and 441 ms for HLS, at commits from 9f5733a to fb57063. Native background joins had a p99 above 300 ms there too,
so these runs show no gain in time. With 1,990 HLS switches, the slots rose by about 320, most of it before the raid.

## Spreading the switch

An audience that switches at one instant [queues for its servers' links](raid-tails.md). Three changes followed. All figures are measured over TLS at `--scale 0.002`
on 4 cores, with the workload cut to 17 s.

| Change | p99 before, ms | After | Runs |
|---|---|---|---|
| `spread_seconds` of 1.23 s, which has the workload's peak rate | 317, 337, 354 | 442, 172, 224 | Seeds 1 to 3, alternating, at dcd598f |
| A queued segment of the source leaves 0.4 s before the viewer's switch | 434, 421, 418 | 179, 179, 176 | Seed 1, alternating |
| HLS: stop loading 300 ms early, and read the playlist once more | Not measured at this scale | 229, 224 | Seed 1 |

- **The first row is not like for like.** A join counts from the end of the viewer's own countdown, so it shows the interruption. The last viewer arrives about 1 s later than without a spread.
- **The spread is 0 by default,** because the API says that viewers switch after the delay. A spread that each server derives from its audience would change during the countdown; it was not built.
- **Seed 1** has a source segment inside the spread. The server held a segment only if the backlog at that instant would delay the switch. Other transfers probably overtook it afterwards, as they do in the unit test.
- **The HLS gain is the watch page's.** Its reconnection moves into the 300 ms in which the source still plays from its buffer. The lab's history took the canceled request for a drop (79 in the
  first run), so it does not record that one playlist read.
- **Slots.** With HLS they rose from 6,015 to 6,105, but had reached 6,099 when the switches began. That is the lease of background viewers who leave silently.

At `--scale 0.02`, seeds 1 to 3, p99 in ms. The last two rows alternated on one 32-core machine. Seed 1 of the second row lost 150 s of CPU time to other tenants.

| Version | Go | HLS |
|---|---|---|
| dcd598f, on nine slower hosts | 762, 223, 224 | 471, 384, 459 |
| dcd598f | 434, 171, 209 | 295, 245, 228 |
| f057b67, with the queued segment's deadline | 175, 174, 176 | 238, 230, 233 |

Over the whole 17 s of the last row, slots rose by 0.4%, or by 1.5 to 1.6% with HLS.
