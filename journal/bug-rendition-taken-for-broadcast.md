# One rendition's state was taken for the broadcast's

**Found by** an independent, model-run test of renditions. **Fixed.** None of these needs a fault.

| How it showed | Cause | Fix |
|---|---|---|
| A running broadcast was "ended" or "offline" in a rendition that started late, and for 7.7 s after `broadcast.started` | A replica kept an end until its rendition had a higher number | At one number the later proof decides. A proof says whether the rendition has a segment of the running broadcast |
| A switch to a rendition without a segment got 503 | A proof counted only with a segment | Such a proof holds the request. It needs no segment that has left the window |
| 410 without the last segments, or a skip of fresh ones, beside a gap | A new replica has only the newest number, and nothing followed a gap to its predecessor | Each segment says how many gaps precede it, and the poll fetches the content before them. Without that it sends 503, not 410 |
| 503 when a rendition returned | Its replica came back with its old proof, whose release age had passed | It comes back without a proof, like a new one |
| No proofs above an abandoned number | The record does not tell which renditions closed the last numbers of a range | The range's last entry does |
| A second broadcaster replaced a running one | Only the default rendition's upload set the protection | The longest upload of any rendition does |
| 503 instead of 409 for a missing part | Any entry in flight might have had the predecessor | Only one with a section of that rendition counts |

**What failed.** The first fix of the proofs took the last entry's number for the rendition of the same name. Schedule 10 of `TestRenditionSchedules` then had a false proof,
because a new broadcast had another default. With other renditions, the number is now known only if all of the old ones agree.
Epochs were first meant to order the proofs of one number, but a restore can end a broadcast within its epoch.

**Cost.** A join waits for the first segment of a broadcast that has directly replaced another, and no longer gets the last one of the old. An HLS entry is held for up to 15 s meanwhile.
Proofs and segments between servers have four more fields.

**Tests.** `TestViewersOfUnevenRenditionsGetTrueAnswers` runs seeded broadcasts whose renditions start late, lag, stop, return and change, with viewers that switch renditions and servers.
It passed 600 schedules, after it had found two more refusals: a subscriber with an outdated location was only rejected, and a substitute had no time at the end of a hold.
`renditionanswers_test.go` in `internal/delivery` and `finalanswer_test.go` in `internal/streamlog` have a test for each row.
