# An encoder above the bitrate limit was logged as an outage of the cluster

Found by an independent, model-run test of encoders.

## Symptom

At 15 Mbit/s the connection closed after 140 s with "cluster does not save the stream". The health had no warning.

## Cause

The part that expires has only waited behind those that got 429, so its error does not name the limit.

## Fix

The ingress keeps the latest 429. If that is under 5 s old when a part expires, it is the cause of the close. The stream's health warns from the first 429 on.

Cost: none.

## Tests

`TestEncoderAboveTheBitrateLimitIsClosedWithThatCause`.
