# The watch page and the dashboard

**Found by** an independent, model-run test of both pages in Chromium, at 074a7c2.

| How it showed | Cause | Fix |
|---|---|---|
| A paused or rewound page played taken-down video, missed a raid, and reported the end of a channel that had returned | hls.js reloads no playlist after `EXT-X-ENDLIST`, and the page asked nothing until its video ended | The page reloads an ended playlist every 3 s, and joins again when that fails or reopens |
| A viewer whose server failed at the instant of a raid stayed, and read that the target had not admitted it | Every failure counted as a refusal. The notice tested only the clock | Only a 4xx or `no-capacity` is a refusal. After a network error the page joins the source elsewhere, which announces the raid again |
| A viewer that was paused during a raid moved forward every 10 s | The switch marked the player as live, so hls.js sought to the edge | A paused player is never live |
| The page asked an isolated server for ever (found by a later model-run test) | A refusal with `Retry-After` never changed the node | From the second failure in a row, each join goes to another node |
| A rewound page failed again and again if a later broadcast added an audio track, and froze for 14 s if it removed one (found by the same later test) | hls.js buffers across the discontinuity, and each rejoin repeated the error | The page plays its buffer up to a segment with other tracks, and joins again there. A first version reacted to the error, and so missed the removal. A second waited for the segment's time, which a track that ends early never reaches |
| After one long segment, a live page stayed 9 to 20 s behind (found by a later model-run test) | Its latency counted in target durations, which never fall in a session | It counts in the longest of the last 15 segments |
| **Back 30 s** from an expired position jumped forward silently | No message existed | A notice says so |
| After a pause of 345 s, the page played its buffer and then jumped to the live edge. **Back 30 s** after 320 s still had no notice (found by a later model-run test) | hls.js seeks to its live position when it has left the playlist. The page recorded an expired position as an offset from the oldest listed segment, which a join finds | The position keeps its own segment's number. A page whose buffer ends before the playlist joins again when it plays. Behind the edge, the live position of hls.js is the oldest segment |
| With that fix, one of three joins at an expired position still went to the live edge | The playlist slid past the start before the first request of hls.js, which then follows `EXT-X-START` | For a rewind session, the page adds that tag with the offset 0 to its copy of the multivariant playlist. Such a join also starts at the first buffered frame, because a paused one stayed in the gap before it |
| The page of an ended broadcast counted as a viewer for ever | Its retries carried the token | It releases the slot, and retries without one |
| A token in curly quotes showed "This directory node does not answer" | `fetch` throws for such a header | It is reported as invalid |
| A name of 64 characters widened the dashboard | The legend did not wrap | It wraps |
| The focus moved to the body after **Go live** or a wrong token | The focused control was disabled or hidden | It moves to the video, or to the token's field |

**Cost.** A page that is behind on an ended broadcast sends one request every 3 s. After a broadcast has ended, the page joins the next as a new viewer. A page that resumes at an expired position discards its buffer.

**Tests.** `test/e2e/browser_faults_test.go`, `browser_expiry_test.go` and `browser_latency_test.go`. The raid's test fails the one request in the page, because a kill 0.2 s before a timer would be a race.
