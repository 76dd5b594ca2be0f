# Weighted random routing against slot credits

## Problem

Three directory nodes spend the same free slots, from reports that are up to 200 ms old. Either they may
overbook and the server redirects the excess, or each gets its own share of the slots.

## Options

- **Weighted random.** A node draws by reported free capacity minus its own unreported redirects. Each redirect
  counts at the stream's measured admissions per redirect, which is about 3 in a raid and about 0 for lookups
  that nobody follows.
- **Slot credits** (`Settings.SlotCredits`). Each report leases a third of the server's free slots to each node
  until the next report. A redirect spends one credit, and a node without credits does not use the server. The
  lease is derived from the report, so it needs no extra message.

Simulated, in ms; seed 1 unless three are given:

| Workload, scale | Figure | Weighted random | Credits |
|---|---|---|---|
| `raid-regional-click`, 1 | Raid p99 | 282 / 276 / 277 | 282 / 276 / 277 |
| `raid-spill`, 1 | Spilled p99 above the floor | 6 | 6 |
| `overload`, 0.25 | Redirects per join at p99 | 2 | 1 |
| `overload`, 0.25 | Viewers moved | 711 | 5,220 |
| `hot-key`, 1 | Raid p99 of the worst second | 294 | 283 |
| `hot-key`, 0.02 | Raid p99 of the worst second | 272 | 328 |
| `hot-key`, 0.005 | Spilled joins; their p99 above the floor | 67; 87 | 209; 678 |

The lookup rate of `hot-key` does not scale, so the small scales stand for a flood that is large relative to
the region's free capacity.

## Decision

Weighted random. The two tie wherever capacity is ample: a raid of 32,000 joins a second puts 45 viewers on a
server between reports, and the server has about 1,300 free slots. Credits save one redirect in overload, where
the viewer has already waited seconds for a slot. They lose when lookups are not followed, because anybody can
spend the credits of real viewers and push those to another region.

The default borrows the useful half: a server that has refused a viewer in the last 5 s, or reports under 5%
free, is not redirected to beyond its estimated free slots.
