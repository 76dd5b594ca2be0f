# Webhook senders kept taking over from each other

**Found by** an independent, model-run test of the takeover from a sender without a route, which caused it. Behind a rate limit of 10 requests a second, three directory nodes delivered 182 of 600 events in 180 s, some 25 times.

**Cause.** An event that got 429 for 2 s was offered to the standbys. A standby's single request succeeded, so it took over and sent the whole page again.

**Fix.** Only a request without any response is offered. A receiver that refuses one node by its address therefore causes no takeover.

**Test.** `TestStatusFromTheReceiverIsNotOfferedToStandbys`.
