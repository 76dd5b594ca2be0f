// Package segmentlog stores segments durably in append-only files that all streams share. The log maps a key (stream,
// epoch, position) to opaque metadata and a body. Package ownership decides what to store and when it expires.
// Deletions are not recorded: after a restart, it expires those entries again. Appends move to a new file after
// 256 MiB or 30 s, and a file is removed with its last entry. One that stays three quarters unused for 15 to 30 s is replaced by a copy
// of its entries with the same sequence, so an entry with a long life retains little more than its own bytes.
//
// # Invariants
//
//   - An entry is confirmed only after a sync of its file and directory. Concurrent appends share one sync, through
//     io_uring where Linux permits it.
//   - A confirmed entry survives a killed process, a power loss and any later failed write.
//   - A damaged entry is never returned, and hides no other entry.
//   - An flock on the directory admits one process.
//
// # Recovery
//
// Open syncs and reads the files in order, and a later record replaces an earlier one with the same key. After an
// invalid header it searches for the next marker. It verifies only the bodies of a file's last batch, the only one
// that can be torn. It also writes that batch again, because after a failed sync Linux keeps pages readable that no
// later sync writes.
//
// A tail before wrong bytes shows that higher positions are unused only together with the other holder's tail.
//
// # Failures
//
//   - After a full disk, or a failed write or sync, that batch fails and the next one gets a new file. Reads continue,
//     and a full disk can be opened.
//   - After a checksum mismatch or a read error, the server fetches the entry again, and keeps it until that copy is
//     durable.
//   - A record with wrong bytes during recovery is omitted, and its file is read again for 315 s. If the file then has
//     more records, the server starts again in the same process.
//   - After a failed read or sync during recovery, or at an unknown version, Open fails and changes no file.
//
// # Scrub
//
// The scrub reads files from the disk, except the one that still gets appends. It has one read in flight, and spreads
// a pass over 25 s. It yields to commits that take over 25 ms, but gets at least a tenth of the time.
// When a stream's other holder fails or
// is replaced, its entries are read next.
//
// # Format 1
//
// A file is named SEQUENCE-MARKER.v1.log, with 16 hexadecimal digits each. The marker is random, so a body cannot
// contain a record that recovery would accept. A file is a sequence of records, with little-endian integers:
//
//	Offset  Bytes  Field
//	0       8      The marker of the file
//	8       4      CRC-32C from offset 12 to the end of the metadata
//	12      4      CRC-32C of the body
//	16      8      Epoch
//	24      8      Position
//	32      4      Metadata size, at most 64 KiB
//	36      4      Body size, at most 1 GiB
//	40      1      Stream name size, at least 1
//	41      1      Flags. Bit 0: first record of a batch; all earlier bytes were durable when it was written
//	42             Stream name, metadata, body
//
// The metadata is logpb.StoredSegment. Its fields for parts and renditions are absent in a whole segment, so the
// entries of every release open unchanged. A change of the record needs a new version in the file name, and a new
// reference file in testdata.
//
// # Tests
//
// segmentlog/memfs simulates power loss, a rolled-back or full disk, flipped bits and failed calls.
//
//	go test ./internal/streamlog/segmentlog -run '^$' -fuzz FuzzRecovery -fuzztime 30s
//	go test ./internal/streamlog/segmentlog -run '^$' -bench Append -benchtime 2000x   # the disk of $TMPDIR
package segmentlog
