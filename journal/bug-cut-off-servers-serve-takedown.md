# Servers that were cut off together kept serving a stream after its takedown

**Found by** an independent, model-run record of requests, in which a holder served one segment 8.1 s after a takedown. A reproduction on separate processes, with packet filters, then showed it in every run.

**How it showed.** The owner's region was cut off, or its host with a server and a directory node. The takedown got 204 once the backup had confirmed it. 7 to 20 s later, and for about 0.5 s after the heal,
every window fetch and HLS segment on the other side still got 200. A stream that became private had the same gap.

**Cause.** A node without etcd served as long as any one other node answered it. Live delivery stopped, because it needs a freshness proof, but stored segments needed nothing. A server without etcd also learned of a takedown only
by one direct message or through a replica.

**Fix.** A server delivers stored segments only within 6 s of a confirmation by etcd, or by a [quorum](#a-small-region-disabled-the-witnesses) of its *witnesses*, which are hosts of other servers. After 3 s without etcd it
polls them twice a second, and merges their takedowns. The polls connect it to them, so it also gets their private streams. After a gap, etcd counts only once the takedowns have been listed again: a lease can be renewed before the watch resumes.
The reproduction now gets 503 during the cut and 410 after it, also if only etcd stays unreachable.

| Option, compared by reasoning | Why it lost |
|---|---|
| The takedown gets 503 until every server with the window has confirmed it | The segments would play all the same, and one dead host would fail the takedowns of its streams |
| A majority of all servers | Each server would poll hundreds, and a region's size would decide |
| The stream's voters | An ended broadcast and a former holder have none |
| The same rule for live requests and playlists | They would get 503 instead of their redirect to another region |

**Cost.** From 4 to 6 s after the cut, a server without etcd and a quorum answers 503 for the segments that it stores, after a wait of 0.9 s. So does every server in an etcd outage during which half of the hosts or of the regions fail, unless that is one host.
In an etcd outage each server polls up to 15 hosts of a small fleet, and 27 in 14 equal regions. After a gap of 6 s it lists the takedowns once. Neither was measured at scale.

**Tests.** Those of `internal/admin/takedownview_test.go`.

## A small region disabled the witnesses

**Found by** an independent, model-run test of the first fix. Its reproduction now gets 503.

**How it showed.** With three hosts in one region and one in another, any single host with a server and a directory node that was cut off kept serving a taken-down stream. So did four neighboring regions of nine.

**Cause.** The witnesses were up to seven hosts, the same number in each of the nearest regions, and half of them sufficed. The smallest region thus set the number for all, until a server's own host was half. Distant regions did not count.

**Fix.** Every region has witnesses, and hosts and regions are counted separately: the quorum is more than half of both, or all witnesses but one. Up to 16 hosts, each is a witness. Above that, a region's sample stands for all of its hosts.
The result is then still exact for cuts between regions and for single hosts. For a cut through the regions of a larger fleet it is an estimate, by which some servers of a large minority can have a quorum.

| Option, compared by reasoning | Why it lost |
|---|---|
| Only a majority of hosts | A region with most hosts would serve when it is cut off, which takes one fault |
| Equal weight for each region | Two regions of one host each would outvote one of a hundred |
| Half instead of a majority | One of two regions would serve when it loses every link, which takes one fault in the guide's layout |
| Gossip of the reachable hosts | Exact at any size, but each hop uses up part of the 6 s |

**Cost.** If one of two regions has etcd's majority, against the guide's advice, and fails with two or more hosts, the other answers 503 for stored segments until etcd is back. Two cases of `TestEtcdOutageWithAFurtherFailureStopsNoSegment`
had required one host of five, and two of six, to serve without etcd. They receive the same messages as a cut-off minority, so such cases now require 503.

**Tests.** `TestWitnessQuorumIsExactForEveryPartitionOfASmallFleet`, `TestWitnessQuorumOfALargeFleetIsExactForWholeRegionsAndSingleHosts`, and six cases of `TestServersThatAreCutOffTogetherDeliverNoSegmentAfterATakedown` that failed before.

## Drained and stopped servers did not count

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** One server of three hosts was drained, and then another host was cut off. On separate processes in network namespaces, that host answered 200 for all four streams 7 s after their takedowns. It now answers 503, and 410 after the heal.

**Cause.** The witnesses were only the hosts with a running server that was not draining. Each drain or failure shrank the total, until the server's own host was all of them but one.

**Fix.** Every host with a registered server counts, and is polled: a drained server answers, and so may one that has only lost its lease. The hosts that are down are sampled separately.
In a common sample they could be overrepresented, and end the quorum in a plain etcd outage.

| Option, compared by reasoning | Why it lost |
|---|---|
| Count only the drained servers that still run | The same happens after a crash or a SIGTERM |
| Keep the old total, but require two hosts | Two of five hosts, or one of three regions, would still serve |

**Cost.** If half of the hosts or of the regions are down and not removed, an etcd outage stops stored segments, unless that is one host. The same holds for an outage of a three-host cluster in which one host was down and another crashes.
A server cannot tell these from being cut off. Above 16 hosts, a server polls up to two more hosts in each region that has stopped ones.

**Tests.** `TestCutOffMinorityDeliversNoSegmentAfterOtherServersWereDrainedOrDown` and `TestWitnessQuorumOfALargeFleetCountsHostsThatAreDownExactly`, which failed before, and `TestEtcdOutageStopsNoSegmentWhileAQuorumOfDrainedOrLeaselessServersAnswers`.

## Open: a minority is the majority of a sample

`TestCutOffMinorityOfALargeFleetDeliversNoSegmentAfterATakedown` is an expected failure. These are the shares of a cut-off side's servers that had a quorum, simulated with 200 random sets of hosts each:

| Hosts | 10% cut off | 25% | 33% | 45% |
|---|---|---|---|---|
| 17 in one region | 0 | 0 | 0 | 0 |
| 40 in one region | 0 | 0.1% | 1.6% | 26% |
| 200 in one region | 0 | 1.3% | 6.7% | 33% |
| 1,204 in 14 regions | 0 | 0.2% | 3.0% | 29% |

With every host as a witness, the test's promise holds. That was not kept: at 1,200 hosts, each server would open 1,199 connections and send 2,400 polls a second in every etcd outage, and the cost to its viewers could not be measured on one machine.
Any sample of less than half of the hosts can lie within a minority. Gossip of the reachable hosts would be exact, and was not built.

## Open: a quorum is cut off together

Its servers miss a takedown or a new private stream on the other side (`TestMajorityThatIsCutOffDeliversNoSegmentAfterATakedown` and
`TestNodesThatAreCutOffTogetherServeNoStreamThatHasBecomePrivate`, expected failures). That needs etcd's quorum on a side with at most one host of servers, or with a minority both of the hosts and of the regions.

No rule on their side can prevent it. In one execution, etcd and one server are cut off from the rest, and accept the change. In another, etcd has stopped and that server has crashed. The rest receive the same messages in both.
A 503 in both breaks two promises in the second: saved segments stay fetchable after any one crash, and an etcd outage stops no viewer. It would not end by itself either, because no wait tells a cut from a crash.
Requiring all witnesses but one in every case would leave only that execution. But two crashes during an etcd outage would then drop the HLS viewers of streams that neither has touched.
A 503 for the change itself would not stop the segments, and a private stream is a node's setting, which has no call to refuse.
