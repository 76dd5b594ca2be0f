package metadata

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/segment"
)

const encoderPrefix = keyRoot + "encoders/" // Never deleted, so that a late copy of a swap fails.

// EncoderRecord is what HLS ingest knows about the encoder of one stream, beyond its saved
// segments. It changes by compare-and-swap, when a run starts, may start or ends, and when a section arrives.
type EncoderRecord struct {
	// Revision is the etcd revision of the last change, or 0 if the stream has no record.
	Revision int64 `json:"-"`
	// NumberFloor is that of the generation in which the record was read. A restore raises it.
	NumberFloor uint64 `json:"-"`
	// Runs are in the order of their starts. Only the last one may save files.
	Runs []EncoderRun `json:"runs,omitempty"`
	// Sections has the latest initialization sections, oldest first.
	Sections []InitializationSection `json:"sections,omitempty"`
	// SectionRequestIDs identify the sections that the latest runs have claimed, oldest first.
	SectionRequestIDs []uint64 `json:"section_request_ids,omitempty"`
	// Waiting has the latest files that did not continue the last run, oldest first.
	Waiting []EncoderFile `json:"waiting,omitempty"`
}

// EncoderRun is the output of one encoder process.
type EncoderRun struct {
	// ID is the prefix of the IDs of the run's broadcasts.
	ID         string `json:"id"`
	KeyDigest  []byte `json:"key_digest"`
	BitrateBps int64  `json:"bitrate_bps,omitempty"`
	// NumberFloor is that of the generation in which the run has started.
	NumberFloor uint64 `json:"number_floor,omitempty"`
	// First has started the run. Last is the latest file whose timestamps are known.
	First EncoderFile `json:"first"`
	Last  EncoderFile `json:"last"`
	// Section is the initialization section. Only the last run keeps it.
	Section []byte `json:"section,omitempty"`
	// SectionHash is the marshaled state of SHA-256 after the section, or nil if the run has none.
	SectionHash []byte `json:"section_hash,omitempty"`
	// VideoFormat is media.HashVideoFormat of the section.
	VideoFormat uint32 `json:"video_format,omitempty"`
	// EndIndex is the last file of the run's playlist with EXT-X-ENDLIST, or nil.
	EndIndex *uint64 `json:"end_index,omitempty"`
}

// EncoderRequest is what the first node that receives a request of an encoder knows before the body.
type EncoderRequest struct {
	RequestID uint64 `json:"request_id"`
	// RunName is the number in the URL with which the encoder names its run, or 0.
	RunName uint64 `json:"run_name,omitempty"`
	// StartedAt is the start of the request, on the wall clock of that node.
	StartedAt time.Time `json:"started_at"`
}

// EncoderFile is the position of a file in its run.
type EncoderFile struct {
	EncoderRequest
	Index uint64 `json:"index"`
	// Digest omits the initialization section.
	Digest segment.Digest `json:"digest"`
	// SavedDigest includes the section of a run that has saved an equal file, or else that of the last run.
	SavedDigest segment.Digest `json:"saved_digest,omitzero"`
	IsMP4       bool           `json:"is_mp4,omitempty"`
	// Start and Duration are the timestamps. Duration is 0 if the media cannot be parsed.
	Start    time.Duration `json:"start"`
	Duration time.Duration `json:"duration"`
	// FragmentNumber is the sequence number of the first MP4 fragment, or 0.
	FragmentNumber uint32 `json:"fragment_number,omitempty"`
	// FirstStartedAt is StartedAt of the first fragment of its encoder, if the file is known to follow that.
	FirstStartedAt time.Time `json:"first_started_at,omitzero"`
	// Counters has the first and the last continuity counter of the MPEG-TS packets, by PID.
	Counters map[uint16][2]byte `json:"counters,omitempty"`
}

// InitializationSection is a file such as init.mp4.
type InitializationSection struct {
	EncoderRequest
	KeyDigest []byte `json:"key_digest"`
	Body      []byte `json:"body"`
	// CompletedAt is the end of the body, on the clock of StartedAt.
	CompletedAt time.Time `json:"completed_at"`
}

// GetEncoder returns the current record of stream. The read is linearizable.
func (c *Client) GetEncoder(ctx context.Context, stream string) (EncoderRecord, error) {
	result, err := c.reads.commitOperations(ctx, encoderPrefix+stream, clientv3.OpGet(encoderPrefix+stream))
	if err != nil {
		return EncoderRecord{}, fmt.Errorf("read the encoder of stream %q: %w", stream, err)
	}
	return c.decodeEncoderRead(result.responses[0])
}

// GetStreamAndEncoder returns the results of GetStream and GetEncoder from one transaction.
func (c *Client) GetStreamAndEncoder(ctx context.Context, stream string) (StreamRecord, EncoderRecord, error) {
	return c.readStreamAndEncoder(ctx, stream, c.newStreamReader(stream))
}

func (c *Client) readStreamAndEncoder(ctx context.Context, stream string, commit commitFunc) (StreamRecord, EncoderRecord, error) {
	record, responses, err := c.readStream(ctx, stream, commit, clientv3.OpGet(encoderPrefix+stream))
	if err != nil {
		return StreamRecord{}, EncoderRecord{}, err
	}
	encoder, err := c.decodeEncoderRead(responses[0])
	return record, encoder, err
}

func (c *Client) decodeEncoderRead(response *etcdserverpb.ResponseOp) (EncoderRecord, error) {
	record, err := decodeRead[EncoderRecord](response)
	record.Revision, record.NumberFloor = getModRevision(response), c.GetPosition().Generation.NumberFloor
	return record, err
}

// SwapEncoder stores record if the revision is still record.Revision, and returns what GetStreamAndEncoder would directly
// afterwards. Only that shows the outcome: a conflict may be with another attempt of the same call.
func (c *Client) SwapEncoder(ctx context.Context, stream string, record EncoderRecord) (StreamRecord, EncoderRecord, error) {
	key := encoderPrefix + stream
	write := newConditionalWrite(key, record.Revision, clientv3.OpPut(key, encodeValue(record)))
	return c.readStreamAndEncoder(ctx, stream, func(ctx context.Context, reads ...clientv3.Op) (transactionResult, error) {
		// Sections can be large, so the write does not share a transaction with those of other streams.
		result, err := c.commitVerified(ctx, writeAccess, append([]clientv3.Op{write}, reads...)...)
		if err != nil {
			return transactionResult{}, fmt.Errorf("swap its encoder: %w", err)
		}
		result.responses = result.responses[1 : 1+len(reads)]
		return result, nil
	})
}
