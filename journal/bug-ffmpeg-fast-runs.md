# Fast ffmpeg runs lost files

Found by an independent, model-run test of the connectors. It was a regression of the [rule for runs](bug-ffmpeg-runs.md): 074a7c2 saved such files, though out of order if they reached several servers.

## Symptom

Runs without `-re` that followed each other within 0.5 s lost the files beyond 48 with 429. If a balancer spread their requests among servers, each run lost files, and unnamed fMP4 runs exchanged their sections.

## Cause and fix at one server

| Cause | Fix |
|---|---|
| One limit bounded both the queue and the cost of a decision | 192 files wait, and a decision covers the oldest 48. A node holds 256 requests of a stream, in the same 64 MiB |
| After each save, some waiting request read the window and etcd again | None does while the next file can be saved without that |
| A playlist replaced the earlier runs' entries for its indexes, with their durations | A file takes the playlist that is nearest in time |
| The ninth waiting section displaced the first | The count does not apply for 15 s. Resent sections go first, and one write stores a burst |
| Three files in a row proved a burst, so its last two were unproved once the others were saved | A listed file that directly follows the newest one of a fast run is proved |
| An `EXT-X-ENDLIST` ended a later run with that index | It cannot end a run that has started after it and has more files |

Of 200 seeds with up to 20 runs, 94 failed before. Now 0 of 1,000 do. Eight real runs without a pause save all 57 files, with and without names. On cores so overloaded that key calls got 503, the unnamed ones lost up to 15.

## Several servers

Servers now record the waiting files of a burst, up to 48, and a run does not start while a file of an earlier one is recorded. A first file waits 0.8 s for those records, or 2 s if its server
has a gap after it. Only one that comes alone, on time and with its playlist, to an idle stream or beside a run in real time, waits 0.1 s as before.

| Three real runs, round robin among three servers | Streams that lose files, at 376866c | Now |
|---|---|---|
| Named | 10 of 10 | 1 of 40, which lost its first file while a second cluster shared the cores. Not traced |
| Unnamed | 10 of 10 | 9 of 10. Each fMP4 stream has wrong sections in both builds |

Wrong guesses:

- "A run should wait while another server advances the current one." That took 0.9 s for each run, so the sixth exceeded its 15 s. The records suffice.
- "Any recorded file that is older belongs to an earlier run." A balancer reorders, so a first file and its successor waited for each other.

### Named runs lost single files or their end

`TestFastRunsThatRotateAmongServersAreAllSaved` failed once under the race detector. Random delays in the calls of its fake cluster then showed the second cause.

| Cause | Fix | Cost |
|---|---|---|
| A server saw another's save up to 0.4 s late. The last files of 36 reached their limit of 13 s together, and a higher index won | A server reads the state at each poll while another has a waiting file | Up to 20 reads of the records each second instead of 4, for that stream |
| A server that is saving a backlog does not record the files behind it. Another dropped their `EXT-X-ENDLIST` after 2 s | An end that names a later run waits 8 s (`TestEndOfANamedRunWaitsForTheStartOfThatRun`) | Its response is later if that run never starts |

With calls of up to 250 ms, a run that followed another within 0.2 s could still start first, and the earlier one got 409: 1 of 800 seeds. None lost a file with calls of up to 150 ms.

## Open: unnamed runs at several servers

Their fragments have the same indexes and timestamps. Only the order of the requests tells them apart, no server sees all of it, and the balancer changes it. The measure is the 280 files of
`TestUnnamedFastRunsThatRotateAmongServersKeepTheirSections`, or a seeded test with random routing.

| Attempt | Result |
|---|---|
| 376866c | 233 saved, 51 with a wrong section |
| The records above, which are kept | 230 and 40 |
| Keep the recorded fragments across a start, as suspects | 22 of 100 seeds had a wrong section |
| Also end the current run at any later first file | 49 of 200 seeds |
| End it at a later, different section instead | 54 of 200 seeds |
| That for earlier fragments too, with kept records, and no copy restored out of turn | 245 and 22. With reordering by up to 10 ms, 37 of 100 seeds |
| Reject a fragment that is off pace, if another section is within 1 s and the server has not received its whole series | 167 and 21. First files and restored copies still got wrong sections |
| Reject only such a fragment that keeps the pace of a displaced run | 230 and 24 |

None came near zero, and each changed decisions for a single encoder, so they were removed. Forwarding every request to one server would be exact. It was not built: it needs its own failover between servers, which directory nodes already provide.

## Cost

The first file of a restart waits 0.7 s longer, and that of a fast run too. A key may write 2 MiB to etcd at once instead of 512 KiB, at the same rate. A file still has 15 s, so a burst beyond what the cluster saves in that time is rejected and reported.

## Tests

`TestManyRunsWithinASecondAreAllSaved`, `TestFastRunsThatRotateAmongServersAreAllSaved`, `TestRandomFastRunsAreAllSaved` and `TestNamedFastRunsAtSeveralServersAreAllSaved`.
