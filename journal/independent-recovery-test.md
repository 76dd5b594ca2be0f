# An independent test of the restore, the key table and the leases

Model-run, on real processes with real partitions, by a tester that wrote none of this code.

| Finding | State |
|---|---|
| An old copy of etcd confirmed a takedown after a cold start. A later restore revived the window and the key | Fixed in f1abaf2: revocations are ordered above the cold-start floor |
| With two servers in one failure domain and one in another, a reboot of the first left a takedown at 503, although all ran | Fixed in 9cb0cb3 |
| Holders without etcd learned that a stream is private, and served it unsigned once the informed voters stopped | Fixed |
| A fence, one stopped server and two restarted voters gave admitted viewers 503 | A safe answer, now documented |
| The media sequence number fell from 200007 to 200005 across a takedown | The takedown's record dropped the reserved sequence numbers. It keeps them now; only a unit test checks that |
| HLS joins got no answer within 6 s at servers without a freshness proof | Not traced. A refused HLS join is held for up to 8 s |

Seeds 101 to 105 had 9 servers, 16 streams, 58 faults and 367,558 exchanges. Only seed 105 had the first three fixes. No segment was lost, and none had two contents
or was out of order. Late viewers, marked skips and dropped uploads around restores were not traced one by one. The load generator takes media sequence numbers for
segment numbers, so blocking reloads after a jump were not tested.

**Tried without a finding:** an etcd outage after restarts or a restore, also with a holder's crash; a partition after the reports; a missed takedown with wiped disks in a
fence; rolling disk wipes before a restore; a private stream across a loss of etcd; a takedown after a cold start, with the owner isolated.

**Not tried:** a late write after the collection of etcd keys, removals, duplicates, clock steps, relays, an external etcd and HTTPS.

## A test that needs spare cores

`TestBurstOfJoinsOnStaleReports` failed in two full runs that shared the machine with other clusters. We suspected the new leases. On ten idle cores all 800 viewers
joined in 1.0 s, as at 61c0118. With one or two cores for each cluster, it failed in all six finished runs of both commits: joins time out, and some viewers then get
only `no-capacity` until the test ends. Why those refusals last is not traced.
