# Viewers were sent to a server that refused all playback

**Found by** an independent, model-run test of the [takedown recovery](bug-missed-takedown-after-etcd-loss.md), which had caused it.

**How it showed.** Three of six hosts were stopped, etcd was restored, and one server restarted. It awaited a majority, but its `/healthz` was 200, so a rolling restart went on.
In three runs, 10 to 26 of 48 admitted viewers and 15 to 27% of the joins got its 503.

**Cause.** Only the playback routes knew of the recovery.

**Fix.** Such a server has the state `recovering`, fails `/healthz`, and logs and shows a warning. It reports that it accepts no connections, and within 250 ms sets `certificate_unusable` in its registration, which every choice of a viewer's server already obeys.
An ordinary start has no pending recovery, so its first report offers its capacity.

**Result.** No request got that server's 503 in seven runs of the reproduction. Six ignored `/healthz` and stopped a second server, which left one for all viewers.
At 1,000 Mbit/s, all three runs had `no-capacity` refusals, and two of them refused admitted viewers, with 8 and 3 gaps. At 10,000 Mbit/s, three runs had none.
That was a mistake of the reproduction. It read the token from a header that does not exist, so each request of its "admitted" viewers was a new join, and took another slot.
With that mistake, four of four further runs had 18 to 48 such refusals just after the second server's SIGTERM. With the token of the `Link`, three runs had no refusal and no gap in 624 deliveries each.

**Cost.** A rolling restart pauses at such a server until more hosts start, the stopped ones are removed, or 315 s have passed since the restore.

**Test.** `TestOnlyRemainingHostServesItsWindowAfterALossOfEtcd`.

## Three more effects of the state

An independent, model-run test of this fix found them. Each of its reproductions passes now.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a cluster that had once been restored, a server 300 ms from etcd left the entry list for a second after each start, or for a whole etcd outage, and logged a false warning | The flag was also set while an ordinary start read etcd | Flag and warning need a detected loss of data | `TestOrdinaryStartOfADistantServerAfterARestoreIsNoRecovery` |
| `bitlark drain` drained the only serving server, and 12 of 12 joins got `no-capacity` | Recovering servers counted as in service | A replacement must accept clients. A drain is therefore also refused if the others have a `bad-certificate` | `TestDrainDoesNotCountAServerThatAcceptsNoClients` |
| The 503 renewed no token. By reading, neither did that of the privacy guard | The guards answer before the delivery service | Both renew it | `TestRefusalOfARecoveringServerRenewsTheToken`, `TestGuardRenewsTheTokenOnlyWithA503` |

## A sequential start never ended

**Found by** the reproduction of a private stream after a rollback of etcd. It starts one server at a time, and waits for each `/healthz`.
Once a server awaited every former server, the first one never became healthy, and the script never started the second.

**Fix.** A recovering server fails `/healthz` only while another live server accepts clients. A rolling restart still pauses before it stops those.

**Cost.** If all servers recover, `/healthz` does not show it. Their state and warning in `bitlark status` do.

**Test.** `TestRecoveringServerFailsItsHealthCheckOnlyWhileAnotherServes`. It takes over the check for 503 from `TestOnlyRemainingHostServesItsWindowAfterALossOfEtcd`, whose lone server now answers 200.

**Open.** In an independent, model-run test of this fix, `/healthz` passed for about 0.1 s while another server served, in 3 of 13 runs in which etcd returned empty during a restart.
A server without a lease does not count, because it looks like a stopped one. `TestRecoveringServerFailsItsHealthCheckWhileAServerWithoutALeaseServes` is an expected failure.
