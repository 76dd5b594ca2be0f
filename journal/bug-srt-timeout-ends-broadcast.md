# A broken SRT link ended the broadcast

Found by an independent, model-run test of the ingress under faults.

## Symptom

After 7 s in which the ingress did not reach an encoder, viewers got 410, although the encoder reconnected.

## Cause

libsrt sends the same shutdown packet after its timeout of 5 s as at a clean stop.

## Fix

A shutdown is clean only if the caller has answered an acknowledgement that was sent in the last 2.5 s, or has never answered one. An idle connection sends acknowledgements instead of keep-alive packets, so that it has that evidence.

Cost: after a clean stop on a link with a round trip of over 2 s, the broadcast waits its 90 s.

## Tests

`TestShutdownIsACleanStopOnlyIfTheCallerIsReached`.
