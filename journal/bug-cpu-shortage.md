# A server that lacks CPU time delivers late

**Found by** the project's own fault runs, which documented it instead of fixing it. **Open; one attempt failed.**

## How it shows

- A saturated server sends a late body, or nothing, where it should redirect or refuse.
- After a restart of the whole cluster at 70% of its CPU time, most viewers return later than 10 s. From 80% it stays overloaded.
- Behind a deep packet queue, deliveries stop. A large region's cut made viewers late at full scale.

[`mass-resume.md`](mass-resume.md), [`packet-shortage.md`](packet-shortage.md) and [`scale-runs.md`](scale-runs.md) have the runs.

## Cause

Deliveries and the ends of holds wait for an idle processor without a limit. A saturated server gives each body 5 s from its start, sheds no viewer, and admits
every displaced one. All returning viewers need a TLS handshake at once, and handshakes get only spare CPU time.

## Attempt: refuse instead of sending late

A saturated server answered 503 if the viewer's next segment was over 5 s old, kept the slot, and ended every later body 6 s after its save.
`faults/restart-all.yaml` ran at scale 0.0028 with all nodes on one core, alternately, on a machine that others used. The lab marks all four runs as invalid, because that
core could not admit the initial viewers in the warm-up of 30 s. They show a lasting overload, not the promised load.

| Unexcused violations | Unchanged | With the change |
|---|---|---|
| `freshness/late` | 795; 833 | 555; 1,234 |
| `order/skipped` | 4,679; 5,072 | 2,544; 2,915 |
| `overload/dropped` | 7; 7 | 2,934; 2,412 |
| All | 6,905; 6,463 | 8,282; 7,175 |

Skips became drops, and no fewer deliveries were late. The refusal waits for the same idle processor as the body, and costs about as much. The change was not kept.
Not tried: refusing without that wait, and admitting returning viewers more slowly.

## Tests

`TestServerWithoutIdleProcessorAnswersEachViewerInTime` and `TestSaturatedServerGivesNoBodyADeadlineBeyondTheFreshnessBound` are expected failures.
The restart and the packet queue need real saturation, and have no test that is free of luck. These commands show them:

```sh
scripts/run-on-few-cores.sh bin/bitlark-lab 0-1 2-7 workloads/faults/restart-all.yaml --scale 0.0046
DEEP_QUEUE=1 scripts/packet-shortage.sh
```
