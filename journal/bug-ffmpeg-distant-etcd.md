# ffmpeg lost the first files of each run far from etcd's leader

Found by an independent, model-run test of the connectors in three distant regions. It was a regression against 074a7c2, which lost none.

**Symptom.** Without any fault, the first file of a run waited 9 to 15 s or more outside the leader's region, and files got 503.

| Cause | Fix |
|---|---|
| A load read the stream's record and then the encoder's. At a follower each read takes up to 4 round trips | One transaction reads both |
| The reads had a fixed 1 s unless the previous load had lacked them, so every other load timed out | The timeout is 3 times the latest read, from 1 to 5 s. A failed read resets it |
| The [record of delayed named files](bug-ffmpeg-blocked-server.md) changed the revision between the load and the swap of a start, again and again | After a swap of the turn, that record is not written for the same 3 times |

Measured with six real ffmpeg processes, two runs each, one etcd member in each region. Files rejected of 162, one run of each setting after the fix:

| Round trip | Before | Now | Longest wait of a file now |
|---|---|---|---|
| 150 ms before, 170 ms now | 4 | 0 | 9.1 s |
| 250 ms | 28 | 0 | 15.2 s |
| 250 ms, no run names | 20 | 0 | 14.8 s |
| 300 ms | 70 and 98 | 18 | Timeout |

The other timeouts of calls to etcd in the package are 5 s for one call, and were left.

**Cost.** Far from etcd, the first load of an outage waits up to 5 s instead of 1 s, and other servers learn later of a delayed file that follows a swap.

**Test.** `TestRunsAreSavedWholeFarFromEtcd` simulates the calls' round trips. The old code fails it from 200 ms, and at 600 ms it fails without any one of the three changes.

## Second fix: from about 250 ms

A start still needed several cycles of a listing, a read and a swap. A trace at 300 ms showed two further causes. The listing of a stream without holders reads etcd with a timeout of 1 s, so it failed again and again.
And once a backlog had formed, each step ended with the 15 s of the oldest request. An independent, model-run test also lost files at 150 ms, with fMP4 runs of 5 s that followed each other.

One rule now replaces most listings: if the stream's record is not live, not provisional and has no unresolved range, its tail shows whether a known listing is complete (`isWindowComplete`).

| Change | Simulated wait of a first file without it, at 400 ms (limits of the test: 2.8 s, and 6 s after a killed run) |
|---|---|
| A swap returns the records of the stream and the encoder from its own transaction | 4.2 s |
| The swap of a start stores the section. Its 204 still follows the record that shows it | 3.4 s, and 8.2 s after a killed run |
| While no segment is known, the records are read during the listing | 6 s |
| After the end of the previous broadcast, only the records are read | 7 s after a killed run |

The listing of a live stream is never reused. That would save one more read, but nothing would show that another server has saved no file meanwhile.

Measured with six real ffmpeg processes, two runs each, three regions with one etcd member each, three repetitions. Every acknowledged segment had its bytes, its section and its order.

| Round trip | Rejected before, of 156 | Rejected now | Longest wait now |
|---|---|---|---|
| 300 ms | 33, 10, 20 | 0, 0, 0 | 9.3 s |
| 400 ms | Not run | 0, 0, 0 | 12.5 s |
| 400 ms, no run names, first run killed | Not run | 0, 0, 0 of 150 | 11.4 s |

An earlier run of the last setting, with the same four changes, answered 503 for two first files although they were saved: their uploads took over the owner's 4 s. 074a7c2 waited at most 5.5 s at 300 ms and 8.3 s at 400 ms, in one run each.
400 ms is the protocol's `PathAllowance`. At 500 ms the test cluster did not start with either release. The runs of 5 s at 150 ms lost 0 of 328 files in one run, where the test had lost 11 of 314.

**A race that the faster start exposed.** Each arrival began a waiting file's poll interval again, so its record could come after another server had started a later run.
Of 2,000 seeds with fast runs at several servers, 2 lost a run before, and 3 after the changes. The first poll now has a fixed time, and none does. Repeating a conflicting record at once was tried, and changed nothing.

**Cost.** A server's first load of a stream that has a window makes one more read of etcd, which it cancels.

**Tests.** `TestRunKeepsItsFirstFilesAtAnyDistanceFromEtcd`, `TestStartOfARunNeedsFewRoundTrips` (it fails without any one of the four changes), `TestWindowIsCompleteOnlyIfTheRecordExcludesLaterSegments` and `TestArrivalsDoNotPostponeTheRecordOfAWaitingFile`.
The tests of a blocked server now begin with a stream that has a record, because one without holders no longer waits for a listing.

## Open: from about 400 ms

The first files can still get 503, as in that one real run. The simulation omits calls, and saves two runs of 12 files whole up to 700 ms. At 800 ms it can lose all of the second run, and at 1.3 s it saves nothing.
`TestRestartedRunKeepsItsFilesAtAnyDistanceFromEtcd` is the expected failure, at 1.1 s.

## Effect on restarts during a fault

After the first fix, the real test of named restarts at 80 ms lost 0 of 1,080 files in two runs with cuts and one with pauses. A fourth run, with cuts, shared its four cores with other clusters and lost 797. Its saves took over 15 s before the first fault.

**Attempt.** A file got 45 s instead of 15 s (`saveTimeout`), and a directory node waited 50 s for a server instead of 20 s (`attemptTimeout`).
The real runs had four ffmpeg streams with two named runs each, at one server behind a proxy that delayed its connection to a single etcd member. A read at a follower takes up to four round trips, so 1.6 s stands for 400 ms. One run of each:

| Setting | Lost with the present code | Lost with the attempt |
|---|---|---|
| Simulated, 800 ms, 1.1 s and 1.2 s | 12 of 24 | 0 |
| Simulated, 1.3 s | 24 of 24 | 24 |
| Real, proxy's round trip 1.6 s | 0 of 96, longest wait 12.8 s | 0, 14.2 s |
| Real, 2.4 s and 3.2 s | 96 of 96 | 96, each after 45 s or more |

It passes the expected failure, but saved no further file in these real runs. The call that fails at 2.4 s was not traced, and delays between 1.6 and 2.4 s, where it may help, were not run.
It also triples the time for which each body is held during an outage. It was dropped.
