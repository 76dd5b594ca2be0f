# The link of a stock viewer, across failures

## Problem

The [independent check](independent-check.md) found 31 late segments of stock viewers in one round and 11 in the next, nearly all on links
of 0.3 times the bitrate. Two rounds of fixes had each patched one trace. This time all traces of both rounds were classified first.

| Class | Cause |
|---|---|
| A second body on the same server, after its restart | The token's age counted as a sample only between 5.75 and 10 s, which misses 4 s segments |
| Four late bodies in a row under a clock step | The same rule. After a step back, the token seemed older than the process |
| A body on a link of 0.5 or 0.8, late by under 0.2 s, with no fault | The sample subtracted every wait between chunks, although a slow client was still reading meanwhile. One transfer of 11.1 s was measured as 7.8 s |
| A body after a planned move | A token could not tell a link that is too slow from a pause, so neither was believed |
| A resume right after a first segment | No server has ever measured that link |

## A seeded test instead of traces

`TestStockViewersMeetEveryDeadline` runs nine links from 0.3 to 50 times the bitrate for five minutes of virtual time, with segments of 1, 2
or 4 s, stalls, planned moves, restarts and crashes. A schedule takes 60 ms, where a run of the checker takes seven minutes.

| After this change | Late segments | Schedules |
|---|---|---|
| Exact link time, slow samples in the token, expired slots remembered | 263 | 150 |
| Doubt about a link survives a second failure; the test restarts a server unnoticed only during a body | 12 | 150 |
| A reservation for a move no longer counts as the viewer's request; the token names its body's size | 7 | 400 |
| A viewer that returns to a server with an old slot counts as arriving | 0 | 600 |
| The test counts a viewer as served across a crash, as the checker does; the refusal below | 27 | 200 |
| A crash in the test erases the server's records; a restarted server takes its bound for a sample | 0 | 600 |

The reservation bug had not appeared in any real run. It gave a slow link a fast sample, after which a true slow one was taken for a pause.

## The unmeasured resume

A viewer that needs 12 s for a segment and a fast one that waited out an outage send the same request.

| Option | Result |
|---|---|
| Judge the resume's body as a first segment | Proposed, because a refusal only delays the same bytes. The independent review rejected it: the viewer is served by the documented definition, and the product has evidence |
| Refuse until the token's age is implausible for any link | Not built. It does not cover a long outage, and holds a fast viewer for up to 14 s |
| Tell all servers of the region about the refusal | Not built: 85 messages for each viewer |
| **Each server refuses once** | Chosen. It seemed to need a new routing rule to terminate, but displaced viewers are already routed by a hash of their ID |

The cost falls on a fast stock viewer that loses its server before its second response, and then needs more than 4.5 s to return: one
`Retry-After` of a second. A link that is too slow is refused twice between its first segments instead of once.

If the stream is idle, the viewer gets 204 and is served again, and the refusal would come when the next segment does, up to 90 s after the
fault. That breaks promise 5 for a fast viewer, so the server redirects it to itself instead. [viewer-deadlines.md](viewer-deadlines.md)
rejected such a redirect for slow viewers in general, and that stands: it happens once for each resume, and the link is measured afterwards.

**Found by a real run.** The bound refused a fast viewer of an idle stream, 33 s after a restart. Its sample was under a millisecond, which the token
truncated to "unmeasured". The token now rounds up.

## Found by the next real runs

| Finding | Cause | Change |
|---|---|---|
| A link of 0.5 was 4 ms late, and one of 0.8 was 18 ms late, without a fault | **Wrong guess:** that the body had left the queue after its deadline; the queue never allows that. The previous body had a gap, so its headers went first, and the checker's rate limiter saved up tokens while the body waited. The sample was 0.25 to 0.6 s too short | The previous estimate stands as far as the headers' lead explains the difference. A link that must skip anyway also plans for 5.4 s |
| A link of 0.3 was 0.3 s late after a first segment with a gap | The same lead, with no previous estimate | The lead then counts in full, if the body alone took over 2.25 s. A review showed that a lower threshold made a link of 1.8 s slow |
| A link of 0.8 was 0.5 s late during a backlog | The lead was so long that the previous body seemed to take under 1.25 s, below which the lead was ignored | It counts for any sample, up to the previous estimate |
| A link of 0.3 got a second body after a first one of 5.5 s | Its request waited 2.8 s in a paused server, and 8.3 s implied under a fifth of the bitrate | Such a sample is ambiguous, and gets the redirect |
| A fast viewer was refused during a drain | Its move target began to drain before it arrived, and reserved the slot that it was leaving. Both servers then forwarded it to each other | A reserved slot is not moved until its viewer has arrived |
| A link of 0.7 was 0.2 s late when its broadcast stalled (seeded test) | Only a sample of 2.5 s or more could lead to a refusal | Any measured link that is not adequate can |

## Upper bounds instead of cases

