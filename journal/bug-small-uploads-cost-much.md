# Small uploads cost a holder much memory, and etcd much space

**Found by** an independent, model-run test of hostile input, as two leads. Both were then reproduced.

## Entries with eight renditions

The log's index kept the metadata of each entry, which repeats the list of renditions for each section. It now keeps only a checksum of metadata above 1 KiB,
and a read verifies the stored bytes against that. Growth of a holder for each of 6,000 uploads of 100 bytes, with the longest names, one run each:

| Uploads | Resident memory before | After | Disk |
|---|---|---|---|
| To all eight renditions | 16 kB | 10 kB | 5 kB |
| To one, so the others get gaps | 50 kB | 20 kB | 14 kB |

**Limits.** The rest is the owner's state of each entry. By extrapolation, the 32,000 entries of a window can take 650 MB instead of 1.6 GB. A weight for each entry
was not built: eight renditions with parts of 200 ms have 12,600 entries, which leaves room for a factor of 2.5 only. The entries that a process finds at its start keep their metadata.

**Test.** `TestLargeMetadataStaysOnDiskAndIsVerified`.

## File names in etcd

An encoder's budget of writes counted only its initialization sections, or 2 KiB. A file name of 255 bytes can take 1.5 kB in JSON, and a record has dozens.
The budget now counts the encoded record. **Test.** `TestFileNamesCountAgainstTheWriteRate`.
