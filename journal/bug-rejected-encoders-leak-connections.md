# Each rejected encoder leaked a connection to a directory node

Found by an independent, model-run test of the limits.

## Symptom

Wrong stream keys from one address left 17,200 connections open after 35 s.

## Cause

Each RTMP or SRT connection has a publisher with its own transport, and only a clean stop closed that.

## Fix

Every end of a connection closes the transport. Closed connections still hold their ports in TIME_WAIT, so a connection that the cluster has rejected counts
for 1 s against its address's 64 handshakes.

Cost: an address that causes 64 rejections a second is refused for that time, also with a valid key.

## Tests

`TestRejectedEncoderLeavesNoConnectionToTheCluster`.