The three findings about early headers had each needed a real run, because no transfer of the seeded test ever waited. Half of its schedules now keep the
egress queues busy, half of its viewers have a rate limiter that saves tokens, and viewers join again and again, so that unmeasured links are common. With the last
of those three fixes reverted, 600 busy schedules had 481 late segments. With it, two cases remained, both with one cause: **where the server had no sample,
it planned with a lower bound.**

Simulated, 800 schedules for each row. The last two columns count the viewers on links of 1.2 and 50 times the bitrate, as the price.

| After this change | Late segments | Their gaps | Their refusals |
|---|---|---|---|
| None | 11 | 6,252 | 1,089 |
| A resume without a sample is planned with its bound, not with 0.3 s, and the slot keeps that bound | 1 | 6,312 | 1,040 |
| Without an earlier sample, the headers' lead counts in full | 0 | 6,324 | 1,038 |

The second change reverses the review above: an adequate link can seem slow for one sample. That needs an unmeasured link and early headers at once, and cost nothing measurable.

**Wrong guess:** that a bound of 2.5 s or more could be kept as a pause. One schedule of 6,000 then had a viewer wait for a fresher segment, which did not come, and
get the old one at age 7.0 s. Such a bound now counts as a slow link, so that viewer is refused instead. Another schedule of the next 6,000 showed the same on an idle stream,
where the 4.5 s cap of a pause hid a larger segment. There such a bound is ambiguous, and gets the redirect.

**Not built:** a lower bound (all waits subtracted) and an upper bound (none), in place of the rule for waits between chunks. A first sample has no estimate to choose
between them. In the three cases of `TestLinkTimeExcludesOnlyTheWaitsThatDelayedTheClient` the true times are 0.1, 1.5 and 6 s. The lower bounds are 0.1, 0.5 and 3 s, and the upper
ones 3.1, 3.5 and 6 s, so either choice is wrong by 3 s once. The seeded test would not have noticed: its segments are single chunks.

## Links under a fifth of the bitrate

The independent check added links of a tenth, and found 471 late responses in seven runs. Each sample was taken for a pause, so every body was late.
A client that pauses after its first segment sends the same requests, and must not be refused while it is admitted.

| Option | Result |
|---|---|
| Refuse after any long first sample | Not built. It drops an admitted viewer that paused for under 10 s |
| Redirect to the same server after any long first sample | Not built. A slow link would get that redirect before every body, in place of an honest refusal |
| Redirect once, then refuse; the slot remembers the redirect | No late segment, but 41 second redirects in 400 schedules: the slot expires, moves or restarts during a long body |
| **The same, with `remeasure=1` in the viewer's URLs** | Chosen: none of either. The token has no spare field that older nodes would ignore. A client that removes the parameter only gets more redirects |

This rule replaced three: the 503 after a first sample of 5.75 to 10 s, the 307 for a sample that may include a pause of the server, and the 503 after a restart.
The price: a stock client that pauses for over 5.75 s after *every* segment, on a link that the kernel cannot see, gets a 307 or a 503 before each body.
With pauses of 10 s or more it got neither before.

**Wrong guess:** that the parameter could stay across a lookup. A fast viewer that lost its server right after the repeated measurement was then refused when an idle stream
resumed, 7 times in 3,000 schedules. Directory nodes now remove it.

The same links showed that a token could expire during its own body: 4 s of media take 40 s, and the viewer then ranked as new (42 reports in seven runs).

| Option | Result |
|---|---|
| Answer `slow-link` instead of `no-capacity` | Not built. It renames the refusal, also for a fast viewer that was idle |
| 90 s more for every first token | Two tests of the documented 30 s failed |
| **As long as the body takes at a fifteenth of the bitrate** | Chosen. It is still 30 s for segments of up to 2 s |

That left one report in seven runs: a viewer lost the body that followed its redirect, and resumed with the token of the body before. The redirect is now given only if
that token outlasts both. Otherwise the sample is over 10 s, and the refusal drops nobody who is admitted.

With all of this, 8,000 schedules of 13 links from 0.02 to 50 times the bitrate had no late segment and no second redirect. No adequate link was refused over 10 s after a fault.

## Limits

A link that turns slow behind a buffer that hides it from the kernel looks like a pause for one body. So does any slow link behind a proxy that takes a whole segment
which the kernel should have seen. Segments under 0.3 s of the declared bitrate cast no doubt on a link, so that a person can pause between requests for tiny test segments;
a link under a fifteenth of the bitrate is then taken for a pause.

## Open: a resume without a refusal

In seed 1164 of the [independent check](independent-check.md), a viewer whose segments took 11 s got three bodies in a row from three servers, none of which refused it first. The first
followed a `slow-link` refusal, so it was a first segment. The other two were resumes with that response's token, and made the viewer 9.9 s late. An untested guess: `getTrustedSample` also returns a
*bound* that `checkUnmeasuredLink` has stored, or a short sample from an aborted body, so the token told later servers that the link was measured.
