# A connection of the ingress spun forever after both holders hung

Found by an independent, model-run test of the ingress under faults.

## Symptom

After both holders of a stream had been paused, each of their connections used a core, kept its slot, and blocked SIGTERM.

## Cause

The ingress cancels a connection's context with the error of its expired part, which was `broadcast-interrupted`. A request returns the cause of its context,
and `sendOpenRequest` took that for the cluster's answer. It drew a new broadcast ID and tried again, without I/O.

## Fix

The loop ends with its context, and backs off from its third attempt. `renewBroadcast` no longer stores a cause as the replacement of its broadcast. The client's other
upload loops already checked their context first.

Cost: none measured.

## Tests

`TestHeartbeatsEndWithAContextWhoseCauseIsAProblem` hangs without the fix.
