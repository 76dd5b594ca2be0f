# Servers that were cut off together kept serving a stream after its takedown

**Found by** an independent, model-run record of requests, in which a holder served one segment 8.1 s after a takedown. A reproduction on separate processes, with packet filters, then showed it in every run.

**How it showed.** The owner's region was cut off, or its host with a server and a directory node. The takedown got 204 once the backup had confirmed it. 7 to 20 s later, and for about 0.5 s after the heal,
every window fetch and HLS segment on the other side still got 200. A stream that became private had the same gap.

**Cause.** A node without etcd served as long as any one other node answered it. Live delivery stopped, because it needs a freshness proof, but stored segments needed nothing. A server without etcd also learned of a takedown only
by one direct message or through a replica.

**Fix.** A server delivers stored segments only within 6 s of a confirmation by etcd, or by half of its *witnesses*. Those are up to seven hosts with its own, the same number in each of its nearest regions. After 3 s without etcd it
polls them twice a second, and merges their takedowns. The polls connect it to them, so it also gets their private streams. After a gap, etcd counts only once the takedowns have been listed again: a lease can be renewed before the watch resumes.
The reproduction now gets 503 during the cut and 410 after it, also if only etcd stays unreachable.

| Option, compared by reasoning | Why it lost |
|---|---|
| The takedown gets 503 until every server with the window has confirmed it | The segments would play all the same, and one dead host would fail the takedowns of its streams |
| A majority of all servers | Each server would poll hundreds, and a region's size would decide |
| The stream's voters | An ended broadcast and a former holder have none |
| The same rule for live requests and playlists | They would get 503 instead of their redirect to another region |

**Cost.** From 4 to 6 s after the cut, a cut-off region of three or more, or a cut-off host of three or more, answers 503 for the segments that it stores, after a wait of 0.9 s. So does a server in an etcd outage during which most of its witnesses fail.
In an etcd outage each server has up to six more connections. After a gap of 6 s it lists the takedowns once. Neither was measured at scale.

**Tests.** Those of `internal/admin/takedownview_test.go`.

## Open: half of the hosts are cut off together

They have their quorum, so they miss a takedown or a new private stream on the other side (`TestMajorityThatIsCutOffDeliversNoSegmentAfterATakedown` and
`TestNodesThatAreCutOffTogetherServeNoStreamThatHasBecomePrivate`, expected failures). With three or more hosts or regions, that needs etcd's quorum on the smaller side. With two regions, it is the cut between them.

No rule on their side can prevent it. In one execution, etcd and one server are cut off from the rest, and accept the change. In another, etcd has stopped and that server has crashed. The rest receive the same messages in both.
A 503 in both breaks two promises in the second: saved segments stay fetchable after any one crash, and an etcd outage stops no viewer. It would not end by itself either, because no wait tells a cut from a crash.
A 503 for the change itself would not stop the segments, and a private stream is a node's setting, which has no call to refuse.
