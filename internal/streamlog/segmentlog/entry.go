package segmentlog

import "errors"

// Limits of one entry, in bytes.
const (
	MaxStreamBytes   = 255
	MaxMetadataBytes = 64 << 10
	MaxBodyBytes     = 1 << 30
)

// Errors of a Log. Match them with errors.Is.
var (
	ErrNotFound = errors.New("entry not found")
	// ErrCorrupt indicates that an entry failed its checksum, or that its file ends before it.
	ErrCorrupt = errors.New("entry is corrupt")
	// ErrInvalidEntry indicates an empty stream name or an entry above a size limit.
	ErrInvalidEntry = errors.New("invalid entry")
	// ErrLocked indicates that another Log has the directory open.
	ErrLocked = errors.New("directory is in use by another process")
	// ErrUnsupportedVersion indicates a file in a format that this build cannot read.
	ErrUnsupportedVersion = errors.New("unsupported file format version")
	ErrClosed             = errors.New("log is closed")
)

// Key identifies an entry.
type Key struct {
	Stream string
	Epoch  uint64
	Number uint64
}

// Entry is one stored record. Metadata and Body are opaque, and either may be empty.
type Entry struct {
	Key
	Metadata []byte
	Body     []byte
	// IsUnsynced is set by ListEntries for an entry that may be in the page cache only, because Open
	// failed to write it again.
	IsUnsynced bool
	// PrecedesDamage is set by ListEntries if Open has read wrong bytes after the entry, which may hide newer entries.
	PrecedesDamage bool
}
