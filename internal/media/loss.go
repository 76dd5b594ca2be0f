package media

import "math"

// lossDetector finds the packets that the input of a cutter lacks.
type lossDetector struct {
	counters map[uint16]*continuityCounter
	// isCertain and isPossible describe the packets since the latest main frame. A counter that restarts
	// at a frame, or that of a table, proves nothing alone, because concatenated files have those too. Nor does a skipped
	// frame number, because a PES packet can have several frames.
	isCertain, isPossible bool
	lossCount             int
}

// checkLength precedes the next PES packet of source. It reports whether the previous one lacks bytes, which no counter has shown.
func (d *lossDetector) checkLength(source *track) bool {
	// Multiplexers let the length of large video overflow, and some pad the last transport packet.
	isDamaged := source.receivedBytes < source.totalBytes || (source.totalBytes > 0 && source.receivedBytes >= source.totalBytes+maxPayloadSize && source.receivedBytes <= math.MaxUint16)
	isDamaged = isDamaged && source.kind != kindData && source.lossCount == d.lossCount
	d.isCertain, source.lossCount = d.isCertain || isDamaged, d.lossCount
	return isDamaged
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
		d.lossCount++
		clear(d.counters) // The other PIDs would report the same loss again.
	}
	return hasLoss
}
