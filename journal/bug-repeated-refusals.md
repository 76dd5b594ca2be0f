# Repeated refusals added load

**Found by** an independent, model-run review of the design. Each item has a deterministic test; none was provoked on real processes.

| Feedback | Fix | Test |
|---|---|---|
| Displaced viewers without capacity asked once a second, twice as often as served ones | The hint is 2 s while many wait. That is within the admission hold of 3 s | `TestManyRefusedViewersAskNoMoreOftenThanServedOnes` |
| Each such request earned four handshake credits, which delay deliveries | Only a connection's first request earns them | `TestOnlyTheFirstRefusalOnAConnectionCountsAsAHandshake`, of the shared condition |
| The CPU reserve excused 2 ms for each refusal, so 150 a second kept it open at 95% of a core | It excuses admissions, and refusals on a new connection | `TestRefusalsOnOpenConnectionsDoNotOpenTheReserve` |
| After a refusal for an expired access lease, a viewer tried its standbys, which lack the lease too | The refusal is general, so the viewer stays | `TestLeaseFromEtcdExpiresWithinTheFreshnessBound` |
| In a congested network, every server announced its late bodies to all of its region, with a timer for each | No announcement from a queue of 0.4 s, and one scan for expiry | `TestCongestedServerAnnouncesNoLostBody` |

**Cost.** Of many waiting viewers, each finds new capacity up to 1 s later. Behind such a queue, a stock client on a slow link can get another body instead of its refusal.

## Left unchanged

- **A request without a lease runs its handler before it is refused.** The handler's subscription brings a lease, and its redirect leads out of a partition. The work is that of a delivery without the body, once in 1.9 s or more,
  and no renewal waits for it. So it cannot exceed the steady load.
- **Publishers share the queue of handshakes** unless they use the priority listener, which needs a further open port. A publisher that waits there uploads nothing, so deliveries fall, their backlog ends, and the limit of handshakes doubles every 50 ms.
  That feedback is negative. Its backlog later arrives as a burst, within the stream's rate limit.
