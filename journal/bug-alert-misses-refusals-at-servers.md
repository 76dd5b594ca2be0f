# The alert for refused viewers missed joins at servers

**Found by** an independent, model-run test of the operator's tools. On a full cluster, 969 of 969 joins at the servers of the entry list were refused in 200 s, and `BitlarkViewersRefused` was not even pending.

**Cause.** It read only the directory's lookups. A full server refuses a join without one.

**Fix.** It also fires if over 1% of the servers' decisions are refusals for capacity. Both series now exist from a server's start.

**Test.** `test/deployment/alerts.yaml`.
