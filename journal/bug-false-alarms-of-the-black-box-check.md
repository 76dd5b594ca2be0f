# The black-box check reported three kinds of false violation

**Found by** [an independent, model-run test](independent-check-of-0.8.0.md#results), whose 19 violations made five of six runs exit with 1.
Its records were not available. Another model reproduced each kind on a5c38dce, and judged it by the promises. The product was right each time, and is unchanged.

## A jump after an earlier restart of etcd

**Symptom.** Seed 9101 gave 4 `order/skipped`. etcd returned at 91 s, number 47 was saved at 96.9 s, and the next broadcast began at 98 s with the time of that cold start as its number.

**Verdict.** Promise 3 requires a+1 only if it is owed, and a number that was never saved is not. The jump is [documented](../docs/design/ingest.md#when-etcd-loses-data), and had its marker.
The check is stricter than the promise, because it also reports a jump without a cause. It knew only an outage between the two saves as a cause.

**Fix.** `isColdStartJump` excuses a gap without a saved segment, before a broadcast's first segment. Its number, read as Unix microseconds, must lie in an earlier fault of etcd or its 10 s of recovery, and the previous number before that fault.
So one cold start excuses one jump of a stream. A record does not tell a pause of etcd from a restart, and an external etcd's election counts as a cold start, so a pause qualifies too.
The jump of a reservation's renewal is still reported. It follows after hours, which no run lasts.

**Test.** `TestOnlyTheJumpOfANewBroadcastAfterAColdStartIsExcused`.

## The 428 that names a version

**Symptom.** Seeds 9104, 9105 and 9106 gave 2, 1 and 2 `access/call-unconfirmed` with the status 428.

**Verdict.** The load sends `{"private": false}` without `Bitlark-If-Version`, and repeats it with the version of the [documented 428](../docs/reference/api.md#repeat-an-admin-call). The check counted the first attempt.

**Fix.** `isVersionLookup` accepts 428 `version-required` on that route, unless the stream's previous call had a 428 too. The repetition must still be confirmed.

**Test.** Five cases of `TestEachCheckOfAccessFindsItsViolation`.

## A repeated join at the start of a broadcast

**Symptom.** The seeds did not repeat this race. A load with 100 viewers on 0.3 times the bitrate, all of the stream that restarts, gave 3 `freshness/late` and 1 `freshness/stale-response` in 130 s without a fault.
One viewer's first body, number 31, was reset, and it was refused at 65.3 s. It joined again at 69.3 s, between a new broadcast's first upload and its save, and got 204. Number 35 was reset too, and refused 2.3 s after its save.

**Verdict.** A refusal ends the time in which a viewer is served. The new request had no `after`, so it was a join, which is owed the newest segment and nothing of an earlier broadcast.
The check kept the position 31, charged the age of number 32, and did not count number 35 as a first body.

**Fix.** At such a 204, `trackRejoin` advances the position to the previous broadcast's last number, if an upload of the next one has begun. The viewer is served from then on, and its next body is a first body.
Resetting the position at each refusal would be simpler, but the check ignores a 204 at position 0, so it would no longer report a repeated join that gets only 204s.

An independent review planted 16 s of stale 204s behind a refused upload of the next broadcast, which this fix at first accepted. The previous broadcast's last number must now be available at the 204.

**Test.** `TestRejoinAtTheStartOfABroadcastIsOwedOnlyThatBroadcast`.

## Runs

A first attempt ran five clusters and unit tests on four cores. The recorder's timers were 1 to 3.4 s late, and seeds 9103, 9104 and 9106 had 1,524 to 2,319 violations each, which say nothing about the product on idle cores.
On those three records, the corrections remove 8 jumps and 4 calls, and no other violation. They remove all violations of seeds 9101 and 9105, and of the load with slow viewers.

The six plans were then run once each, two at a time beside smaller runs. The timers were at most 33 ms late, and 205 ms for seed 9105. Both versions of the checker judged each record.

| Seed | 9101 | 9102 | 9103 | 9104 | 9105 | 9106 |
|---|---|---|---|---|---|---|
| Violations before | 4 | 0 | 10 | 6 | 1 | 1 |
| Violations now | 0 | 0 | 0 | 3 | 0 | 0 |

One of those three was [a bug of the product](bug-resume-in-a-first-body.md). After its fix, two further runs of seed 9104 had no violation.

## Two drops that remain

The other two are `overload/dropped`. The raided stream's owner and another server were killed in a raid. The backup took over with about 40 viewers, and had the window to copy.
After 9 and 14 s it refused one of its own viewers each, with `no-capacity`. They were served elsewhere 7 and 2 s later.
Promise 5 permits that for a late repair. In each of the two further runs, one server's `bitlark_delivery_evicted_slots_total` rose by 3 or 4 after that fault, without a refusal that the check reported.
The first run's metrics were not recorded, so its cause is not proved. The check still reports such a drop, because an excuse without that evidence would hide other drops after each failover.
