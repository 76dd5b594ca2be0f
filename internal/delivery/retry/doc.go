// Package retry decides when and where a viewer sends its live requests. Policy is a deterministic state machine
// without I/O, which the Go client and the simulator both run. Every instant is an offset from an origin that the
// caller chooses. An attempt is a request and its redirects.
//
// # Rules
//
//  1. Stay with the node that answers. The viewer asks it again after a 200 or 204, after a lost body that was still
//     arriving, after the first refusal by its own server, and after no-capacity or slow-link (three times). Once its
//     budget is spent, it repeats those without end, and any other refusal three times. A refusal delays that by at
//     least its Retry-After. Otherwise it tries its next candidate, and returns to that node if the candidate does not
//     answer.
//  2. Keep a slow attempt open. When it is overdue, a second one starts, and a third replaces the older. If that waits
//     in a node's queue, it stays until the third has a connection. An overdue poll does not count, because it needs no
//     handshake. The first 200 or 204 cancels all others, and a 102 or a refusal of a poll cancels those without a
//     handshake. A body that is incomplete at its Bitlark-Body-Timeout is abandoned.
//  3. Spend a budget. It holds 6 s, and each 200 or 204 restores it (half, if it was late). A timeout or a refusal on
//     a new connection costs 3 s, and a failed connection 1.5 s. So three attempts start despite timeouts (four if the
//     first three go to the standbys), or five despite failures, and then one in every 2 to 4 s or 1 to 2 s. It is 5
//     to 10 s while the last one waits for a node to accept its connection, and 10 to 40 s while a resume waits at
//     two, unless the viewer can return to a node.
//  4. Follow no second redirect to an unresponsive node. After one that was no planned move, requests have hops=3 until the
//     viewer is served or refused for capacity. A server then serves or refuses.
//  5. The handshakes of a resume begin just before a poll is overdue. Its request waits until then.
//  6. Wait longer behind a queue. If a response is later than the silence timeout, and meanwhile a TCP handshake has exceeded
//     the path allowance and none has met it, twice that response's latency is added to both, up to 30 s. Each further late
//     response replaces that delay. A response in time removes it, so the next resume has its usual timeouts.
//
// # Candidates
//
// The candidates are, in a cycle: the standby servers, two entry servers of the viewer's region, two of the next
// region, and the directory nodes (the 1st, 2nd, 4th and 8th first, because neighbors fail together). While the budget
// is spent, the viewer's last server, the first standby and that server again precede each one that is no standby.
// Those three start again when a node accepts a connection after one was refused, as at the end of a restart.
//
// # Timeouts
//
// An attempt is overdue after these times, by what it waits for:
//
//   - A TCP handshake: 200 ms, or 400 ms after a redirect.
//   - A TLS handshake: 200 ms or four times its TCP handshake, whichever is longer.
//   - A candidate's response, without a new TLS handshake: 400 ms, because a paused node's kernel still accepts
//     connections.
//   - Any other response, or the next byte of a body: 2.9 s, which a 102 Processing restarts.
//
// The default transport also sends a second SYN after 60 ms, since the kernel repeats a lost one only after 1 s. It
// omits that after another handshake has become overdue, under rule 6, and without budget. A
// redirected poll, the retry of a lost body and a TLS handshake after a broken connection also have the rest of the
// 2.9 s of their server. Over HTTPS, a viewer of whole segments connects to its standby after 2.5 s of silence, at
// most once in 10 s, and sends the request at 2.9 s.
//
// Two rules keep waiting viewers from sustaining an overload:
//
//   - Refusals continue: The viewer waits a third of the time since the first, up to 7.5 s. A displaced viewer does so
//     only without budget, and never after no-capacity.
//   - A TCP handshake is unanswered for 1.45 s, while a request waits on an open connection or another node answers:
//     The attempt is canceled.
package retry
