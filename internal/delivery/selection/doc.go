// Package selection chooses a viewer's next segment. It performs no I/O and reads no clock, so servers and the
// simulator run the same rules.
//
// # Deadlines
//
// A body's deadline is 5 s after the segment's save. The first rule that applies decides:
//
//   - The successor is sent if it is in time after the server's queue, and is owed or leaves time for the newest.
//   - The newest segment is sent, with a marker for the others, if it is in time.
//   - The request waits if a fresh segment would be in time, and the successor's deadline has not passed.
//   - Otherwise it gets 503 slow-link.
//
// A first body follows a join, a switch, newest=1 or a slow-link refusal. It is the newest segment that was
// acknowledged max_stale before the request, or a later one, and has the deadline of the next one.
//
// "In time" includes a margin of 0.4 s. An owed segment on a measured link is not skipped for the server's queue. A
// new server allows its first body at least 1 s, and five more round trips to another region, for slow start.
//
// A link that is unmeasured, or carries the newest segment in 2 s, gets that at any age, with the deadline of a first
// body. Only if this server has measured it over 10% below the bitrate, and the body would end after 5.8 s, does the
// table apply. If the age of the proof leaves too little time for that body, the replica counts as stale.
//
// A successor that is not owed must also leave time for the viewers in the server's queue to receive it.
//
// A replica that lacks the successor, as after a resume, tries for 0.4 s to fetch it.
//
// # Throughput
//
// The throughput estimate is the latest measurement of a body, scaled by size. The time between two requests is no
// measurement. For a larger segment, the time of a complete body grows only as far as the measurement before it agrees
// (one of under a quarter of its size does not replace that), so a short outage during a small segment is no slow
// link. A body that took under 2 s, and has under half the size of both the next segment and the declared one,
// predicts at most 2 s. The kernel then measures the next body of any client. That limit extends no deadline, and does
// not apply to a segment that is 2.6 s old, except as a first body: a reset would be too late.
//
// The estimate travels in the token. A refusal discards it, so the retry measures the link again.
//
// # Reserved rates
//
// A slot's allowance fills at the stream's declared bitrate, and saves up 1 s. A body beyond it waits for spare
// capacity or for the allowance. That covers catching up, backlogs, and a stream above its bitrate. The wait ends
// after 2.1 s, or when the body or its marker is due, and the segment is then chosen again. HLS players cannot skip,
// so their wait has no limit.
//
// A body that the slot's reservation does not carry in 4 s is oversized: for 2 s segments, one of over twice the
// declared size. If it is only long, and at most twice the declared size for its duration, it is an ordinary delivery
// while such bodies have taken at most 2 s of the link since the queue was last empty. Any other gets only spare
// capacity, whatever its deadline, so it delays no other stream. If none comes in time, the viewer skips it with a
// marker, gets 503 no-capacity and keeps its slot, or, if the headers were due first, loses the response and asks
// again.
//
// A body may wait in the egress queue for a share of the time until its latest start: the square of its link's idle
// share, so that the link can make up for it. That is 3.9 s at 16 times the bitrate, 0.9 s at twice the bitrate, and
// nothing below the bitrate. A slot's first body on an unmeasured link has the priority of a join.
package selection
