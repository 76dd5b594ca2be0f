package metadata

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// StreamRecord is the durable ownership state of one stream. It changes by compare-and-swap.
type StreamRecord struct {
	Stream string `json:"stream"`
	// Revision is the etcd revision of the last change, or 0 if the stream has no record.
	Revision int64 `json:"-"`
	// Store is what the read or the swap that has returned the record has found out about etcd.
	Store StoreState `json:"-"`
	// isStoredAsRetired is the value of Retired at Revision.
	isStoredAsRetired bool
	// Writer has made the last change. It is zero after a restore or an earlier release.
	Writer Writer `json:"writer,omitzero"`
	// Retired is true once the stream is neither live nor in the window. Directory nodes do not
	// watch retired records.
	Retired bool `json:"retired"`
	// NeedsKey is true from a takedown until the next swap, which requires that the stream has a key.
	NeedsKey bool `json:"needs_key,omitempty"`
	// Epoch increases with each change of holder or broadcast.
	Epoch  uint64 `json:"epoch"`
	Owner  Holder `json:"owner"`
	Backup Holder `json:"backup"`
	VoterConfiguration
	// ReservedLimit is the highest reserved position, and so bounds the numbers too. It outlives the broadcast.
	ReservedLimit uint64 `json:"ceiling"`
	BitrateBps    int64  `json:"bitrate_bps"`
	Live          bool   `json:"live"`
	// Renditions are those of the newest broadcast. BitrateBps is that of the default one.
	Renditions segment.Renditions `json:"renditions,omitzero"`
	// BroadcastID names the broadcast that may upload in Epoch. It is empty if none may.
	BroadcastID string `json:"broadcast_id,omitempty"`
	// Announced is maintained by SwapStream, which compares it with the other fields to derive the events of a swap.
	Announced AnnouncedBroadcast `json:"announced,omitzero"`
	// HasHeartbeats is true if an open request has started the broadcast, which therefore repeats that request while it is active.
	HasHeartbeats bool `json:"has_heartbeats,omitempty"`
	// AwaitsSegment is true from the opening of an offline stream until its first upload. Viewers still see it as offline.
	AwaitsSegment bool `json:"awaits_segment,omitempty"`
	// Run outlives its broadcast, so that no late file of ffmpeg starts another.
	Run RunMark `json:"run,omitzero"`
	// IdleTime is how long the broadcast had not uploaded when Epoch began, without the time for which a failure postpones its end.
	// It is 0 if that is unknown.
	IdleTime time.Duration `json:"idle_nanos,omitempty"`
	// OverdueSinceNanos, unless 0, is the Unix time since which an overdue broadcast has not uploaded. No save waits
	// for its removal, so it may be outdated.
	OverdueSinceNanos int64 `json:"overdue_since_nanos,omitempty"`
	// EndedBroadcasts holds the hashes of the most recently ended broadcast IDs, oldest first.
	EndedBroadcasts []uint64 `json:"ended_broadcasts,omitempty"`
	// PresumedEnd, unless 0, is the hash of the broadcast of a record that was outdated at its write-back. A later epoch that is
	// written back may continue that broadcast, so it is added to EndedBroadcasts only by a successor of this record.
	PresumedEnd uint64        `json:"presumed_end,omitempty"`
	Playlist    PlaylistState `json:"playlist,omitzero"`
	// FirstNumber is the first segment that Epoch starts or continues. No lower one changes.
	FirstNumber uint64 `json:"first_number"`
	// PositionOffset is the first position that Epoch assigns, minus FirstNumber.
	PositionOffset uint64 `json:"position_offset,omitempty"`
	// EpochColdStart is the Store.ColdStartMinimum that the writer of Epoch had read, so Epoch is younger than that cold start.
	EpochColdStart uint64 `json:"epoch_cold_start,omitempty"`
	// DeferredMinimum, unless 0, is a cold-start minimum that the next number to begin must exceed, in a later epoch.
	// Until then, the owner saves only the uploads that continue an open segment.
	DeferredMinimum uint64 `json:"deferred_minimum,omitempty"`
	// Tail is the newest entry known to be saved before Epoch. Its Number is 0 if there is none.
	Tail EntryHeader `json:"tail,omitzero"`
	// ExpiredThrough is a lower bound of the highest position that has left the window.
	ExpiredThrough uint64 `json:"expired_through,omitempty"`
	// Ranges are the closed positions above ExpiredThrough, ascending. A closed position in no range
	// was never used.
	Ranges []EpochRange `json:"ranges,omitempty"`
	// FormerHolders are other servers that may store segments of Ranges, most recent first.
	FormerHolders []cluster.NodeID `json:"former_holders,omitempty"`
	// FormerLastNumbers has the highest position that each of FormerHolders may store. An earlier release omits it.
	FormerLastNumbers map[cluster.NodeID]uint64 `json:"former_last_numbers,omitempty"`
	// FormerLeaseGroups are those of earlier epochs whose holders may still renew a lease.
	FormerLeaseGroups []LeaseGroup `json:"former_lease_groups,omitempty"`
	// TakedownEpoch and TakenDownThrough are the Epoch and LastNumber of the latest Takedown. They reach a
	// lease group whose members have all missed it.
	TakedownEpoch    uint64 `json:"takedown_epoch,omitempty"`
	TakenDownThrough uint64 `json:"taken_down_through,omitempty"`
	// Access is at least the stream's at Revision, for the same reason. SwapStream sets it.
	Access cluster.AccessVersion `json:"access,omitempty"`
}

