# Spill by forecast capacity

## Problem

In `event-europe`, Europe fills after 30 s, and then 35,000 viewers a second overflow. Spilled joins were 400 ms above their floor at p99, with two
redirects, and background joins took 5.3 s at p99.9. There were two causes:

- `SmallStreamReserve` applied only to lookups. Since joins enter at servers, and a server that has the stream admits without one, the raid took every slot.
  A small stream's viewer then went from one full server to the next.
- Twelve or more directory nodes spent the same summary, each as if only its own region did. A summary is up to 0.5 s old, and a viewer needs 0.4 s more to appear
  in one, so a neighbor that had just filled still got 30,000 viewers.

Figures are simulated with seed 1 unless they say otherwise, and times are in milliseconds.
