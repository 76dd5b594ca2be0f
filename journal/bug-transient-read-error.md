# A read error of 3 s deleted the only copy of a window

**Found by** an independent, model-run test of ingest. The backup was killed, and the owner's disk returned EIO for reads for 3 s.
All 12 acknowledged segments then got 503 for good, although no stored byte had changed.

**Cause.** The log reported any failed read as `ErrCorrupt`, and ingest deleted the entry before a replacement existed. A repair reads
the whole window at full speed, so a short error took all of it.

**Fix.** No read deletes an entry. A failed read only marks it: it counts as missing, the holder fetches it again, and the new copy replaces
it once it is durable. Any successful read removes the mark. That includes checksum mismatches, which a bad controller or cable can also
produce for a moment. A source that cannot read a segment says so at once; before, the requester waited for 3 s.

The same mistake was in the recovery of a lost epoch. A restarted holder that could not read its newest entry reported the next older
one, and so on, until its whole window counted as unused. Now only an entry that fails its checksum is passed over, and such a
report shows no number to be unused. The first version of that
fix left the stream offline for as long as the errors lasted, because the holder's other answers kept postponing the jump.

**Cost.** One more use of the ingest lock for each read of the log. While the newest entry of a restarted holder returns I/O errors and
the other holder lacks it, the stream waits, and after 10 s its broadcast ends with a jump.

**Tests.** `internal/ingest/readerror_test.go`. `TestUnreadableSegmentIsReplaced` passed before the fix too, and keeps the old repair working.

## Reads that return wrong bytes

A later model-run test let reads return zeros for some seconds, with the backup lost.

- **While the server ran,** the page cache kept the zeros, so no repair succeeded afterwards. The in-memory file system of the tests has no such cache. A checksum mismatch now
  evicts the file's pages: `TestWrongBytesOfAReadDoNotStayInThePageCache`.
- **During a start,** recovery found no valid header and deleted the files. **This is open, and no fix has been tried:** `TestWrongBytesDuringRecoveryDeleteNoFile`. Keeping the
  files is not enough, because the server has then reported an empty disk. It would have to scan them again, and report what it finds as a returning holder does.
