# One open segment kept the expired data of all streams on disk

**Found by** an independent, model-run test of the limits. One broadcast sent a part of 100 bytes every 24 s, and never a last one. After 480 s, each holder's
log had 481 s of another stream's writes. That could continue for 6.8 hours.

**Cause.** No part of an open segment expires, all streams share the log's files, and a file was removed only with its last entry.

| Option | Verdict |
|---|---|
| Limit the age of an open segment | Retries, pins and the window of an ended stream also outlive their files. Not built |
| Append the remaining entries to the current file | They would follow newer entries, so damage to those would no longer mark them as a doubtful tail. Not built |
| Punch holes | Recovery would take each for damage. Not built |
| **Copy the remaining entries to a new file with the same sequence** | Built. The order of all entries and the format stay, and a crash leaves two equal records |

A file is copied if it is three quarters unused at two checks, 15 s apart. A file whose entries expire in order is that sparse for about 7.5 s, so it is never copied.

**Result, one run.** The log has 357 s of writes. In another run, both holders were killed after their first copies, and then served all 38 parts of the open segment.

**Cost.** By calculation, at most a third more writes, and 64 MiB of memory during a copy. The copy yields to commits like the scrub.

**Limits.** An open segment still keeps up to 1,024 small files open, and four times its own bytes. A file with an unreadable entry stays until that is repaired.

**Tests.** `TestLongLivedEntryDoesNotRetainItsFile`, `TestCompactionLosesNoEntryAtAnyFault`, `TestCompactionKeepsAConcurrentReplacementAndDeletion`.
