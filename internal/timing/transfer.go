package timing

import "time"

// ComputeTransferTime returns the time that byteCount bytes take at rateBps, which counts as at
// least 1 bit/s.
func ComputeTransferTime(byteCount int, rateBps int64) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(max(rateBps, 1)) * float64(time.Second))
}
