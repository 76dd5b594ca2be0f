# Late copies of writes undid restores, takedowns and cancellations

**Found by** four independent, model-run tests at 074a7c2: of the operator's tools, of access control, of the clients, and of earlier leads.

**How it showed.** A link that was delayed for 8 s, 3 s of packet loss, or a paused etcd leader delivered a write after its hedged copy had succeeded.
A restore's records came back, and numbers got a second content. A finished restore was marked as interrupted. A taken-down key and a canceled
raid returned. Behind nginx, a paused directory node repeated a takedown and deleted the next broadcast's segments. With no fault, a raid that
was announced during a takedown survived it.

**Cause.** Every request to etcd is hedged and was required to be "safe to repeat", but nothing said what that means. Some writes had no condition.
Others required an absent key, which a deletion makes true again.

**Fix.** `internal/metadata/write.go` states one rule: a write has a condition that it, and every later write of its subject, makes false for good.

| Write | Condition |
|---|---|
| Key, takedown, raid, cancellation | The revision of `commands/NAME`, which each of them modifies and nothing deletes |
| Restore | The generation that it read, and then a random value of this run |
| Registration, removal | The revisions of the member, its lease, the generation and `removals/ID` |
| Window hint | No change since its lease was granted |

The admin API has the same rule. The Go client first learns the version of the stream or node from a 409, and sends the change with it. A call ID
keeps the retry at a second node from having a second effect. An ID alone was not enough: it does not stop a call that failed everywhere from arriving after a later one.
An interrupted restore now also sets `bitlark_node_etcd_history_lost`.

For callers without these headers, `deploy/nginx.conf` cancels abandoned admin requests. I tried `option abortonclose` for HAProxy 2.6.12, which still kept the
request for the 20 s of the test. The first fix therefore refused such calls for 1 s after a pause of the node, which did nothing about a link that delays a request and its FIN.

The node now takes the client's part. It reads the version, writes the first byte of `HTTP/1.`, and commits at that version only once the byte is acknowledged. A closed socket answers with a reset, so the client
was still waiting after the read, and any call that it makes later changes the version. The kernel also tells how long ago the request arrived. Above 2.5 s the call is refused, which replaces the detection of pauses.
`deploy/haproxy.cfg` gives up an admin call after 10 s.

A later review found that I had put `option abortonclose` in the wrong section. HAProxy 2.6 obeys it only if `defaults` has it too (its issue 2344). The file now sets it there, and turns it off for the backend of ffmpeg's files.
Of 600 abandoned admin calls, over TLS and plain HTTP to the node, all were open at the node 0.5 s later with the old file, and none with the new one. All 1,200 uploads whose client closed at once arrived whole with both.

| Option, compared by reasoning | Why it lost |
|---|---|
| A redirect that carries the version | `curl` does not follow it without `-L` |
| An interim response | The client has not asked for one, and not every client or proxy skips it |
| Refuse a call that closely follows another | A script's takedown and new key look the same |

**Cost.** An admin change takes one more request and two more etcd reads. etcd keeps one more key for each stream. Raids and their cancellation get 503 while etcd is fenced.
A call without a version waits for one acknowledgement, which TCP may delay by 40 ms.

**Limits.** A call without the headers can still be applied late if the link from the client to a proxy delays the request, and its close even longer
(`TestCallThatAProxyKeepsForItsClientDoesNotUndoALaterOne`, an expected failure). The proxy acknowledges the node's byte itself. So the proxy and the node receive the same packets as from a client that sends that call now and waits,
which must be applied. A 503 in both cases is no delay: the repeated call looks the same again, so no call without the headers would ever succeed behind a proxy, although the manual of 074a7c2 shows only such calls.
That would trade a late takedown for one that a script can never make. etcd's own membership changes take no condition; they are sent once.

**Tests.** `TestLateCopiesOfAllWritesChangeNothing` records every write, replays all of them after each step, and fails if the package has a key that no step writes.
`TestFailedCommandCannotFollowALaterOne`, `TestNoRaidFollowsATakedown`, `TestRepeatedAndLateCallsDoNotUndoLaterOnes`, `TestLateDrainAndRemovalSpareTheNextProcess`,
`TestLateCallWithoutAVersionDoesNotUndoALaterOne` and `TestProxySettingsCancelAnAbandonedAdminCall` cover the rest.
