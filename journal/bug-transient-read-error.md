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
- **During a start,** recovery found no valid header and deleted the files. If only the newest records were unreadable and the other holder had lost its disk, the
  shorter tail closed the epoch, and the saved segments above it got 410.

A start cannot tell a wrong read from wrong stored bytes, so it now concludes nothing from either. The file stays for one retention and is scanned again, and a scan with more records
starts the server again, which then reports them as any returning holder does. Meanwhile the report of a tail that precedes the damage counts like that of an empty disk.

| Option | Why it lost |
|---|---|
| Refuse to start | One flipped bit would hide every other entry |
| Delay the start and read again | It needs a time limit, and a fault may outlast any |
| Add the records to the running server | A second way into the window, and none of the tail reports that were already sent would be corrected |
| Distrust every damaged log | A kill leaves a file that ends inside a record. That is no wrong read, and must not end broadcasts. The first version also distrusted tails that follow the damage, and an existing test showed that this blocks a drain |

**Cost.** The server's viewers reconnect at that second start. If one holder returns with an empty disk and the other with wrong bytes after its tail, the broadcast ends with a jump instead of
continuing, and its skipped numbers get 503 for 315 s. A torn write looks the same as a wrong read of the only copy.

The first version did that also if both logs had such bytes. A further model-run test showed that a power loss then ends every broadcast. Two such reports now confirm
each other, unless a later batch in either log shows that its wrong bytes had been confirmed. The same test found that exception: with the newest segment unreadable on both
holders, it got 410 and its retry a second number. If both disks also hide everything after it, that still happens, and cannot be told from a power loss.

**Tests.** `internal/ingest/segmentlog/wrongread_test.go`, `internal/ingest/damagedstart_test.go`, and with real processes `TestServerRecoversALogThatWasUnreadableAtItsStart`.
