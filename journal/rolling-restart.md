# Restarting a fleet in batches

## Problem

The manual restarted one server at a time. At 20 to 100 s for a drain and a start, 1,200 servers take 7 to 34 hours.

## Options

| Option | Result |
|---|---|
| One region at a time | 14 batches, but every viewer of the region crosses the backbone twice, and the largest region is 13% of the fleet |
| Batches in which no stream has both holders | Each server shares streams with up to 100 partners, so that needs a coloring of a graph that each drain changes. It is also needless: a drain ends only when two servers *that are in service* store the window |
| **A tenth of each region at once, bounded by the load** | Chosen. Viewers stay in their region, and the data's safety remains the drain's alone |
| A controller in the directory nodes | It needs an elected leader and stored progress, and still cannot restart a process |

The command stores nothing. A server's status has the start of its process, so a time resumes a run.

A first draft counted servers that are down against their region's share. One dead server in a region of ten would
then have blocked that region for good. They now count only as missing capacity.

## Figures

- Virtual time, with a fake fleet of 1,200 servers at 65% load, drains of 90 s and restarts of 15 s: at most 11 batches of 120, so under 21 minutes.
  An hour allows 5 minutes for a batch. The 90 s are the default `drain-timeout`, not a measurement.
- Real processes: 6 servers in 2 batches of 3, each restarted with an empty disk, 8 streams and 24 viewers. No segment was
  skipped, the worst lag was 280 ms, and the slowest acknowledgement 133 ms.
- Not measured: a drain of 120 servers with full windows of 24 GB each.
