package metadata

import "bitlark.example/bitlark/internal/cluster"

// EpochRange states that Epoch assigned the positions First to Last, inclusive.
type EpochRange struct {
	Epoch uint64 `json:"epoch"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// FirstOffset and LastOffset are the PositionOffset of the entries at First and Last. In an unresolved range, LastOffset is 0.
	FirstOffset uint64 `json:"first_offset,omitempty"`
	LastOffset  uint64 `json:"last_offset,omitempty"`
	// EndsOpen is true if the entry at Last leaves its segment open.
	EndsOpen bool `json:"ends_open,omitempty"`
	// HasRenditions is true if the entry at Last has renditions, so that some may not have closed its number.
	HasRenditions bool `json:"has_renditions,omitempty"`
	// Unresolved is true if Epoch was closed without knowledge of its tail. Each position of the
	// range may be saved or unused.
	Unresolved bool `json:"unresolved,omitempty"`
	// BroadcastID names the broadcast of an unresolved range.
	BroadcastID string `json:"broadcast_id,omitempty"`
	// Owner and Backup are the holders of the Epoch of an unresolved range. They determine its observers.
	Owner  cluster.NodeID `json:"owner,omitempty"`
	Backup cluster.NodeID `json:"backup,omitempty"`
	// UnreportedHolders are the holders of Epoch that have not reported their tail of an unresolved range.
	UnreportedHolders []Holder `json:"witnesses,omitempty"`
}

// EndAt returns the positions of r up to last, which is an entry of r.Epoch, as saved ones.
func (r EpochRange) EndAt(last EntryHeader) EpochRange {
	return EpochRange{
		Epoch: r.Epoch, First: r.First, FirstOffset: r.FirstOffset, Last: last.GetPosition(),
		LastOffset: last.PositionOffset, EndsOpen: last.Open != nil,
		HasRenditions: last.Multiplex != nil,
	}
}

// StartAfter returns the positions of r above previous, which is an entry of r.Epoch.
func (r EpochRange) StartAfter(previous EntryHeader) EpochRange {
	r.First = previous.GetPosition() + 1
	r.FirstOffset = r.First - previous.GetNextNumber()
	return r
}

// GetFirstNumber returns the number of the segment at First.
func (r EpochRange) GetFirstNumber() uint64 { return r.First - r.FirstOffset }

// GetLastNumber returns the number of the segment at Last. That is an upper bound in an unresolved range.
func (r EpochRange) GetLastNumber() uint64 { return r.Last - r.LastOffset }

// GetReservedRange returns the positions that r.Epoch may assign.
func (r StreamRecord) GetReservedRange() EpochRange {
	return EpochRange{Epoch: r.Epoch, First: r.GetFirstPosition(), FirstOffset: r.PositionOffset, Last: r.ReservedLimit}
}

// GetLastWholeNumber bounds the segments that r closes. It is below GetFirstNumber if r closes none.
func (r EpochRange) GetLastWholeNumber() uint64 {
	if r.EndsOpen {
		return r.GetLastNumber() - 1
	}
	return r.GetLastNumber()
}
