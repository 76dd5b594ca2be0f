# Opening a broadcast, and a bitrate that rises

An RTMP or SRT connection must learn of a wrong key at connect, and replace a half-open predecessor within 3 s. An upload protects its broadcast for two segment durations,
which is 16.6 s at OBS's default keyframe interval.

| Option | Result |
|---|---|
| The newest connection wins | Two encoders that reconnect by themselves alternate |
| A request that stays open as the sign of activity | It is itself half open after a crash of the ingress's host |
| **The open request, repeated every 0.5 s while media arrives** | Chosen. It also returns a revoked key and a replacement. It costs 100 requests a second for each server at 50 streams, and no call to etcd |

The owner accepts a successor 2 s after the last heartbeat or upload. The backup sees no heartbeats, so the idle time of a takeover still uses segment durations. With the 2 s there,
a failover late in a segment of 8.3 s would let a competitor in. A reconnection directly after a failover therefore waits up to 8 s.

The open request declares no bitrate and keeps the stream's previous one: the default, the maximum, would admit every waiting viewer again at each reconnection.
A change of the bitrate is a new epoch of the same broadcast, because locations travel by epoch. Slots already followed a location's bitrate: a slot that reserves too little is admitted again,
and only that stream's viewers can be refused. An upload waits at most 1 s for the change.

Two first attempts failed on real processes:

- The rate limit used only the stored bitrate, so a rise from 1.1 to 5 Mbit/s during an etcd outage disconnected the broadcaster. It now uses the pending one. Slots follow once etcd returns.
- The open request made the stream live at once, and joins got 503 `stale-replica` until the first segment. Viewers now see it as offline until then, which costs one more epoch.

## Later changes

The 8 s after a takeover were 6 s for an upload to find the new owner, plus 2 s. A heartbeat tries another server after 1 s, and its backoff is now at most 1 s, so an opened broadcast gets 3 s.
In virtual time the wait fell from 7.99 s to at most 3 s. The cost: a competitor replaces an active encoder whose heartbeats miss the new owner for 3 s.
`TestEncoderOutlastsLostHeartbeatsInAFailover` is the expected failure: in virtual time, the competitor succeeds 3.4 s after the owner's stop. With the 6 s of an upload it is refused during a loss of 5 s, but
the successor of a dead encoder then waits 8.4 s instead of 3.4. The owner cannot distinguish that reconnection from a competitor, because both have the key and a new broadcast ID. So the 3 s stay.
Slots are [no longer admitted again](rise-in-bitrate.md) at a rise.

## The first segment needs no etcd

An outage of etcd between the opening and the first segment disconnected the accepted encoder. There were three causes, and real processes showed the second only after the first was fixed.

| Cause | Rule |
|---|---|
| The first upload waited without a limit for the record with its bitrate | It waits 1 s, like any change of the bitrate. The holders publish the stream as live, with the renditions of its entries |
| That record was a new epoch. Its seal needs only an answer of etcd from the last second, and stopped the broadcast if the swap then failed. So did every rise of the bitrate | The owner stores a declaration within the epoch, without a seal, and sends the record to the backup |
| A directory node took the record for proof that the stream is offline | It routes the viewers of an opened stream, and the holders' proof decides between 404 and the segment |

An end waits until the record shows the start, so both have their events. Each opened broadcast has one epoch fewer.

**Cost.** A join between the opening and the first segment starts a replica before its 404. During an outage, viewers reserve the stream's previous bitrate, as they do after a rise.
A replica that changes its source can see the previous bitrate of the same epoch until that source has the new one.

**Tests.** `TestOpenedBroadcastSavesItsFirstSegmentDuringAMetadataOutage` was the expected failure. Its outage now begins at once instead of after 1 s, which includes the second cause.
`TestBitrateRisesAsAMetadataOutageBegins`, and on real processes `TestOpenedBroadcastPlaysItsFirstSegmentsDuringAnEtcdOutage`.
