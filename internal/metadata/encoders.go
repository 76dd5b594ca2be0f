package metadata

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// Only the expiry of a lease deletes a key of encoderPrefix, and a late copy of a write with an expired lease fails.
	encoderPrefix = store.KeyRoot + "encoders/"
	// encoderLifetime is the time after its last swap at which an EncoderRecord is deleted.
	encoderLifetime = 24 * time.Hour
)

// EncoderRecord holds what ffmpeg sends only once, for the latest run of one stream. It changes by compare-and-swap.
type EncoderRecord struct {
	// Revision is the etcd revision of the last change, or 0 if the stream has no record.
	Revision int64 `json:"-"`
	// StoredAt is set by SwapEncoder.
	StoredAt  time.Time `json:"stored_at,omitzero"`
	KeyDigest []byte    `json:"key_digest"`
	RunName   uint64    `json:"run_name"`
	// MinIndex is above the files that an earlier release has saved.
	MinIndex uint64 `json:"min_index,omitempty"`
	// Variant is zero until the first file selects it, and then never changes.
	Variant EncoderVariant `json:"variant,omitzero"`
	// Renditions has each variant that a playlist or the first files have shown. With two or more, Variant is unused.
	Renditions []EncoderRendition `json:"renditions,omitempty"`
	// InitSections has the initialization sections by file name. The name is "" if it is unknown.
	InitSections map[string][]byte `json:"sections_by_name,omitempty"`
	// Refusal, unless empty, is the reason why no further file of the run is saved.
	Refusal string `json:"refusal,omitempty"`
	// HasEnded is true once the run's final playlist has been applied.
	HasEnded bool `json:"has_ended,omitempty"`
	// BlockedIndexes has the run's files that a server has received, but cannot submit to the owner.
	BlockedIndexes []uint64 `json:"blocked_indexes,omitempty"`
	// WaitingRuns has the names of the later runs that wait for the end of this one, ascending.
	WaitingRuns []uint64 `json:"waiting_runs,omitempty"`
}

// EncoderVariant names the files of one variant.
type EncoderVariant struct {
	// FilePattern is such as "index%d.ts".
	FilePattern string `json:"file_pattern"`
	// Playlist is empty if the first file had no playlist.
	Playlist    string `json:"playlist,omitempty"`
	InitSection string `json:"section,omitempty"`
	// HasAudio and HasVideo are both false if the tracks are unknown.
	HasAudio bool `json:"has_audio,omitempty"`
	HasVideo bool `json:"has_video,omitempty"`
}

// EncoderRendition is one variant of -var_stream_map.
type EncoderRendition struct {
	// Rendition has only its Name until the first file.
	segment.Rendition
	// Playlist and FilePrefix are empty if the rendition was recovered from the window. FilePrefix precedes the media sequence
	// number in each file name, and is also empty if the names lack that number.
	Playlist    string `json:"playlist,omitempty"`
	FilePrefix  string `json:"file_prefix,omitempty"`
	InitSection string `json:"section,omitempty"`
	// FirstStem is the name of the first file without its extension, if that file and no playlist has shown the variant.
	FirstStem string `json:"first_stem,omitempty"`
	// MinDigitCount is how many final digits of FirstStem later file names have shown to be ffmpeg's start number. It only rises.
	MinDigitCount int `json:"min_digit_count,omitempty"`
	// EndIndex follows the last file once the final playlist has been applied, and is otherwise 0.
	EndIndex uint64 `json:"end_index,omitempty"`
}

// HasRenditions reports whether the run has several variants.
func (r EncoderRecord) HasRenditions() bool { return len(r.Renditions) > 1 }

// GetInitSection returns the initialization section with fileName, or nil.
func (r EncoderRecord) GetInitSection(fileName string) []byte {
	if initSection, found := r.InitSections[fileName]; found {
		return initSection
	}
	return r.InitSections[""]
}

// NeedsRenewal reports whether a running encoder must swap the record to keep it from expiring.
func (r EncoderRecord) NeedsRenewal() bool {
	return !r.StoredAt.IsZero() && time.Since(r.StoredAt) > encoderLifetime/2
}

// EncoderStore keeps the EncoderRecord of each stream.
type EncoderStore struct {
	subject
	encoderLease encoderLease
}

// GetEncoder returns the current record of stream. The read is linearizable.
func (c *EncoderStore) GetEncoder(ctx context.Context, stream string) (EncoderRecord, error) {
	result, err := c.etcd.Reads.CommitOperations(ctx, encoderPrefix+stream, clientv3.OpGet(encoderPrefix+stream))
	if err != nil {
		return EncoderRecord{}, fmt.Errorf("read the encoder of stream %q: %w", stream, err)
	}
	return decodeEncoderRead(result.Responses[0])
}

// SwapEncoder stores record if the revision is still record.Revision, and returns what GetEncoder would directly
// afterwards. Only that shows the outcome: a conflict may be with another attempt of the same call.
func (c *EncoderStore) SwapEncoder(ctx context.Context, stream string, record EncoderRecord) (EncoderRecord, error) {
	leaseID, err := c.encoderLease.getLeaseID(ctx, c.etcd)
	if err != nil {
		return EncoderRecord{}, fmt.Errorf("grant the lease of the encoder of stream %q: %w", stream, err)
	}
	key := encoderPrefix + stream
	record.StoredAt = time.Now()
	// Sections can be large, so the write does not share a transaction with those of other streams.
	result, err := c.etcd.CommitVerified(ctx, store.WriteAccess,
		store.NewConditionalWrite(key, record.Revision, clientv3.OpPut(key, store.EncodeValue(record), clientv3.WithLease(leaseID))),
		clientv3.OpGet(key))
	if err != nil {
		c.encoderLease.current.Store(nil) // etcd may have lost the lease.
		return EncoderRecord{}, fmt.Errorf("swap the encoder of stream %q: %w", stream, err)
	}
	return decodeEncoderRead(result.Responses[1])
}

func decodeEncoderRead(response *etcdserverpb.ResponseOp) (EncoderRecord, error) {
	stored, err := store.DecodeRead[storedEncoder](response)
	record := stored.migrateRecord()
	record.Revision = store.GetModRevision(response)
	return record, err
}

// encoderLease is shared by the records that one Client writes within an hour.
type encoderLease struct{ current atomic.Pointer[grantedLease] }

type grantedLease struct {
	id        clientv3.LeaseID
	grantedAt time.Time
}

func (l *encoderLease) getLeaseID(ctx context.Context, endpoints *store.Conn) (clientv3.LeaseID, error) {
	if current := l.current.Load(); current != nil && time.Since(current.grantedAt) < time.Hour {
		return current.id, nil
	}
	lease, err := endpoints.GrantLease(ctx, encoderLifetime+time.Hour)
	if err != nil {
		return 0, err
	}
	l.current.Store(&grantedLease{lease.ID, time.Now()})
	return lease.ID, nil
}
