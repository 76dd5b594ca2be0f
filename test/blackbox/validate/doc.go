// Package validate checks a recorded history against Bitlark's promises, fault targets and API contract.
//
// # Checks of each promise
//
// Each check of a history has a unit test with a planted violation.
//
//   - A saved segment can be fetched for 300 s, also after its broadcast: saved/fetch-failed; saved/fetch-unanswered
//     (15 s of retries; excused if all of them went to stopped nodes).
//   - It survives one disk loss, and another 60 s later: The same, under wipe-*, roll-back and power loss.
//   - "Cannot tell" is never 404 or 410: saved/fetch-failed, saved/expired-before-saved, order/false-offline.
//   - One number has one content, which was uploaded: one-content/conflict, never-uploaded, conflict-accepted.
//   - A retried upload gets its original number: one-content/retry-renumbered, retry-unrecognized, retry-unanswered.
//   - Numbers and deliveries increase: order/numbering-reversed, not-increasing.
//   - Gaps, lost uploads, new broadcasts and channel switches are marked exactly: order/wrong-gap,
//     missing-discontinuity; api/false-discontinuity; client/unmarked-loss.
//   - Nothing that is owed is skipped. A server is idle at up to 10% of its capacity: order/skipped, backlog-skipped,
//     false-end.
//   - A segment, marker, redirect or refusal within 6 s, also across a resume: freshness/late, resume-late,
//     redirect-unanswered.
//   - With capacity, the Go client resumes within the 6 s, and a refusal does not suffice: freshness/resume-refused:
//     where it keeps the 6 s, after the failure of one server, at up to 60% of the run's peak audience.
//   - A running server is never silent: api/headers-late, hold-time; hls/late.
//   - Each 200 and 204 is at most 6 s behind: freshness/stale-response.
//   - An admitted viewer is never dropped to make room: overload/dropped, false-slow-link.
//   - No save waits for a viewer: isolation/save-delayed, behind-control.
//   - Displaced viewers outrank new ones, HLS players included: overload/displaced-outranked, expired-token-outranked;
//     api/token-not-renewed.
//   - A broadcaster within the API's limits loses no segment without a fault: api/rate-refused;
//     isolation/upload-dropped.
//   - A broadcast survives any fault that leaves one holder; no fetch or channel switch is refused without a fault:
//     isolation/broadcast-ended, saved/fetch-refused, overload/switch-refused. A switch that needs a larger slot may get
//     no-capacity only while new viewers are refused too.
//   - A broadcaster is live again 30 s after it loses both holders, if its voters run. One that only repeats
//     broadcast-interrupted has 30 s from their return: api/publisher-stuck, false-interruption.
//   - A first upload gets 201. An ended broadcast saves nothing, and an idle one ends: api/first-upload-as-retry,
//     saved-after-end, idle-broadcast-live.
//   - 6 s after a takedown, no node serves the stream, or answers 503 without a fault: takedown/served.
//   - From 6 s after its confirmation, in any fault and after a restore, a private stream needs a valid signature and a
//     takedown holds. A revoked key saves nothing: access/unsigned-served, takedown-served, revoked-key-saved.
//   - Nothing else is refused, and each probed route has also been served: access/signed-refused, public-refused,
//     call-unconfirmed, route-never-served.
//   - An ingress saves each frame once and in order, and marks each loss. While one holder runs, it loses no frame and
//     keeps its encoder: ingress/*.
//   - A clip, and a listing that is complete, omit no saved segment: window/wrong-listing.
//   - The feed has each start and takedown once, starts and ends alternate, and only a restore resets it: events/*.
//   - A competing broadcast does not replace a running one: api/busy-stream-replaced.
//   - The Go client returns what the cluster sent, and drops no delivery: client/*.
//   - Freshness, order and admission for HLS, whose playlists only move forward: hls/*.
//   - Statuses, problem documents, Retry-After, CORS, Link, Repr-Digest: api/headers, undocumented-status,
//     foreign-url.
//   - A drain, or an outage of etcd or of directory nodes, goes unnoticed: All of these, under the scope transparent.
//   - Bad keys, revoked keys, and malformed, oversized and truncated requests are refused and change nothing; 409
//     causes; the rate limit; switch and leave; malformed Bitlark-Transfer: blackbox contract.
//
// The checks named target/* are reported but do not fail a run: target/upload-latency expects an answer within 3 s
// also during a fault. target/stock-resume-late counts stock viewers that are late between the crash or pause of their
// server and their next complete response. Promise 4 bounds that resume only for the Go client.
//
// order/skipped is stricter than the promises for the second delivery after a resume.
//
// The viewers' links never change their rate, and are never below 0.1 times the bitrate.
// journal/independent-check-over-https.md has the findings.
package validate
