# The ingress took its own next broadcast for another encoder

Found by an independent, model-run test of the ingress under faults.

## Symptom

After the loss of both holders, the only encoder of a stream was disconnected with "another encoder is publishing this stream".

## Cause

The heartbeat and the uploaders run concurrently. One learned that the broadcast had ended, and opened the next. A request for the ended one then got `broadcast-replaced`, which is final.

## Fix

`reviseRejection` treats that answer as the end of the old broadcast if the publisher has drawn another ID since. A real successor then rejects the new ID. This covers open requests, segments and parts.

Cost: none.

## Tests

`TestPublisherDoesNotTakeItsNextBroadcastForAnother`.
