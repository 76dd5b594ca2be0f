# A client that got no video kept its slot, and blocked a drain

**Found by** an independent, model-run test of the operator's tools. `bitlark drain` stayed at "1 viewers and 0 streams left" until its timeout, and advised adding capacity. 03ac1ae5 has both cases.

| Client | Cause | Fix | Drain of 4 idle servers' one viewer |
|---|---|---|---|
| video.js or Chromium's player after a takedown, or a client that repeats a `Link` after its 410 | A 404 or 410 renewed the slot. A taken-down stream has no target for a move, and a 410 names no standby | A slot ends once consecutive 404s and 410s span 10 s, also without a drain. Any other result restarts that time | 9 to 11 s from 3 s after the end (scripts); 1 s from 15 s after it (both players) |
| An HLS client that follows no 301, or cannot reach the target | Only a request with a hop count was a return, so the limit of three returns never applied | In a drain, each move with a redirect and no arrival is a return. The fourth redirect releases the slot, and leaves a forward | About 47 s, of which 20 s are the wait for moved players |

Each figure is from single runs on real processes.

## Rejected designs, by reading

- **One timeout for a slot without video.** The viewers of a silent broadcaster have none either.
- **Renew only on a 200.** A client that ignores redirects gets one between two moves, and a refused viewer must keep its slot.
- **Do not renew on a 404.** A held reload extends the lease before its result is known.
- **A deadline from the first redirect.** It would drop a player whose target has failed while the other servers are full. A move counts only after a server has reserved a slot.
- **Count incomplete moves without a drain.** A player that cannot reach its own region would be forwarded there permanently.

**Cost.** A client that polls an offline stream with its token loses its priority when that token expires, as one that does not poll does. Each of its later requests is an admission.

**Tests.** `internal/delivery/blockeddrain_test.go`.

**What remains.** A later independent, model-run test repeated an HLS channel switch every 2 s with a scripted client that never reached the target. It got 34 consecutive 307s, and `bitlark drain` exited with 1 at its timeout of 70 s, in 3 of 3 runs. With a reachable target the drain took 2 s. No stock player was shown to do this.
By reading, `renewSlot` renews the old stream's slot at each redirect, and `OpenSession` returns before `completeMove`, so no move counts as a return. No fix was tried. `TestRepeatedSwitchCannotBlockADrain` is the expected failure.
