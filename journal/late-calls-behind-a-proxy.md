# A late admin call without a version is a limit

This entry checks the proof in [bug-late-writes.md](bug-late-writes.md).

**Claim.** No node that applies calls without `Bitlark-If-Version` can keep one that a proxy delivers late from undoing a later call.

**Proof.** In the first history a client sends a takedown, gives it up and creates a key. The network delays the takedown past that key, and the close of its connection further.
In the second the client creates the key, sends the takedown and waits. Until the answer, the proxy and the node receive the same bytes at the same times in both,
and the proxy acknowledges whatever the node writes. The node must apply the second takedown, so it applies the first.

**What the proof assumes.** A call that carries no order must be able to succeed. Each way out changes the request:

| Design | Result |
|---|---|
| Require the version, with 428 | Exact, and the same as sending the header today. Every documented `curl` call, including a takedown, would fail |
| Redirect to a URL with the version | `curl` without `-L` takes nothing down |
| Compare a `Date` header | The documented calls send none, and it compares clocks |

So it is a limit of unconditional requests, as in any HTTP API. The commands and the Go client always send the version.

**Test.** `TestOnlyItsVersionKeepsACallBehindAProxyFromUndoingALaterOne` replaces the expected failure `TestCallThatAProxyKeepsForItsClientDoesNotUndoALaterOne`.
With the same delay, a takedown or a key call with its version changes nothing. Without one it applies as a new call, which revokes a key and revives none.
