# Scale after the redesign

## Questions

The last [runs on many machines](scale-runs.md) preceded serving leases, the key table, failure domains, shared standbys, the CPU reserve and parts. One machine of 32 cores carries scale 0.02: 24 servers in 3 regions.
It leaves these questions open, because they need 14 regions, separate failure domains and more CPU time:

1. Do 120 servers and 300,000 viewers still get through `full-scale-host-lost` without a violation, as at `dfa5b9f`, and does the raid's p99 stay under 300 ms?
2. Do they get through `peak-region-lost`, which has only been simulated above scale 0.02?
3. At what scale do the same hosts carry parts?
4. Do etcd and the directory nodes, whose number is fixed, carry 1,200 servers and 60,000 broadcasts with the leases and the event feed? [1,200 idle servers](six-thousand-servers.md) do not start on one machine's share.

The first three use the 40 hosts of 6 cores that carried a tenth of the scale before. The last needs no viewers.
