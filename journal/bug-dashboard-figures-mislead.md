# Five figures of the dashboard were misleading

**Found by** an independent, model-run test of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The upload warning outlasted its cause by minutes, and hid a late segment | `troubled_streams` covers five minutes, and had no time for a drop and no flag for a late save | It has `last_drop_age_seconds` and `overdue`. A failure warns for 15 s |
| The failover count fell | It summed the current totals, which are 0 for a silent or restarted server | It adds each server's increases. `started_at` shows a restart that the value does not |
| Two servers with two renditions were four replicas. A server showed the viewers of only one rendition | A server reports a replica for each rendition | A stream counts its servers, and a server sums its renditions |
| Ended streams ranked above live ones | Only viewers and names decided | Live streams are first, already in each region's list, whose limit would otherwise cut them |
| "Mean lag" differed from that of `bitlark status` | One covers 8 s, and the other a server's lifetime | The labels name their periods. Without a delivery, the dashboard shows "-" instead of 0 ms |

Deriving the age of a drop from the growth of the count needs no new field. It lost because a page that has just opened knows no growth, and a sliding count can stay constant during steady drops.
Nodes store no failover count, so a reload of the page starts from the totals of the running servers.

**Cost.** A region's report reads the location of each of its streams once.

**Tests.** `TestDashboardWarnsOnlyOfCurrentUploadProblems`, `TestDashboardKeepsTheFailoversOfSilentAndRestartedServers` and `TestDashboardCountsServersAsReplicasAndRanksLiveStreamsFirst`.
