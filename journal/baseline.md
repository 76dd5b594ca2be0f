# Baseline

The tag `baseline` is commit e34e48e, the first that does the whole job. Later versions are measured
against it. The binary of the run below was built from 300ca9b plus the slower warm-up that e34e48e
contains.

`bitlark-lab run workloads/raid.yaml --scale 0.02`: 24 servers in 3 regions, 1,200 streams, 52,000
background viewers and a raid of 7,960; 1,500-byte segments charged at 1.5 MB. Measured, one run, on
four virtual machines of 8 AMD EPYC cores with tunnelled networking, each about 45% busy.

| Figure | Value |
|---|---|
| Violations | 0 in 5,081,885 deliveries, 113,798 acknowledgements and 3,260 fetches |
| Raid join p50, p99, p99.9 | 277, 398, 480 ms |
| Raid join p99 of the worst second, of the worst region | 483, 407 ms |
| Background join p99; during the raid; outside it | 387; 397; 383 ms |
| Saved to last byte p99; longest lag | 440 ms; 1.65 s |
| Upload acknowledgement p99 | 275 ms |
| Refused joins; redirects at p99; skipped segments | 0; 1; 0 |
| Copy bytes per delivered byte | 0.042 |
| Replicas of the raid stream | 3, then 24 (every server), then 21 for the 1,600 viewers that stay; no reversal |
| Per server: cores, memory, control traffic | 0.33, 160 MB, 21 kB/s |

The join p99 misses the 350 ms target. Part of the miss was the load generator's own garbage
collection (see `load-generator.md`), so compare product versions under one version of the lab.
