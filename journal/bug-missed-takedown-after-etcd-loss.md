# A holder served a missed takedown after a loss of etcd's data

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A holder crashed, its stream was taken down, the other nodes stopped, and etcd lost its data. The holder started first, as one of three hosts, and answered 96 of 96 fetches with 200.
The same happened if it started after the restore, and to a stream that had become private.

**Cause.** Any contact with etcd confirmed a server's takedowns and private streams, also with an etcd that had lost them. The witnesses came from that etcd's roster, which had only the server itself.
After a restore, servers that started later did not pass their takedowns on.

**Fix.** A process that starts while etcd is fenced, while a restore awaits servers, or with a disk from before a restore, answers playback with 503 until it has merged the takedowns of a majority of the hosts, including its own.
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

## Open: only unreachable servers have the takedown

`TestTakedownThatOnlyUnreachableServersHaveOutlastsALossOfEtcd` is an expected failure with the first three cases. No fix was built for them.

| Case | What a fix needs |
|---|---|
| A majority of the hosts has missed the takedown | A wait for every former server |
| The cluster has one host | A count of servers instead of hosts. Servers of one host do not poll each other |
| A running server was cut off during the takedown, and next reaches the emptied etcd | A new recovery after each gap without a quorum. Servers that have only outlasted an etcd outage and the loss of half of the hosts would then stop too |
| By reading: a server with an empty disk starts on an empty, fenced etcd, knows no former host, and fetches from such a holder | The same guard for reads between servers |
