# A leave reset the limits of a token

**Found by** an independent, model-run test of delivery. One client alternated `GET` and `DELETE` 30 times a second, and the viewers of another stream were reset and refused.

**Cause.** A slot's credit and reservation ended with it, while its token stayed valid and its body stayed queued. Each return got a first body with full credit.

**Fix.** A server remembers the credit of a released slot for 30 s, and charges a return as a switch. New joins would get round that, so a released slot also
counts against its address until its rate has covered its bodies: 2 s after its start, and once its credit would be full.
Keeping the server's reservation for that long was rejected, because an ordinary leave must free capacity at once.

**Tests.** `TestLeaveDoesNotRestoreCredit`, `TestJoinsThatLeaveAtOnceCountAgainstTheirAddress`.
