# A server that lacks CPU time delivers late

**Found by** the project's own fault runs, which documented it instead of fixing it. **Open; no fix has been tried.**

## How it shows

- A saturated server sends a late body, or nothing, where it should redirect or refuse.
- After a restart of the whole cluster at 70% of its CPU time, most viewers return later than 10 s. From 80% it stays overloaded.
- Behind a deep packet queue, deliveries stop. A large region's cut made viewers late at full scale.

[`mass-resume.md`](mass-resume.md), [`packet-shortage.md`](packet-shortage.md) and [`scale-runs.md`](scale-runs.md) have the runs.

## Cause

Deliveries and the ends of holds wait for an idle processor without a limit. A saturated server gives each body 5 s from its start, sheds no viewer, and admits
every displaced one. All returning viewers need a TLS handshake at once, and handshakes get only spare CPU time.

## Tests

`TestServerWithoutIdleProcessorAnswersEachViewerInTime` and `TestSaturatedServerGivesNoBodyADeadlineBeyondTheFreshnessBound` are expected failures.
The restart and the packet queue need real saturation, and have no test that is free of luck. These commands show them:

```sh
scripts/run-on-few-cores.sh bin/bitlark-lab 0-1 2-7 workloads/faults/restart-all.yaml --scale 0.0046
DEEP_QUEUE=1 scripts/packet-shortage.sh
```
