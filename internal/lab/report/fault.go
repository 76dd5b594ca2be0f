package report

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

const (
	// faultRecoverySeconds is the time after a fault at which FaultFigures are taken.
	faultRecoverySeconds = 30
	// faultWindowSeconds is a multiple of the segment duration, so a window has equally many segments of each stream.
	faultWindowSeconds = 6
)

// FaultFigures divide the mean of the window around the 30th second after the first fault by that of
// the window before the fault.
type FaultFigures struct {
	CopyBytesRatio            float64 `json:"copy_bytes_ratio"`
	BusiestServerReplicaRatio float64 `json:"busiest_server_replica_ratio"`
}

// computeFaultFigures returns the zero value if series lacks one of the two windows.
func computeFaultFigures(scenario *workload.Scenario, series []Second) FaultFigures {
	index := slices.IndexFunc(scenario.Events, workload.Event.IsFault)
	if index < 0 {
		return FaultFigures{}
	}
	faultSecond := int(scenario.Events[index].At / time.Second)
	beforeStart, afterStart := faultSecond-faultWindowSeconds, faultSecond+faultRecoverySeconds-faultWindowSeconds/2
	if beforeStart < 0 || afterStart+faultWindowSeconds > len(series) {
		return FaultFigures{}
	}
	sumWindow := func(start int) (copyBytes, replicaCount int64) {
		for _, second := range series[start : start+faultWindowSeconds] {
			copyBytes += second.CopyBytes
			replicaCount += int64(second.BusiestServerReplicaCount)
		}
		return copyBytes, replicaCount
	}
	bytesBefore, replicasBefore := sumWindow(beforeStart)
	bytesAfter, replicasAfter := sumWindow(afterStart)
	return FaultFigures{computeRatio(bytesAfter, bytesBefore), computeRatio(replicasAfter, replicasBefore)}
}
