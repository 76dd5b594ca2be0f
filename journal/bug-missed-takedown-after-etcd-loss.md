# A holder served a missed takedown after a loss of etcd's data

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A holder crashed, its stream was taken down, the other nodes stopped, and etcd lost its data. The holder started first, as one of three hosts, and answered 96 of 96 fetches with 200.
The same happened if it started after the restore, and to a stream that had become private.

**Cause.** Any contact with etcd confirmed a server's takedowns and private streams, also with an etcd that had lost them. The witnesses came from that etcd's roster, which had only the server itself.
After a restore, servers that started later did not pass their takedowns on.

**First fix.** A process that starts while etcd is fenced, while a restore awaits servers, or with a disk from before a restore, answers playback with 503 until it has merged the takedowns of a majority of the hosts, including its own.
It polls only registered servers, whose registrations bring the private streams. The hosts are those of the roster and of `retained-history.json`, and only the live ones once the restore awaits no server.
The result outlasts the restart of the services after a restore, so a running server needs no majority. The reproduction now gets 503, and 410 once another host runs.

| Option, compared by reasoning | Why it lost |
|---|---|
| A fenced etcd confirms nothing | Running servers without a quorum would stop, although no takedown is possible during a fence |
| The witnesses' quorum, which includes all hosts but one | One of two hosts would be its own quorum |
| Wait for every former server | One dead host would stop all playback until the restore and its removal |

**Cost.** If half of the hosts stay down, a server that starts after the loss serves no viewer until the restore has been made and they are removed, or until 315 s after it. Its window can expire meanwhile.
Each start in a restored cluster needs one more read of etcd. No format or protocol has changed.

**Tests.** `TestHolderThatMissedARestrictionServesNoSegmentAfterALossOfEtcd`, whose four cases failed before, `TestOnlyRemainingHostServesItsWindowAfterALossOfEtcd`, and those of `internal/admin/takedownrecovery_test.go`.

## A majority was not sufficient

**How it showed.** A takedown is confirmed once one server has it on disk. Two of three hosts that had missed it were a majority, so was any server of a cluster with one host, and new, empty servers could complete one.

**Fix.** The option that had lost by reasoning was built: a starting server awaits every former server. Its cost had been overrated, because after a restore the streams that have no current record already wait for the same servers.

| State at the start | The server waits until |
|---|---|
| Fence | Each server of the roster and of its `retained-history.json` has answered |
| Fence, with a position and no list on disk, as 074a7c2 leaves it | The restore |
| After the restore | The restore awaits no server, and each live one has answered |

A server with an empty disk knows no former server in a fence. A recovering holder therefore refuses other servers' reads of its segments from before the loss.

**Failed attempt.** Such an empty server first waited for the restore too. `TestEtcdLosesDataWhileTheClusterRuns`, `TestEtcdLosesDataWhileTheClusterIsStopped` and `TestNewServerKeepsAStreamPrivateAfterEtcdLosesItsDeclaringNode` then got 503 for 45 s where a window is promised.

**Cost.** One stopped server, instead of half of the hosts, now keeps each server that starts after the loss out of playback: until it starts, until its removal after the restore, or for 315 s after the restore. Windows can expire meanwhile.
After a restore, playback at such servers also waits for the write-back of all of them. No format or protocol has changed.

**Tests.** `TestTakedownThatOneStoppedServerHasOutlastsALossOfEtcd` and `TestTakedownRecoveryNeedsEveryServer`. The latter, and `TestHolderThatMissedARestrictionServesNoSegmentAfterALossOfEtcd`, had required playback with a majority, which is the bug. They now bring all servers back before they require it.

## Open: only unreachable servers have the takedown

`TestTakedownThatOnlyUnreachableServersHaveOutlastsALossOfEtcd` is an expected failure with two cases.

**A running server was cut off, and next reaches the emptied etcd.** An attempt restarted the recovery when a server found etcd's history lost after 6 s without etcd, and had no quorum.
It ran on real processes, once for each cell: a holder was paused, all other nodes were killed, etcd was emptied, and the holder resumed and got ten fetches.

| During the pause | Product | Attempt |
|---|---|---|
| The stream was taken down | 200, which is wrong | 503 |
| Nothing was taken down | 200 | 503, although a running holder is promised to keep serving |

The holder has the same disk and receives the same messages in both rows, so no rule can answer them differently. `TestOnlyRemainingHostServesItsWindowAfterALossOfEtcd` requires the 200 of a holder that outlasts etcd and all other hosts, and the attempt was dropped.
A takedown that waited for every server would avoid the conflict, but one dead host would then block every takedown.

**The restore awaits none of the servers that have it,** because they were removed or 315 s have passed. No reachable disk then has the takedown, and no server can tell that from a cluster without one.
The only safe answer is 503 for every stream until those servers return, which a destroyed one never does.
