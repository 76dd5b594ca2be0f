# A second ingress shared an SRT port that was in use

Found by an independent, model-run test of formats and settings.

## Symptom

It started without an error, and most encoders of the first ingress lost their connections.

## Cause

Every socket had `SO_REUSEPORT` before its bind, so any process of the same user could join them. The kernel then moved the flows.

## Fix

The first socket binds without the option, and sets it afterwards for the others. A second process fails with "address already in use".

Cost: none.

## Tests

`TestSecondListenerCannotShareThePort`.
