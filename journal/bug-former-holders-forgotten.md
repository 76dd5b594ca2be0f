# Intact copies were forgotten after eight changes of holder

**Found by** an independent, model-run test of ingest.

**How it showed.** Both holders crashed, and then eight successors. When the first two returned, their segments got 503 everywhere.

**Cause.** The record named the eight most recent former holders, also those that had stored nothing. Reads and repair ask no other server.

**Fix.** A former holder stays in the record until all numbers that it may store have expired.

**Test.** `TestWindowIsRepairedFromHoldersOfManyEpochsAgo`.