// StoreState is the state of etcd that concerns the next swap of a record.
type StoreState struct {
	// ColdStartMinimum is above every number that was assigned before etcd's last cold start, or 0 if it has had none.
	ColdStartMinimum uint64
	// ColdStartSeenAt is when this process has first read that value, which is after the cold start.
	ColdStartSeenAt time.Time
	// IsReadOnly is true if a read has found that etcd is full, so that a swap would fail.
	IsReadOnly bool
}

// SwapOptions has the further conditions of one swap, and the cause of its event. The zero value has none.
type SwapOptions struct {
	// ExpiredHolders are processes of which none may hold its lease.
	ExpiredHolders []Holder
	// RemovedHolders are servers of which none may be registered.
	RemovedHolders []cluster.NodeID
	// IsUnsealed marks an epoch that follows no seal. Its swap is a conflict if the record's Store.ColdStartMinimum is outdated.
	IsUnsealed bool
	// GrantsNumbers marks a swap that gives numbers to a pair that could not use them before: it replaces a holder, raises
	// ReservedLimit, or starts a broadcast after an end. It has the same conflict, but waits for no election.
	GrantsNumbers bool
	// FailoverReason, unless "", marks an epoch that replaces a failed holder.
	FailoverReason string
}

func (o SwapOptions) checksColdStart() bool { return o.IsUnsealed || o.GrantsNumbers }

// VoterConfiguration names the servers whose votes decide whether the holders of an epoch may be replaced without a seal.
type VoterConfiguration struct {
	// Voters are other server processes. Without etcd, the holders need a vote from more than
	// len(Voters)-ForcedFailoverQuorum of them. Closing the epoch while both holders are unresponsive needs ForcedFailoverQuorum votes.
	Voters               []Holder `json:"voters,omitempty"`
	ForcedFailoverQuorum int      `json:"jump_quorum,omitempty"`
	// PreviousVoters and PreviousForcedFailoverQuorum are a further quorum that closing the epoch needs, until both holders know Voters.
	PreviousVoters               []Holder `json:"previous_voters,omitempty"`
	PreviousForcedFailoverQuorum int      `json:"previous_jump_quorum,omitempty"`
	// ColocatedVoters maps each of Voters and PreviousVoters that is in a holder's failure domain to that holder.
	ColocatedVoters map[cluster.NodeID]cluster.NodeID `json:"colocated_voters,omitempty"`
}

// Holder is one process incarnation of a server.
type Holder struct {
	ID     cluster.NodeID `json:"id"`
	BootID cluster.BootID `json:"boot_id"`
}

// GetLocation returns the part of r that routing needs.
func (r StreamRecord) GetLocation() cluster.StreamLocation {
	return cluster.StreamLocation{
		Stream:     r.Stream,
		Epoch:      r.Epoch,
		Owner:      r.Owner.ID,
		Backup:     r.Backup.ID,
		BitrateBps: r.BitrateBps,
		Renditions: r.Renditions,
		Live:       r.Live && !r.AwaitsSegment,
	}
}

// MergeEnds adds the EndedBroadcasts of another record of the stream, in which those after the last common one are newer.
// If that ends the broadcast of r, r is no longer live. It keeps its BroadcastID, because its epoch may have saved segments.
func (r *StreamRecord) MergeEnds(ends []uint64) {
	known := r.EndedBroadcasts
	isKnown := func(hash uint64) bool { return slices.Contains(known, hash) }
	olderCount := len(ends)
	if len(known) == 0 || slices.ContainsFunc(ends, isKnown) {
		for olderCount > 0 && !isKnown(ends[olderCount-1]) {
			olderCount--
		}
	}
	r.EndedBroadcasts = slices.Concat(slices.DeleteFunc(slices.Clone(ends[:olderCount]), isKnown), known, ends[olderCount:])
	r.Live = r.Live && (r.BroadcastID == "" || !slices.Contains(ends, HashBroadcastID(r.BroadcastID)))
}

// GetCheckpoint returns the transaction that has stored r, or the zero Checkpoint.
func (r StreamRecord) GetCheckpoint() Checkpoint {
	if r.Writer.ID == 0 {
		return Checkpoint{}
	}
	return Checkpoint{Writer: r.Writer, Revision: r.Revision}
}

// GetFirstPosition returns the first position that r.Epoch assigns. All lower positions are closed.
func (r StreamRecord) GetFirstPosition() uint64 { return r.FirstNumber + r.PositionOffset }

// FindRange returns the element of r.Ranges that contains position.
func (r StreamRecord) FindRange(position uint64) (EpochRange, bool) {
	for _, epochRange := range r.Ranges {
		if epochRange.First <= position && position <= epochRange.Last {
			return epochRange, true
		}
	}
	return EpochRange{}, false
}
