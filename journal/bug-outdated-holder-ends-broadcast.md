# After a restore, a server that had long been stopped ended running broadcasts

**Found by** an independent, model-run test of the restore.

**How it showed.** An owner was killed, and its broadcasts ran on for over 315 s after the failover. Then etcd was lost and restored, and that server started with or before the current holders. All 12 broadcasts got 409
`broadcast-ended`, in four of four runs.

**Cause.** A record that is over 315 s old is [written back as ended](bug-ended-broadcast-revived.md). That end is only a presumption, but it was stored like a real one. Since
[a later fix](bug-holders-one-epoch-behind-backup.md), a restore and a write-back pass a stored end on to the record that replaces it. The server's `retained-history.json` and any backup of that time also kept it, for the next restore.

**Fix.** The record has the presumed end in a field of its own, which nothing passes on. It becomes a real end when a server adopts the record, which waits for all former servers, or at a takedown.

**Cost.** One more field in such a record. A server of 074a7c2 ignores it, and would accept that broadcast ID again.

**Tests.** `internal/metadata/presumedend_test.go` and `TestPresumedEndIsFinalWithoutALaterRecord`.
