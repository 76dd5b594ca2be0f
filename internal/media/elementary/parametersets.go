package elementary

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

const (
	// maxSetBytes bounds one parameter set, and maxStoredSetBytes all of them. Usual ones have less than 100 bytes.
	maxSetBytes       = 4 << 10
	maxStoredSetBytes = 32 << 10
	// maxSetID is the highest ID of a PPS in H.264. The other sets have lower limits.
	maxSetID = 255
)

// ParameterSets has the latest parameter set of each type and ID of one H.264 or HEVC track, as a decoder does.
type ParameterSets struct {
	IsHEVC bool

	sets      []parameterSet // Ordered by role and id.
	size      int
	latestIDs [rolePPS + 1]int
}

type parameterSet struct {
	role unitRole
	// id is above maxSetID for a set of a higher layer. parentID is the SPS of a PPS, or the VPS of an SPS.
	id, parentID int
	unit         []byte
}

func compareSets(a, b parameterSet) int {
	return cmp.Or(cmp.Compare(a.role, b.role), cmp.Compare(a.id, b.id))
}

// StoreUnit copies unit if it is a parameter set. The unit is not empty, and has no start code.
func (s *ParameterSets) StoreUnit(unit []byte) error {
	added := parameterSet{role: classifyUnit(unit, s.IsHEVC)}
	if added.role > rolePPS {
		return nil
	}
	const maxIDBytes = 128
	added.id, added.parentID = s.readIDs(added.role, newFieldReader(unit, s.IsHEVC, maxIDBytes))
	layer := getLayer(unit, s.IsHEVC)
	if added.id = min(added.id, maxSetID); layer > 0 {
		added.id = maxSetID + layer
	}
	index, isKnown := slices.BinarySearchFunc(s.sets, added, compareSets)
	size := s.size + len(unit)
	if isKnown {
		size -= len(s.sets[index].unit)
	}
	if len(unit) > maxSetBytes || size > maxStoredSetBytes {
		return fmt.Errorf("video has a parameter set of %d bytes and %d in all, expected at most %d and %d", len(unit), size, maxSetBytes, maxStoredSetBytes)
	}
	if !isKnown {
		s.sets = slices.Insert(s.sets, index, added)
	}
	if !bytes.Equal(s.sets[index].unit, unit) {
		added.unit = bytes.Clone(unit)
		s.sets[index], s.size = added, size
	}
	if layer == 0 {
		s.latestIDs[added.role] = added.id
	}
	return nil
}

// readIDs follows ITU-T H.264, 7.3.2, and H.265, 7.3.2.
func (s *ParameterSets) readIDs(role unitRole, fields *fieldReader) (id, parentID int) {
	switch role {
	case roleVPS:
		return fields.readBits(4), 0
	case roleSPS:
		parentID = s.skipToSequenceID(fields)
		return fields.readGolomb(), parentID
	}
	id = fields.readGolomb()
	return id, fields.readGolomb()
}

// skipToSequenceID skips the profile and the level of an SPS, and returns the ID of its VPS.
func (s *ParameterSets) skipToSequenceID(fields *fieldReader) (parentID int) {
	const profileBits, levelBits, maxSubLayerCount = 88, 8, 8
	if !s.IsHEVC {
		fields.skipBits(24)
		return 0
	}
	parentID = fields.readBits(4)
	subLayerCount, skippedBits := fields.readBits(3), 0
	fields.skipBits(1 + profileBits + levelBits)
	for range subLayerCount {
		flags := fields.readBits(2)
		skippedBits += flags>>1*profileBits + flags&1*levelBits
	}
	if subLayerCount > 0 {
		fields.skipBits(2*(maxSubLayerCount-subLayerCount) + skippedBits)
	}
	return parentID
}

// findSet returns the set with id, or else the latest one of role. Its unit is nil if there is none.
func (s *ParameterSets) findSet(role unitRole, id int) parameterSet {
	for _, candidateID := range []int{id, s.latestIDs[role]} {
		if index, isKnown := slices.BinarySearchFunc(s.sets, parameterSet{role: role, id: candidateID}, compareSets); isKnown {
			return s.sets[index]
		}
	}
	return parameterSet{}
}

// findActiveSets returns the sets of each role to which the first slice of a picture refers.
func (s *ParameterSets) findActiveSets(slice []byte) (active [rolePPS + 1]parameterSet) {
	id, _ := readSliceHeader(slice, s.IsHEVC)
	for role := rolePPS; role >= roleVPS; role-- {
		active[role] = s.findSet(role, id)
		id = active[role].parentID
	}
	return active
}

// GetLatestSPS returns nil if there is none.
func (s *ParameterSets) GetLatestSPS() []byte { return s.findSet(roleSPS, -1).unit }

// ListMissingSets takes the start of a keyframe's first slice, and the units before it. It returns nil if those have every
// set that the pictures up to the next keyframe can use. Otherwise it returns all such sets, because each refers to an earlier one.
func (s *ParameterSets) ListMissingSets(precedingUnits [][]byte, slice []byte) (needed [][]byte) {
	active, present := s.findActiveSets(slice), make(map[string]bool)
	for _, unit := range precedingUnits {
		if classifyUnit(unit, s.IsHEVC) <= rolePPS {
			present[string(unit)] = true
		}
	}
	isComplete := true
	for _, set := range s.sets {
		if set.isUsableWith(active) {
			needed, isComplete = append(needed, set.unit), isComplete && present[string(set.unit)]
		}
	}
	if isComplete {
		return nil
	}
	return needed
}

// ListInactiveSets returns the sets that no picture can use before the keyframe after that of slice.
func (s *ParameterSets) ListInactiveSets(slice []byte) (units [][]byte) {
	active := s.findActiveSets(slice)
	for _, set := range s.sets {
		if !set.isUsableWith(active) {
			units = append(units, set.unit)
		}
	}
	return units
}

func (s parameterSet) isUsableWith(active [rolePPS + 1]parameterSet) bool {
	return s.id == active[s.role].id || s.id > maxSetID || (s.role == rolePPS && s.parentID == active[roleSPS].id)
}

// describeSequence returns the bits of an SPS without its ID and that of its VPS. Two with equal results have the same format.
func (s *ParameterSets) describeSequence(unit []byte) string {
	fields := newFieldReader(unit, s.IsHEVC, maxSetBytes)
	s.skipToSequenceID(fields)
	idStart := fields.position
	fields.readGolomb()
	var description []byte
	for position := 4 * (getHeaderSize(s.IsHEVC) - 1); position < 8*len(fields.data); position++ {
		if position < idStart || position >= fields.position {
			description = append(description, fields.data[position/8]>>(7-position%8)&1)
		}
	}
	return string(bytes.TrimRight(description, "\x00"))
}
