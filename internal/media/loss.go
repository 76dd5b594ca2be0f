package media

// lossDetector finds the packets that the input of a cutter lacks.
type lossDetector struct {
	counters map[uint16]*continuityCounter
	// isCertain and isPossible describe the packets since the latest main frame. A counter that restarts
	// at a frame, or that of a table, proves nothing alone, because concatenated files have those too.
	isCertain, isPossible bool
}

// addPacket reports whether next is the first evidence of a certain loss.
func (d *lossDetector) addPacket(next packet, isTrack bool) bool {
	if d.counters[next.getPID()] == nil {
		d.counters[next.getPID()] = new(continuityCounter)
	}
	if d.counters[next.getPID()].checkPacket(next) != packetFollowsLoss {
		return false
	}
	if d.isPossible = true; !isTrack || (next.isUnitStart() && next.getCounter() <= 1) {
		return false
	}
	d.isCertain = true
	return true
}

// takeLoss reports whether packets are lost before a main frame. isLate is true if the frame follows an unusual interval.
func (d *lossDetector) takeLoss(isLate bool) bool {
	hasLoss := d.isCertain || (d.isPossible && isLate)
	if d.isCertain, d.isPossible = false, false; hasLoss {
		clear(d.counters) // The other PIDs would report the same loss again.
	}
	return hasLoss
}
