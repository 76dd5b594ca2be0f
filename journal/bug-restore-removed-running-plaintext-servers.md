# A restore removed running servers that had peer-plaintext

**Found by** an independent, model-run test of the operator's tools. `--remove-stopped` removed two holders that ran with old `etcd-endpoints`. They acknowledged further uploads, whose fetches got 503.

**Cause.** The command probed only with TLS, and took the failed handshake for a stopped server.

**Fix.** It probes with TLS and then without. A setting would be unsafe when omitted, and an open port alone may belong to another node. The error now also names the probe, and not only the lease.

**Test.** `TestMaintenanceProbeFindsAServerWithOrWithoutPeerTLS`. On real processes the command now refuses. **Cost:** an address that drops packets takes two timeouts of 1.5 s.
