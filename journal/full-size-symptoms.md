# The 404s, slow-link refusals and slow resumes of the second full-size run

[That run](full-size-time-table.md), at 3f1acc28, left three symptoms untraced. This analysis used the hosts' results and progress lines, and the scenario that the seed generates. It found no bug of the product.

## 29 answers 404 `stream-offline` were true

The checker had [decided each one](bug-lab-misjudged-offline-answers.md), and found none between two saves. All came from the clients of three hosts, and the progress lines show 17 of them, from 176 to 186 s.
Each of these hosts had the broadcaster of one stream that was due to start in the cut-off region during the partition, from 155 to 180 s, and viewers that were due before its end.

| Host | Answers | Stream | Scheduled start | Arrivals of viewers |
|---|---|---|---|---|
| 99 | 7 | `stream-60526` | 155.8 s | 160.4, 165.0 and 174.3 s |
| 42 | 12 | `stream-60777` | 163.1 s | 173.1 and 174.2 s |
| 291 | 10 | `stream-61642` | 166.2 s | 171.8 s |

A cut-off region cannot start a broadcast, so these streams were offline. The link from answers to streams is an inference, because a worker checks a stream that only it watches, and keeps no record.
Seven further 404s in the summaries, which the load generator did not count, followed the scheduled ends of two streams.

On one machine, a partition of 12 s with broadcasts of 40 s gave 12 such retries and no violation. 19 of that run's 29 offline answers preceded their stream's first save. The report now has both counts.

## 4,622 `slow-link` refusals went to stalled clients

| Clients' host | Refusals | When | Stolen of its 6 cores then | Longest schedule lag |
|---|---|---|---|---|
| 16 | 2,512 | 20 to 31 s | 3.6 | 3.3 s |
| 120 | 1,536 | Mostly 186 to 196 s | 2.2 | 4.4 s |
| 50 | 371 | 206 to 211 s | 2.7 | 2.7 s |
| 272 | 202 | Mostly 6 to 16 s | 3.5 | 2.7 s |
| 134 | 1 | | | 3.7 s |

The clients of the other 303 hosts got none. The lab's viewers send no transfer report, so the server's kernel measures, and a host that acknowledges nothing for seconds looks like a slow link. This was not reproduced on one machine.

## The resume p99 of 12.3 s was one stalled host

The lab attributes to a fault every viewer that fails within 6 s of it. Host 50 stalled in those seconds, and had 2,267 of the fault's 15,437 resumes, with a median of 10.8 s and all 13 unserved ones. A usual host had a few dozen.
Without its clients, and the 24 resumes of host 120, the median is 2.2 s, the p99 6.1 s and the maximum 7.6 s.

That still exceeds 4 s. Most hosts have a slowest resume near 5.9 s. Viewers of host 50's servers may explain it, because those had most of the failed requests from 201 to 206 s, but the results do not name a viewer's former server.
Each fault now also has `resume_from_nodes_ms`, for only the viewers of its own nodes. The earlier figure is unchanged. Test: `TestResumeFromNodesOmitsTheViewersOfOtherServers`.
