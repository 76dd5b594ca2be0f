# Regressions at becdeae6 (open)

**Found by** three independent, model-run tests of the latest fixes, on real processes. None has a test yet. "Tried" means in a scratch build.

| Commit | How it shows | Cause | Proposed fix |
|---|---|---|---|
| 9f8ad915 | 3,200 broadcasts on six servers that share one core had 10,226 and 9,061 late saves, against 4,754 and 413 at 29b35bf1. Most runs were invalid | By reading, `computeStartRate` takes the other servers' share of the core for spare time | Use `cautiousStartRate` if the share was low at the last overload. Tried: 2,927 |
