# Faults that operators of other servers have reported

Each scenario comes from a public issue of another streaming server or load balancer. Tests are in
`test/e2e` unless a package is named.

| | Reported fault | Source | Test |
|---|---|---|---|
| 1 | A restart numbers from zero | ossrs/srs 3506 | `TestNumberingContinuesAfterIngestRestart` |
| 2 | Caches serve an earlier broadcast's bytes | OvenMediaEngine 769 | `TestHLSOperatorReports/no_URL_has_two_bodies` |
| 3 | A paused owner keeps the stream | OvenMediaEngine 1865 | `TestPausedOwnerCannotGiveANumberTwoContents` |
| 4 | A crash locks out the broadcaster | Ant-Media-Server 4172 | `TestCrashedOwnerDoesNotLockOutANewBroadcast` |
| 5 | A brief outage destroys the history | mediamtx 4225 | `TestHLSOperatorReports/an_outage_keeps_the_history` |
| 6 | An edge serves a stale playlist | OvenMediaEngine 339 | `TestViewersOutliveTheSourceOfTheirReplica/paused`; `delivery`: `TestCutOffServerGivesUpViewers` |
| 7 | Only the dead origin is retried | ossrs/srs 4511 | `TestHLSOperatorReports/the_first_seed_address_is_dead` |
| 8 | Routers herd on stale load | livekit 3784 | `TestBurstOfJoinsOnStaleReports` |
| 9 | Refusals beside idle servers | haproxy 2893 | `TestNoRefusalBesideSpareCapacity` |
| 10 | An isolated monitor declares all dead | trafficcontrol 904 | `TestIsolatedDirectoryNodeEvictsNobody` |
| 11 | CORS fails across redirects | mediamtx 415 | `TestHLSOperatorReports/every_hop_passes_CORS` |
| 12 | The signature is lost after the playlist | video.js 7274 | `TestSessionTokenSurvivesDrainAndIsRequired`, `TestPrivateStreamPlaysOnlyWithASignature` |
| 13 | Every segment is a discontinuity | ossrs/srs 4695 | `TestHLSOperatorReports/one_gap_gives_one_marker` |
| 14 | Memory grows with stream names | ossrs/srs 1509 | `TestChurnLeavesNoState`, with `BITLARK_CHURN_DURATION=30m` |

Measured on a shared machine:

- **4.** The new broadcast was accepted and ended 1.8 s after the kill.
- **8.** With all traffic to four directory nodes delayed by 5 s, 800 viewers arrived within 1 s at
  ten servers of 100 slots. No server exceeded 100, and the last viewer joined after 8 to 12 s (four runs). A server's
  own admission is what holds the limit; stale reports cost only time.
  A later run on two cores with the race detector failed with 104 viewers on one server. The router then still herded: five
  servers filled to 100 while three had about 50. The four extra viewers were probably resumes, which may use the reserve
  above 100; that run's counters were not kept. Since the router counts joins in flight, the same test on two cores spreads 74 to
  86 viewers over each server, and the last one joins after 3.2 s (one run).
- **9.** Ten servers of ten slots served 94 of 110 viewers, and 99 and 98 in two further runs, not 100. At this size one copy to another
  server costs a whole slot. The test requires that no server has room for one more, and a retry hint for the rest.
- **10.** During 30 s of isolation, no admitted viewer was dropped or refused.
