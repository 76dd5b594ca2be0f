# Unusable certificates were taken into use, and got redirects

**Found by** an independent, model-run test of access control, at 074a7c2.

## How it showed

1. A renewed peer certificate without `clientAuth` replaced the working one, and `--check` passed. Open connections hid it until a failover, after which nothing was saved.
2. Viewers of another region were redirected to a directory node whose public certificate had expired.

## Cause

1. Peer and etcd certificates were checked only for their dates.
2. The four places that name a directory node as a target did not ask whether it accepts clients. Neither did the list of upload URLs.

## Fix

1. Each certificate is verified as the other side will verify it. For a peer that is the host of `peer-address`, both usages and `peer-ca-file`. For etcd it is
   only `clientAuth`, because etcd may trust another authority for clients than the one that signs its own certificate.
2. All directory targets come from one function. Without such a node in the viewer's region, the viewer goes straight to a server there.

## Cost

A running node rejects a peer certificate of an authority that its `peer-ca-file` lacked at its start. Its peers would reject it too.

## Tests

`TestInternalCertificateThatPeersRejectIsUnusable`, `TestViewerOfAnotherRegionAvoidsAnUnusableCertificate`, `TestViewerOfAnIsolatedRegionAvoidsAnUnusableCertificate`.
