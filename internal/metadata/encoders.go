package metadata

import (
	"context"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/segment"
)

const encoderPrefix = keyRoot + "encoders/" // Never deleted, so that a late copy of a swap fails.

// EncoderRecord is what HLS ingest knows about the encoder of one stream, beyond its saved
// segments. It changes by compare-and-swap, when a run starts, may start or ends, and when a section arrives.
type EncoderRecord struct {
	// Revision is the etcd revision of the last change, or 0 if the stream has no record.
	Revision int64 `json:"-"`
	// Runs are in the order of their starts. Only the last one may save files.
	Runs []EncoderRun `json:"runs,omitempty"`
	// Unclaimed is the latest initialization section, until a run claims it.
	Unclaimed *InitializationSection `json:"unclaimed,omitempty"`
	// SectionRequestIDs identify the latest requests that have stored a section, oldest first.
	SectionRequestIDs []uint64 `json:"section_request_ids,omitempty"`
	// Waiting has the latest files that have arrived while the last run was silent and did not continue it, oldest first.
	Waiting []WaitingFile `json:"waiting,omitempty"`
}

// WaitingFile is a late or repeated file, or one of the first of a new run.
type WaitingFile struct {
	EncoderFile
	RequestID uint64 `json:"request_id"`
	// StartedAt is on the wall clock of the receiving server.
	StartedAt time.Time `json:"started_at"`
}

// EncoderRun is the output of one encoder process.
type EncoderRun struct {
	// ID is the prefix of the IDs of the run's broadcasts.
	ID         string `json:"id"`
	KeyDigest  []byte `json:"key_digest"`
	IsMP4      bool   `json:"is_mp4,omitempty"`
	BitrateBps int64  `json:"bitrate_bps,omitempty"`
	// First has started the run. Last is the latest file whose timestamps are known.
	First EncoderFile `json:"first"`
	Last  EncoderFile `json:"last"`
	// Section is the initialization section. Only the last run keeps it.
	Section []byte `json:"section,omitempty"`
	// SectionHash is the marshaled state of SHA-256 after the section, or nil if the run has none.
	SectionHash []byte `json:"section_hash,omitempty"`
	// HasRejected is true if the files up to Last were rejected because the run had no section.
	HasRejected bool `json:"has_rejected,omitempty"`
	// EndIndex is the last file of the run's playlist with EXT-X-ENDLIST, or nil.
	EndIndex *uint64 `json:"end_index,omitempty"`
}

// EncoderFile is the position of a file in its run.
type EncoderFile struct {
	Index uint64 `json:"index"`
	// Digest omits the initialization section.
	Digest segment.Digest `json:"digest"`
	// Start and Duration are the decode timestamps. Duration is 0 if the media cannot be parsed.
	Start    time.Duration `json:"start"`
	Duration time.Duration `json:"duration"`
	// FragmentNumber is the sequence number of the first MP4 fragment, or 0.
	FragmentNumber uint32 `json:"fragment_number,omitempty"`
}

// InitializationSection is a file such as init.mp4.
type InitializationSection struct {
	RequestID uint64 `json:"request_id"`
	KeyDigest []byte `json:"key_digest"`
	Body      []byte `json:"body"`
	// ReceivedAt is on the wall clock of the receiving server.
	ReceivedAt time.Time `json:"received_at"`
	// NewestNumber is the stream's newest segment at the arrival of the section, or 0.
	NewestNumber uint64 `json:"newest_number"`
}

// GetEncoder returns the current record of stream. The read is linearizable.
func (c *Client) GetEncoder(ctx context.Context, stream string) (EncoderRecord, error) {
	result, err := c.reads.commitOperations(ctx, encoderPrefix+stream, clientv3.OpGet(encoderPrefix+stream))
	if err != nil {
		return EncoderRecord{}, fmt.Errorf("read the encoder of stream %q: %w", stream, err)
	}
	record, err := decodeRead[EncoderRecord](result.responses[0])
	record.Revision = getModRevision(result.responses[0])
	return record, err
}

// SwapEncoder stores record if the revision is still record.Revision. The caller must read the
// outcome with GetEncoder: a conflict may be with another attempt of the same call.
func (c *Client) SwapEncoder(ctx context.Context, stream string, record EncoderRecord) error {
	// Sections can be large, so the write does not share a transaction with those of other streams.
	key := encoderPrefix + stream
	if _, err := c.commitVerified(ctx, writeAccess, newConditionalWrite(key, record.Revision, clientv3.OpPut(key, encodeValue(record)))); err != nil {
		return fmt.Errorf("swap the encoder of stream %q: %w", stream, err)
	}
	return nil
}
